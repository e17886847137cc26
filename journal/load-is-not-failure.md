# Load is not failure

## The problem

With no fault, 2,016 nodes had 92 takeovers at 11.5 million events a second. On one core, 16 nodes lost 115 shards in 8 s at one and a half
times their peak. Each takeover adds a load and a backlog, and each late heartbeat made a follower load the shard just in case.

## Why owners fell silent

| Cause | Evidence | Change |
|---|---|---|
| Every process is behind with its input | The takeovers came with late frames | Patience, below |
| Huge pages | Writes of 60 KB, 1,000 a second, on a young cluster: 42 and 56 owners deposed with them, and none in two runs without. The runs alternated | Nodes and switches turn them off (`7483c18`) |
| The owner's own machine stalls, so it hears no follower and steps down | A burst of 3 MB in the simulator | Time in which a node did not run is no one's silence |

## Patience

| Option | Verdict |
|---|---|
| Longer timeouts for all | Rejected. Every real failover would pay. |
| A thread that sends heartbeats while the core uses CPU | Not built. It cannot help a starved switch, and would keep a looping core in office. |
| **A node says how late its input is, and peers wait ten times the excess over 20 ms** | Built (`701bb65`). A dead owner is on time until it stops, so it is replaced as soon as before. |

Leases and promises are unchanged, so patience can cost only time. The price is that an owner which dies while overloaded is replaced
up to 3 s later. A stall with no warning still looks like a pause, and is treated as one.

In three fleets of 8 machines, at up to three times their peak, no owner was deposed for silence. Those builds also had the throttle, so
patience's own share is shown only by the log's tests. The fleet of 2,016 nodes was not run again.

## Loading ahead

A load ahead of an election runs at the lowest priority, one at a time. An ordinary process cannot raise a thread's priority again.
Starting every such load afresh at the election would lose its head start, and hold the shard twice. So it is started afresh only if it
gets under half of a core once a takeover needs it.

## A follower's memory

One shard of 400 MB, rewritten at 20 MB a second. The most that any follower used:

| Build | MB | Cause of the peak |
|---|---|---|
| `76422ca` | 1,348 | A snapshot held as pieces and again as a file, and a load that held the file beside the state |
| Files read and saved a piece at a time (`4835955`) | 1,287 | Followers gave up on the owner's snapshot after 5 s, and made their own |
| **They also wait a second for each 20 MB (`f462566`)** | 507 | A load, while the owner was paused |

A follower that has no owner to ask still makes its own snapshot, which takes twice the shard.
