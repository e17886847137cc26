# The client on the grid

**Problem.** A client had a connection to each node, so a game server of the whole world would hold 2,000, and pay a
packet for nearly every request. On the grid it has two links. That changed what it can know: no socket closes when a
node's machine fails, but a lost frame now always comes with a reset.

## What it resends

[client-resends.md](client-resends.md) kept a slow sweep of resends beside the resends on evidence, for frames lost without
a trace. With resets that sweep went, and so did the repeats of follows and of reports. Ten thousand sleeping handlers used
to be allowed 6,000 resends in three seconds by their test; it now demands none.

Taking it away showed what had leaned on it.

| Leaned on it | Now |
|---|---|
| An owner that had no room to remember a request dropped it in silence | It sends `Gap` once there is room |
| A view from before a reset can arrive after it, and made a follow look alive that the node had forgotten | A view counts only once the session has asked again. Without that rule, the simulator failed within 60 seeds |
| A closed socket told the client to keep new requests back, so that they ended as `refused` and not in doubt | It keeps them back after a reset, with no link open, or once probes have gone unanswered for 200 ms |

News of a new owner comes from one node on each of the client's two machines. The silence timer stays at 100 ms all the
same, since a new client's first guess at an owner can be wrong and no news will say so. Only followed shards are asked less
often: a client that follows something in each of 8,000 shards sent 32,000 questions a second, and now sends 1,000.

## Waiting once

The old driver lingered to fill frames, and the uplink paces packets. Stacked, a call would wait for both. Now the session
takes a step only when the uplink may send, so a call waits in its lane and leaves in one batch with the others for its shard.
`linger` only lowers the uplink's packet budget.

## The cost with 8,000 shards

`examples/session_cost.rs` runs a session for 120 virtual seconds against 2,000 stand-in nodes, with requests spread evenly.
One run of each, on a busy machine:

| Calls/s | Before, ns a call | After | Questions about owners | Reports, before and after |
|---|---|---|---|---|
| 100 | 2,451 | 2,092 | 8,680 for 12,000 calls | 1,451 and 1,167 |
| 10,000 | 1,635 | 1,154 | 8,000 | none |
| 100,000 | 1,614 | 1,174 | 8,000 | none |

The peak memory fell from 81 to 15 MB. We had suspected the question before each shard's first use, and the reports. Under
load they are one message for each shard, ever, and none. The cost was elsewhere: each request left a stale 80 s timer for its
report in the session's heap, and each frame was a new allocation in a tree. Reports now have a queue of their own, with one place for
each shard, and frames are reused.

A light client does pay: at 100 calls a second spread over the whole world, 72% of calls wait one more round trip. We kept that.
A batch must name a reign, or a late copy could run again under the next owner, and it must carry the shard's own clock.
Asking a node about all four of its shards at once would save little, since such a client comes back to a node about every 20 s
and a clock reading lasts 30.
