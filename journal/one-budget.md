# One budget of memory for a node

**The problem.** Testers crashed nodes in five ways that were within every stated limit ([bugs 11100 to 11104](bugs/README.md)). Most bounds were a part of one shard's budget, sized for four shards a node, and a node may own 96.
Two more causes were counts that were too low, and buffers that had no count.

## What was chosen

| Memory | Part of the usable memory | Bounded by |
|---|---|---|
| Data, keys and work under way | 50%, or 67% after a takeover | `owner/memory/node_room.rs`, as before |
| Shards' buffers | 10% | One level for all buffers of all shards, in the same file |
| The log's entries | 8% | `log`: `node/backlogs.rs` |
| The gateway's unread answers | 8%, and 16 MiB of the fixed part | `gateway`: `unread.rs` |
| Everything, as the allocator counts it | The shards' counts, 20% and 16 MiB, and at most 90% | The room for data shrinks by any excess |

The last row is what makes it one budget. A buffer that no one has counted still draws on it. The 20% are chosen so that a full node, at 42% + 20%, stays under 90% when it inherits a third.
At 75%, buffers and caches shrink, creators' data stops, and ownerless shards are loaded a few at a time.

A node's own shards that are away or splitting count as they last did, and creators' data in inherited shards stops at four thirds of 35%. Before that, the tester's watches reached 173% of the bound on a host so busy that shards kept changing hands.

## Options that were argued and dropped

- **A `Charge` on every buffer.** It is exact only for the buffers that someone has thought of, and that was the bug.
- **The resident size as the measure.** It does not fall when data is deleted, since the allocator keeps pages. A world could then never grow again.
- **Only the allocator's count.** The simulator has many nodes in one heap, and could not test any bound. It also cannot say whose memory it is.
- **An equal part of each buffer for each shard.** One busy shard among 64 idle ones would get a sixty-fourth.
- **A buffer may hold what is free.** All shards see the same free room, fill it together, and then all empty it. The level is found by water-filling instead, which has a fixed point.
- **Refusing a creator's new handlers whenever it is past its share.** Shards that find new homes after a failure put the largest creator past its share, and all its purchases would stop. It is refused only near the end of the reserve, which lies above what shards have brought.
- **Three quarters for a creator, as in a shard.** A world with one creator would be refused just when `status` begins to warn. It has seven eighths.

## What each kind of data takes

Four nodes of a debug build took two rounds of 1,000 events for each kind. These are the second round's growth over all nodes, in MiB. The heap is without the log's entries.

| Kind | Counted | Heap | Resident |
|---|---|---|---|
| Small objects | 15.3 | 8.9 | 24 |
| States of 5 KB | 25.4 | 33.5 | 116 |
| Keys of stores | 53.8 | 48.1 | 62 |
| Timers | 29.6 | 19.9 | 23 |
| Watches of different ids | 23.7, and 5.9 before | 20.1 | 28 |
| Listens to different ids | 23.7, and 5.9 before | 18.7 | 19 |
| Sleeping handlers | 36.0 | 53.2 | 61 |

## What the fill found

`harness fill` ran on four nodes that shared four busy cores. The build changed between the runs, and the planned 20 seeds were not reached.

| Seed | Memory | Mix | Outcome |
|---|---|---|---|
| 3 | 2 GiB | Timers | A node aborted after the restart of all ([bug 11105](bugs/11105-a-full-node-loads-the-world-after-a-restart.md)). It passed after that fix, with 609 MiB counted and 763 MiB resident on the fullest node, and 852 and 1,091 after the failover. |
| 1, 2, 4, 5 | 512 MiB | Various | Passed. The fullest node counted 49 to 86 MiB, of a bound of 90. |
| 6 | 512 MiB | Large watched objects, among others | Aborted with a slack of 25% and 64 MiB, and passed once with 20% and 16 MiB |
| 7 | 512 MiB | Large watched objects | Still aborts in most runs ([bug 11111](bugs/11111-a-small-node-under-every-pressure-aborts.md)) |
| 8 to 11 | 512 MiB | Various | Stopped after a minute for lack of time, with no abort so far |

`harness local --seed 8824 --extras hoard,throng` still aborts nodes ([bug 11112](bugs/11112-backups-of-full-nodes-under-faults-abort-them.md)).

## What the accounting costs

These are `scripts/count` on a quick build, which has other fixes too, so they are upper bounds.

| Workload | Instructions for a request | From its budget |
|---|---|---|
| `world` | 21,326 | 0.0% |
| `city` | 164,946 | +3.8% |

In `city`'s profile, the functions that count a node's memory take about 0.4% together. What was inlined, and the allocator's count, were not measured apart.
