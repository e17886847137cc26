# Maps as changes

**Problem.** The map was a replica like any other, so each change sent all of it to every node, and a new director sent it again as
2,000 first views. Revocations were part of it. On 144 machines, a director that lost power after one change left a shard
silent for the 18 s that the run had left. With 1,024 nodes on one host, one revocation made the director drop its switch.

| Option | Why, or why not |
|---|---|
| Keep the replica, and have `Subscribe` name its revision | It mends the failover, and each change is still the whole map. Built for all objects, since scripts are pinned by every node too. |
| A second, small object with the latest changes | Streams skip versions, so it needs a way to ask for older ones anyway. Not built. |
| **Multicast each change, and let a node that is behind ask any other** | Reports already reach the director after each reset and failover, so their answers show what was lost. No node subscribes to the map. |

Revocations are a set that only grows. A count cannot name one, because 76422ca stored them sorted and a node may have gaps. So a
node gives a count and an order-free digest, and gets the list's tail if its set matches the head.

The stored form is 76422ca's bytes followed by the changes since, so the log too pays for a change and not for the map.

`lanternfall sim-scale --nodes 512 --machines 64 --mix 20 --seconds 1 --changes`, one run each on `83b1bd0` and just before `a2deab4`:

| Change | Most KB that a node sent in 100 ms | KB/s that the mean node received | Longest wait, ms |
|---|---|---|---|
| None | 18 → 18 | 15 → 15 | 23 → 23 |
| A revocation | 184 → 139 | 38 → 15 | 21 → 21 |
| A join | 506 → 14 | 79 → 16 | 22 → 23 |
| A drain | 187 → 13 | 69 → 16 | 21 → 21 |
| The director's machine loses power | 12,532 → 13 | 38 → 16 | 214 → 262 |

The revocation's 139 KB is the map's object being made, once in a cluster's life, and logged on three followers. Those runs' waits
are alike because their processors were unlimited. The old code's run with 2,000 nodes was stopped unfinished after 25 minutes.
[The new code's](runs/simulated-scale.md#changes-at-scale) took eight.

**Drains** waited until all shards were settled at once. The director now remembers who each shard may count on. A new director
knows nothing of a shard that has no owner, so for those it takes the leaving node's word that it keeps no copy.
