# The archive

**Problem.** A shard keeps its last 2 MiB of history. One creator pushed a theft out of that in four seconds, and the answer was a plain empty list.
A backup was one whole copy by one process, so a lost site lost everything since the last one. At 400 million objects that copy is an estimated 900 GB.

## How a shard knows what has changed

| Option | Verdict |
|---|---|
| Copy every log entry | Not built. At 44 bytes an event that is an estimated 76 TB a day, and it needs a second way to restore. |
| Keep the last cut in memory, and compare the two ledgers page by page | Not built, though it costs an event nothing and cannot miss a change. Only one reign would have the old cut, so each failover, loan or split would give a whole shard. One handover among 16 shards is 6% of the world. It also pins the old copy of every changed row for good. |
| Hash buckets of rows, and compare the hashes | Not built. With 1% changed, a bucket could hold only four objects, and every increment would hash the whole world. |
| **Objects' revisions, and notes of the rest** | Each object already has the revision of its last change. A change of state, items or stay therefore costs nothing new. |

A note is for what a revision does not show: a delete, one key of a store, an idempotency key, and a timer, watch, sensor or `state_version`.
Effects make the notes, so they are in the ledger, and they pass through failovers, moves and splits as everything else does. Without an archiver, an effect pays one test of a pointer.
The match in `ledger/archive/changes.rs` names every effect, so a new one cannot be forgotten.

- Notes lie in two generations. Dropping the older is then one step, and a backup that fails half-way loses nothing.
- Past their bound the notes are dropped, and the next increment has the shard whole. A whole backup is just an increment in which every shard is whole, so there is one format and one reader.
- A key that is made and forgotten between two cuts leaves no note. The same for a spawn that is destroyed would have been wrong: an object's life is only the low 32 bits of a version, so a very old object can seem new.
- Handlers, letters, answers and deliveries go whole into every increment. Most do not outlast five minutes. A world with very many long sleepers pays for that.
- An object with a repeating timer always goes in, since one mark moves all of a shard's ticks.
- An object with a hold always goes in. Its verdict may have come in another shard, with no change to its own row.

Timers and keys store the time that they have left, so the merge subtracts how far the shard's clocks have moved.
The history is cut by a count: an increment says how many older rows its ring still has. A version would not do, since restored rows are in no order of version, and one trade's legs can straddle two chunks.

## The history

The cursor is a revision for each range of slots. Both halves of a split count on from their parent, so a split needs no handover, and neither does a change in the number of parts.
The first plan was a longer ring. But every list of transfers scans the ring, and every backup copies it. So evicted chunks go to a queue of their own, which only the archiver reads.

`by` is an entry with an empty id behind its row, so rows keep their bytes and a script's trade pays nothing. A transfer's other side learns the holder from its `Prepare`.

Files are named for the hour of writing, and not of the rows. Each write then touches one file, and a cursor that names its length makes the two atomic.

## Parts

The archiver's parts meet in the folder, which they must share anyway for pruning. A restore's parts meet in the cluster, so each machine can have its own copy of the folder.
Each part repeats how far it has come to one shard's owner, which keeps that only in memory. Logging it would have left a mark on a cluster that a damaged file must not change.

A restore in parts ends the old tokens last, and not first, since that cuts the other parts off. The cluster is closed meanwhile.
At first only a restore from an archive closed it, by a flag of format 9. Now [every restore does](bugs/10500-a-half-restored-world-serves.md), with no flag.

A restore merges the chain into an ordinary backup in a temporary file. That parses each line once more than a direct reader would. In return there is one way to restore, and `export` and `revert` read either source.
An archive's backups are not read back and compiled as `backup` does. They have a hash for each shard and zstd's checksum for each frame, and a restore sets aside what it cannot take.

`audit` sorts twice, by object and then by time, since a new owner's clock may be behind. The crate `extsort` would have added over a hundred lines to the lock file, and bounds its runs by count and not by bytes. The sorter is 60 lines.

## Checks

In three of four seeds with backups, each cut is read both whole and as an increment, and the chain must equal the whole. The same seeds copy the history in two parts, with lost answers, and the rows must add up to each object's items.
Seeds 1 to 200 read 470 shards' increments, of which 19 crossed a split and 45 a change of owner.

| Planted mistake | Found by |
|---|---|
| A page of history repeats the row at its cursor | 3 of 80 seeds |
| A change of timers gets no note | None of 80 seeds, whose scripts change their state with their timers. Two tests in `backup/since.rs` change timers alone, and both find it. |
| An object with an unchanged hold is left out | None of 80 seeds. It takes a hold that lasts through two cuts, with its verdict between them. A test in `backup/since.rs` has one, and finds it. |

## Measured

`scripts/measure-archive`, with a `quick` build on eight cores of a busy host, and all files in memory. Four nodes had four of the cores, and each part had one.

