# The log on disk

A node belongs to about 16 groups and must sync for all of them at once. It must also tell a torn write, which is
harmless, from damage, which is not: a log that silently ends early has forgotten votes for every shard on the node.

## Why our own

From the spike, with eight 1 KiB entries to a sync:

| | CPU for a sync | With 4 KiB zeroed in the middle |
|---|---|---|
| A plain file, zeroed beforehand | 44 µs | Up to us |
| A plain file, growing | 93 µs | Up to us |
| raft-engine 0.4.2 | 100 µs | Opened with 392 of 800 entries |
| fjall 3.1.13 | 95 µs | Opened with 392 of 800 entries |
| redb 5.0.1 | 241 µs | An error, or a panic after a clean close |

Only redb could run on a simulated disk. So we wrote a segmented log ([format](../docs/disk-format.md)).

## Choices

- **One frame for each sync.** A frame begins only once the last is durable. So any sign of a frame beyond a bad one proves
  damage, even if a power cut keeps sectors out of order.
- **Zero late, then recycle.** A spare is zeroed only once a segment is half full, and old segments are renamed and
  overwritten. A busy node gets the cheaper sync, and a new, idle node's folder takes 72 KiB.
- **Keep up to 32 spares.** The first limit was two. But segments are freed many at a time, so most were removed, and
  zeroed afresh soon after. With 16 nodes on one disk and the standard mix at 360,000 events a second, the worst stream's
  p99 in three pairs of 20 s runs went from 208, 128 and 73 ms to 118, 70 and 40 ms, and 13% less was written. The host
  withheld CPU in the first two pairs. Purchases at 130,000 a second showed no clear change (33, 36 and 34 ms, then 103,
  33 and 31).
- **No reading back.** A member that is further behind than the owner's memory (8 MiB for each group) gets a snapshot.
  The log is then read only at start, and needs no index. While a snapshot is on its way the owner keeps up to 64 MiB, or
  the member would need another at once. In the simulator a 20 MiB shard that took 2 MB/s of writes caught up in 1.2 s,
  at 40 ms and 1% loss.
- **Rest between snapshots.** All of a node's shards fall due at once. See [snapshot-pacing.md](snapshot-pacing.md).
- **Damage to the log costs the whole folder.** A bad frame could have held any group's vote. A bad snapshot costs one shard.

**A wrong guess:** the owner's memory was first capped by the snapshot threshold alone. With a small threshold, followers that
were merely a few reordered frames behind were sent a snapshot several times a second. The smaller cap now applies only to members that are away.

**Another:** raft-rs counts its window in appends, and a 40 ms link needs about a thousand small ones. A follower that had
been away for a second was then sent its whole backlog, 6.5 MB, in one step. The window now shrinks to 12 appends while
there is a backlog, and the largest burst in that test is under 2 MiB.

**Damage that passes the checksum** used to panic the node if an entry named an object, hold or key that was not there. It is now an
error that names the shard, and a seeded test tries 60,000 damaged entries and snapshots. The node still stops, since it cannot skip
an entry. Damage that makes another valid ledger goes unnoticed, and the test does not go on to serve from one.

## The node that never became ready

One of 512 nodes on separate machines once never became ready, after a start over nodes that were still running. We have not
found out why. On one machine, 512 nodes then started 65 times with none left out: on empty folders, after `kill -9`, one by one,
slowly, and with half of them killed again while founding.

Emptying and restarting nodes one by one, while the rest still run, does leave nodes unready: four times in five tries, with 4 of 6
or all of 40 nodes. That is meant, since a founder that has heard of an older copy never founds the shard again. But it leaves
a shard's four members waiting, not one. A member that cannot reach one owner would wait alone, and that network did lose pairs.
A node now logs which shards it waits for, and their members.

## Measured

Five processes on a shared 32-core machine with a load average of 50, after the `world` workload with a million objects.
Each node held 800,000 objects in 16 shards: 38 MB of snapshots and 67 MB of log. From starting the process to `/readyz`, three runs each:

| | Time | Peak memory of the process |
|---|---|---|
| After `kill -9` | 0.68, 1.17 and 1.24 s | 193 to 261 MiB |
| On an empty folder, with all 16 seats replaced | 0.73, 0.75 and 1.09 s | 225 to 233 MiB |
