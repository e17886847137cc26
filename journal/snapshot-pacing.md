# Pacing snapshots

Snapshots must not show in the p99. Two earlier results said that they might: writes had a p99 of 56 to 166 ms in a
30-minute run, and in a 5-minute run the longest wait of each 30 s rose from 112 to 534 ms.

All runs here are `world` with a million objects, on AMD EPYC virtual machines. `bench` reports each second's p99, and the
times of the snapshot files say which seconds had a snapshot on any node. One build's p99 can double from one run to the
next, so seconds are compared within a run, and builds only in runs that alternate.

## The cause

A trial build logged each turn of the core over 5 ms, with its phases and its CPU time, each commit over 4 ms, and each
snapshot. Five nodes shared six cores and one disk with the driver, at 200,000 events a second.

- One snapshot of 3 to 5 MB took 20 ms, about half of it to encode. A node spent 3% of its time on snapshots.
- That 3% held 52 of the 85 turns over 10 ms, and 20 of the 45 commits over 8 ms.
- In the worst seconds, long turns had little CPU time in them: 42 ms with 9, or 25 with 8. The core was waiting for a processor.
- Those seconds were bursts. A node's 16 shards fill the same segments, so they fall due together, and all nodes
  do so together. Five encoders then ran back to back. The worst such second had a p99 of 207 ms and 5,858 refusals.

## What was tried

Sixteen nodes and the driver on six cores and one disk, at 100,000 events a second, in three rounds of 75 s for each row.
The first four columns are milliseconds.

| After a snapshot, the next waits for | Median p99 of seconds with a snapshot | Without | p99 of the run | Longest wait | Folder, MiB |
|---|---|---|---|---|---|
| Nothing | 40, 38, 85 | 33, 34, 45 | 38, 42, 59 | 113, 234, 202 | 73 |
| **The log to grow by half its size** | 32, 39, 32 | 30, 36, 30 | 32, 39, 32 | 78, 148, 125 | 74 |
| The same, with the thread at `nice` 10 | 33, 33, 32 | 28, 33, 29 | 31, 34, 33 | 95, 120, 109 | 73 |
| The log to grow by its whole size | 27, 36, 29 | 26, 34, 28 | 28, 38, 30 | 78, 105, 103 | 81 |

We took the second (`c5b24d7`). A pause in bytes suits any load and any size of shard, where a pause in seconds would let a
fast log outrun its snapshots. The whole size looks about 1 ms better, which three runs cannot settle, and costs a tenth more disk.
A lower priority gained nothing, nor did `SCHED_IDLE` in two other runs. It would also slow the rebuilding of a copy, which
uses the same thread. These variants were switches in the trial build, and were not committed.

Writes after a snapshot also made the core copy the shard's table. [takeover-stall.md](takeover-stall.md) has that cure, which
every row above includes.

**On a machine that is short of CPU, snapshots still show.** With 16 nodes and the driver using 6.5 of 8 cores, at 200,000 events
a second, the two builds took turns for 100 s each. The later one has other changes too.

| Build | Median p99 of seconds with a snapshot | Without | p99 of the run | Longest wait | Refusals |
|---|---|---|---|---|---|
| `aaca152` | 75, 136, 132 | 50, 63, 105 | 196, 208, 240 | 761, 539, 688 | 798, 0, 1,112 |
| `cdded9e` | 46, 83, 58 | 38, 66, 48 | 60, 117, 85 | 220, 325, 360 | 0 |

## Wrong guesses

- **The disk.** We had blamed spikes in the shared disk's syncs. In the run with the 207 ms second, the slowest commit took 16 ms.
  So smaller pieces and `sync_file_range` were not built. These disks sync in under a millisecond, and a slow one may differ.
- **Staggered thresholds,** which [changed nothing](pacing-and-syncs.md). On 16 nodes the limit on the whole log comes long before a
  shard's own threshold, so it was the wrong number to stagger.
- **Something that grows.** The rise to 534 ms did not come back: not in three runs of 300 s on the old code, nor in 25 minutes on the
  new. No phase of a turn took over 26 ms in those 25 minutes. Snapshots do double in the first minutes, as each shard's history of
  transfers fills, and so did the bursts; and that run's host withheld three cores. That fits, but is not proved.

## Memory

The history of transfers, 2 MiB in each of a node's 16 shards, is most of what grows under load. Its chunks were a few bytes over
32 KiB, for which the allocator gives 40. A snapshot's buffer also doubled its way up to its size. Mending both (`e7d20c3`), with the
pause, took a node with 200,000 objects from a mean of 306 and 305 MiB to 292 and 292, in runs of 70 s at 150,000 events a second.

In [two runs of 30 minutes](one-live-copy.md#thirty-minutes) on `4810571`, snapshots did not show and the longest wait did not
grow. Memory crept by 7 and 9 MiB after the histories had filled. We suspect the allocator's fragments, and have not checked.