| Ten million small objects | Bytes | Time, s | CPU of the busiest process, s |
|---|---|---|---|
| A whole backup | 172 MB | 14.7, 12.2, 12.6; 10.2, 10.9 | 14.6, 12.1, 12.2; 10.1, 10.9 |
| An increment after a change of 1% | 4.98 MB, or 2.9% | 0.65, 0.67, 0.57 | 0.3 |
| A whole backup in four parts | 172 to 182 MB | 5.2, 4.5, 5.3; 4.1, 3.5 | 4.7, 3.7, 3.9; 3.9, 3.1 |

Four parts were 2.8, 2.7, 2.4, 2.5 and 3.1 times as fast as one, so the goal of three is missed here. The servers' cores were partly idle. The busiest part took 15 to 55% more than a quarter of one part's CPU, probably since the host's cores slow each other. Separate machines were not tried.

A chain of two million objects took 18.3 and 16.8 s to restore. Four parts took 8.6 and 11.7 s, with a third of the CPU in the busiest. They waited for the rest of the time, for a cause that was not profiled. Ten million were not restored.

`audit --item` read 100 million rows from one file in 15.6 s, on one core of a debug build. Limited to 256 MiB of data, it took 17.1 s.

Each pair below is a run without an archiver and then one with it.

| Load | Increments | Length of a run | Servers' CPU that the archiver adds | p99 with it, ms |
|---|---|---|---|---|
| `market`, 20,000 a second | None | 15 s | 1.0, 1.3 and 19% | 28 to 31 |
| The same | Every 60 s | 62 s | 2.8% | 132, and 177 without |
| The same | Every 10 s | 12 s | 7.6, 7.4, -2.1 and 9.9% | 87 to 510, and 159 to 371 without |
| `world`, 40,000 a second | Every 8 s | 10 s | 1.2 and 5.6% | 21 |

Runs without an archiver differ by up to 26% among themselves, which explains the pair with 19%, and probably an earlier pair of `world` with 16%. The host was overloaded during the second and third rows.
Copying the history costs about 1%, and an increment under `market` about 0.8 s of CPU. At the default of five minutes, that is another 0.3%.

## Profiles of a backup and a restore

**A restore of ten million objects was bound by the servers.** Four parts took 49 s and one took 98. Two thirds of the servers' samples were in the threads that load and snapshot shards, since 16 shards split into 46 as they filled, and every member then divided each ledger.
A cluster that was founded with 48 shards took 47 s of CPU in place of 138. So the first part now halves the empty shards until the backup will fit, with the order that `shard split` uses.
The first version waited for its client to hear of each new map. That takes 5 s, so it made four cuts in its 20 s and gained nothing. It now asks for a round of cuts and connects anew, and 16 shards become 64 in under 3 s.

| A restore of ten million objects and an increment | Time, s | CPU of the busiest part, s | The servers' CPU, s |
|---|---|---|---|
| Before, in one part | 98 | 86 | 98 |
| Before, in four | 49 | 25 | 146 |
| After, in one | 64, 54 | 62, 52 | 45, 42 |
| After, in four | 28, 34 | 21, 26 | 54, 52 |

The rows are of different minutes, and a part's own CPU varied by as much as the table shows with no change to its code. So the servers' CPU is the firm gain. Four parts are 2.3 and 1.6 times as fast as one, which misses the goal.
The parts now bound a restore again. They parse each line three times, and their profile is flat.

**A backup spent up to a third of its time in the kernel,** which cleared huge pages for 16 threads' heaps, 735 MB in all. The threads are now bounded by the cores. With ten million objects that shows no gain in time.

| Ten million objects, with the bounded threads | Time, s | CPU of the busiest process, s | CPU of all, s |
|---|---|---|---|
| A whole backup | 12.2, 13.1, 11.2 | 12.0, 12.9, 11.2 | The same |
| An increment after a change of 1%, with 3.0% of the bytes | 0.74, 0.59, 1.05 | 0.5, 0.5, 0.9 | The same |
| A whole backup in four parts | 5.2, 4.9, 5.2 | 5.0, 4.7, 4.9 | 18.1, 16.6, 16.5 |

Four parts are 2.3, 2.7 and 2.2 times as fast as one, so that goal is still missed on this host. No part waits. The same work takes 1.3 to 1.5 times the CPU when four cores do it, and the busiest part has 10 to 20% more than the mean.
The host explains much of the first factor: four copies of `zstd` on these cores each took 1.1 to 1.5 times as long as one alone.

Under `market` at 20,000 a second, with an increment every 10 s, three pairs of 15 s gave the servers 19.6% more CPU, 0.9% less and 0.9% less. The p99 was 29 to 30 ms with the archiver, and 27 without. The first pair is not explained.
