# What was admitted of disks, founding and clocks

| Admitted | Now |
|---|---|
| Drained founders on empty folders found a second world | [Bug 3](bug-03-shard-founded-again.md) |
| Two empty disks stop a shard for good | [Bug 10](bug-10-two-empty-disks.md) |
| Two old disks lose saved changes | [Bug 11](bug-11-two-old-disks.md) |
| A log that is cut short, or a sync that lied, counts as an old disk, unseen | It still cannot be told from a torn write. Every restarted member is now doubted alike, so two of these are covered as two old disks are. |
| No one checks files in the background | Not changed. Damage that is found on two members at once is now rebuilt as two empty disks are. The log's random faults corrupt two. |
| A hidden pause gives old answers | [Bug 34](bug-34-hidden-pause.md) |
| One of 512 nodes never became ready | Not tried |

Found by reading, and not shown:

- A node that can write its log but cannot save a snapshot is not ready once it falls behind. It is replaced only when its log's writes fail too.
- A joiner whose log is damaged keeps its saved map. If that folder is also from an earlier world, the map can spread.
