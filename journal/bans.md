# Suspending a creator

To ban a creator, an operator revoked its tokens and deleted each script. Its objects on the operator's scripts went on taking coins, nothing could be undone, and only a backup listed its objects.
The code says *ban*, since handlers are "suspended" too.

## How it travels

Revoked tokens already reach every node, are saved by each, and work while the directory is down. But their set only grows. Only the last option here was built.

| Option | Judgement |
|---|---|
| A second list beside them, with a version for each name | It repeats the merging, saving and vouching, and changes three formats. |
| A field of the map | Nodes do not wait for each other to save a map, so a power cut could lift a ban. |
| An entry in every shard's log | No new owner could lack it. But 8,000 shards must each be told, and one that is down is told by no one. |
| One more number in that set for each change, from a series that the name's hash begins | Chosen. An odd count is a ban. No format changes, and each change costs every node eight bytes for good. |

The hash is BLAKE3, since a studio may let creators choose their names, and a collision would ban someone else. Numbers cannot be listed by name, so the director keeps the names too, and a backup's header has those.

The price of the choice is that a ban takes effect at each node when that node hears, as a revocation does. One that is cut off can commit nothing, and asks for news as soon as it is back.
One that misses the multicast while it serves hears at its next report to the director: within two seconds, or twenty among 2,000 nodes. If the director is down too, it serves the creator until that is back.

## What stops

Stopping the creator's queue would have been one line. But handlers that hold other people's coins resume in that queue, and other creators' calls would wait in it until their outboxes filled.
So the queue goes on, and the rule is by who waits. An event or a call has a caller, and is refused. A timer, watch or send has none, and stays in the ledger, as it does for an object that is slow to start.

- The code is `denied`. With `refused`, other creators' starts would sit the ban out, and their timers would be tried again for a day.
- The design let every trade finish. A handler that slept could then use its offer an hour into the ban. Now a trade that has asked for its holds finishes, and no later one may take anything. Refunds still go through.
- A handler that has taken coins may need a call to record the sale. So the creator's own calls, and calls back, still start handlers. Its sends do not, or two objects could keep each other running for ever.
- A write or call stays behind its sender's waiting send, as the manual promises. It then times out, and applies after the ban.
- Gifts to a banned creator arrive. Otherwise a smith would sell nothing once its affiliate was banned. The creator cannot spend them.

## Listing its objects

A listing in order of id must ask every shard for every page. This one goes by slot and then by id, so a page needs one shard, and a split moves no cursor. It shares the scan of a region's listing, and no object pays for an index.

## Figures

Five nodes shared three cores of a busy host, and held 1.15 million objects. These are single runs without LTO, and include the command's start.

| What | Took |
|---|---|
| `suspend`, of 100,000 objects with repeating timers | 27 ms |
| `resume` | 0.15 s. All timers had fired 0.19 s later, and another creator's slowest event in that time took 7 ms. |
| `objects`, for 1; 100,000; a million | 0.09 s; 0.53 s; 6.5 s |

## Checks

A quarter of the stormy seeds ban a creator amid its sales (`workload/racket.rs`). The checker judges the spans in which the owners of its objects have heard. A story and a test on real processes cut a node off during the ban, give it its shard back, and restart the cluster.

| Planted mistake | Seeds that failed, of 20 |
|---|---|
| Timers, watches and retries run | 14 |
| A paused watch is dropped | 3 |
| A sleeper may take | 5 |
| Sends run | 9 |
| The creator's own calls are refused | 13 |
