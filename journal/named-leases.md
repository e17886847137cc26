# Leases that an owner names

## The problem

With one of four nodes stopped under load, the longest wait was about 500 ms, and 300 of those were the silence before an election. A trial that halved every timer gave 271 to 443 ms. But it was safe only if all nodes had the same setting, doubled the heartbeats of an idle cluster, and did not fit long round trips.

## The design

Each [round](rounds.md) names the lease that its echo will give. The follower promises 12% longer, and never takes a longer promise back. The answer repeats the lease, so the owner takes no more than was promised. A restarted member waits out the longest, as before.

| The series | The lease |
|---|---|
| Has had no round in the last 25 ms, apart from heartbeats, or a lull of 100 ms in the last half second | 250 ms. So an idle cluster sends no more than it did. |
| Is busy | Four times the longest that an echo has lately taken, from 100 to 250 ms |

A short lease gets a heartbeat after a third of its length, and that one names 250 ms if the lull has lasted. An echo is timed from when its round was due to leave, so the owner's own stalls count. The longest delay halves in 20 s.
Patience for load is added as before.

## What failed

| Try | Result |
|---|---|
| Every follower's timers in proportion to its own lease | Followers' leases differ, as when one has not joined. The second in line then stood before the first, and the third won. Only the first in line now goes by the short lease. |
| A short lease for any two rounds within 25 ms | A lone request's own rounds made an idle owner fail over in a pause of 280 ms, which a story noticed |
| A floor of 75 ms | Not built. The trial at 30% was no quicker on a busy host, since the load then decides. |

## The price

A busy owner that stalls for over 120 ms, with no stall of 30 ms in the last minute, now loses its shards, where it took 300 ms. That is what a quick failover means: until it wakes, it looks dead.

## Runs

In the log's simulator, a busy owner's shard has a new lease within 135 ms at a round trip of 1 ms, and within 380 ms at 40.

RUNS

The planted mistake was a follower that promises for less than it echoes. The check for overlapping leases finds it.
