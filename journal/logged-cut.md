# Backups at the world's size

**Problem.** A backup's copies lived only in their owners' memory, so one change of owner restarted all of it. In a study of failures, two of three backups gave up during a rolling restart.
One thread made and parsed the file, and a restore parsed it four times and sent one request for each object. Ten million objects on eight nodes took 25 s and 102 s.
At 400 million, none of 8,000 shards could have moved for an estimated 17 minutes.

## The cut

| Option | Verdict |
|---|---|
| No freeze: the cut's number rides every message | Rejected by reasoning, and not built. A caller can hear of a burn from one shard that has cut, and tell another caller to mint at one that has not. Nothing passes between those shards. So either the first holds its answer until the second has cut, or a clock decides |
| Take a late shard's cut at the index that its followers had | Not built. It would need no word from a failed owner, but the ledger has run ahead of that index, and the log would have to rebuild it |
| **One short freeze, which logs the cut** | `Effect::Cut` keeps a clone inside the ledger, so snapshots, failovers, moves and splits carry it with no change to the log |

Slow shards freeze in an earlier round than the rest, which mends [bug 93](bugs/93-backup-spreads-pause.md). A cut that no one asks about for a minute is dropped, and the command asks once a second.

Tables have another order on each member, so a new owner gives its shard from the first page again. Sorting a shard would let it go on, but costs every backup more than a rare second reading does.
A snapshot that is made meanwhile holds the cut in full. Putting snapshots off would avoid that, but a member that is being rebuilt needs one.

## The file

It is still one file of format 5, which can be piped. A file for each shard was not needed: up to 16 shards are read at once, threads turn pages into text, and a shard is appended once it is whole.
The file has no name until it has been read back, so a killed command leaves nothing.

A restore parses blocks of 1 MiB on all cores. It takes them in the order of their hashes, since the file's own order would load one shard at a time. Objects, keys, timers and starts go in batches of 400,
and the later passes parse only the lines that they need. Whatever a batch leaves undone is sent again by itself.

## Measured

The standard mix's world on eight nodes, with the command on the nodes' eight cores of a busy host, in a build without LTO. Each figure is from one run, and the changes were not timed one by one.
The earlier figures are the study's, and were not measured again.

| Ten million objects, 1.9 GB, no load | Before | Now | CPU of the command | Of the nodes |
|---|---|---|---|---|
| Backup | 25 s | 6.8 s | 27 s | 12 s |
| Restore | 102 s | 18.0 s | 45 s | 67 s |

Backups of two million objects then ran back to back under 60,000 requests a second, with no error or wrong answer. The table has the worst stream's p99 in each second, as a mean and a range, in milliseconds.
The file and the logs shared one disk. Other changes to the nodes lie between the two rows.

| | No backup | The command on three other cores | On the nodes' cores |
|---|---|---|---|
| One sync at the end | 33 (29 to 39) | 86 (47 to 177) | 115 (64 to 186) |
| A sync every 4 MiB, and a lower priority | 39 (39 to 40) | 45 (37 to 50) | 58 (50 to 79) |

So the goal of adding at most half is met on other cores. On the nodes' cores the mean only just meets it, and single seconds do not.

Five nodes with two million objects and 200 checked requests a second went through a rolling restart, two kills, and two joins that split 20 shards into 28. All twelve backups succeeded, with the same totals of items.
The study's own input passes unchanged.

One of 30 backups in a history check had failed, and its error was not kept. That run's first storm was a blackout, which began with its first backup, and the command connected only once.
It now tries for `--timeout-ms`, and the check requires every backup to succeed. All 76 did in four runs, through rolling restarts, failovers, splits, lost disks and blackouts.

Under 100,000 requests a second, with two million objects and all files in memory, the p99 of all requests was 18 to 26 ms in seconds with no backup, and 16 to 44 during one, with a mean of 26. The command's own cores were busy, so it took 13 and 23 s.
Ten million objects have not been timed under load.

**Left.** An owner frees a cut's private rows in one step, which was not timed for large shards. The command is one process, so at this rate 400 million objects would take five minutes, and their restore twelve.
