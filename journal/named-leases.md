# Leases that an owner names

## The problem

With one of four nodes stopped under load, the longest wait was about 500 ms, and 300 of those were the silence before an election. A trial that halved every timer gave 271 to 443 ms. But it was safe only if all nodes had the same setting, doubled the heartbeats of an idle cluster, and did not fit long round trips.

## The design

Each [round](rounds.md) names the lease that its echo will give. The follower promises 12% longer, and never takes a longer promise back. The answer repeats the lease, so the owner takes no more than was promised. A restarted member waits out the longest, as before.

| The series | The lease |
|---|---|
| Has had no round in the last 25 ms, apart from heartbeats, or a lull of 100 ms in the last half second | 250 ms. So an idle cluster sends no more than it did. |
| Is busy | 150 ms, and 1.6 times the longest that an echo has lately taken: from 190 to 250 ms |

The first in line goes by the lease:

| After this much silence | Under 190 ms | Under 250 ms |
|---|---|---|
| It loads one shard at a time, behind its live work | 64 ms | 160 ms |
| It loads all at once | 120 ms | When it stands |
| It stands | 228 ms | 300 ms |

A short lease gets a heartbeat after half the first of those times, and that names 250 ms if the lull has lasted. An echo is timed from when its round was due to leave, so the owner's own stalls count. The longest delay halves in 20 s.
Patience for load is added as before.

## What failed

| Try | Result |
|---|---|
| Every follower's timers in proportion to its own lease | Followers' leases differ, as when one has not joined. The second in line then stood before the first, and the third won. Only the first in line now goes by the short lease. |
| A short lease for any two rounds within 25 ms | A lone request's own rounds made an idle owner fail over in a pause of 280 ms, which a story noticed |
| Leases from 100 ms, with every timer in proportion, as in the commit "Let a busy owner name a shorter lease, from its round trips" | A new lease within 135 ms. But a stall of 200 ms then cost a takeover, and a story of four such stalls at 70% of the peak had 6,835 refusals where it had none. No round trip foretells the first stall. A large shard's failover waits for its load anyway, so only the load now starts early. |

## The price

A busy owner that stalls for 228 to 300 ms, with no long delay in the last minute, now loses its shards. One that stalls for over 64 ms has its heir load them in vain.

## Runs

In the log's simulator, a busy owner's shard has a new lease within 240 ms at a round trip of 1 ms, and within 430 ms at 40.

These are the longest waits of `world` on four real nodes, with logs in memory, when one node stops. Nodes and driver shared four cores of a host with a load of over 80, and each figure is one run. No request failed, and only the stopped node's shards changed hands.

| Rate, objects, fault | Before | After | The silence at the first takeover, before and after | The driver's own lag |
|---|---|---|---|---|
| 30,000, 200,000, killed | 399 | 330 | 308, 241 | 10 and 12 |
| 60,000, 500,000, paused | 639 | 594 | 319, 248 | 51 and 147 |
| 60,000, 500,000, killed | 852 | 573 | 326, 336 | 251 and 47 |

So 350 ms is shown only at the lighter load. In the last run the host's stalls had lengthened the lease, as they should. An even load of 20,000 a second had no takeover in 150 s on that host. An hour has not been run.

The planted mistake was a follower that promises for less than it echoes. The check for overlapping leases finds it.
