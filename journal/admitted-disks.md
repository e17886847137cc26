# What was admitted of disks, founding and clocks

| Admitted | Now |
|---|---|
| Drained founders on empty folders found a second world | [Bug 3](bugs/03-shard-founded-again.md) |
| Two empty disks stop a shard for good | [Bug 10](bugs/10-two-empty-disks.md) |
| Two old disks lose saved changes | [Bug 11](bugs/11-two-old-disks.md) |
| A log that is cut short, or a sync that lied, counts as an old disk, unseen | It still cannot be told from a torn write. Every restarted member is now doubted alike, so two of these are covered as two old disks are. |
| No one checks files in the background | Not changed. Damage that is found on two members at once is now rebuilt as two empty disks are. The log's random faults corrupt two. |
| A hidden pause gives old answers | [Bug 34](bugs/34-hidden-pause.md) |
| One of 512 nodes never became ready | [Not reproduced](log-on-disk.md#the-node-that-never-became-ready). It began with a start over nodes that still ran, and a new world now waits for every founder. 512 simulated nodes on as many machines all became ready. It was not tried again on real machines |

These were found by reading or by a test, and then shown and fixed:

- A node that could write its log but save no snapshot was never replaced, so its shards stayed at three copies. Snapshots that keep failing now count as a stuck write does: the node is not ready
  after 2 s, and is replaced after 30. Only another try shows that the disk is well, so it is given copies again 10 s after its last failure. The test is
  `a_node_that_can_save_no_snapshot_is_not_ready_and_is_replaced`.
- That test also showed [bug 360](bugs/360-refilled-node-is-never-replaced.md).
- A joiner whose log was damaged kept its saved map, which spread if the folder was from an earlier world: [bug 4](bugs/04-earlier-worlds-folder.md).

`/readyz` and `status` now say why a node is not ready, and `status` names the shards that have two copies on one machine.
