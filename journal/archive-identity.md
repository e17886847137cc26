# What an archive knows of itself

**Problem.** In 0.4.0 an archive trusted whichever process ran on it. That process's option was the retention, its clock was the time, and its path was the folder.
Testers lost a year's backups to the manual's own command, and all backups to one wrong clock. Bugs 11200 to 11218 have the cases.

The folder's format stays 1. Every change is a new field or a new file, so 0.4.0 can still restore from the folder until the upgrade is finished.

## Time

| Option | Verdict |
|---|---|
| The archiver's clock, checked against the cluster's | Not built. Two clocks can say that they differ, and not which is right. |
| The times in the cut's pages | Not built. They are exact, but a backup needs its name before any page is read. |
| A new request for the time | Not built. It would work only after the finish. |
| **A page of no rows, just after the cut** | Each shard answers with the time of its latest entry, which is the cut or a later one. Nodes of 0.4.0 do so too. |

One time cannot serve all uses, since each must err in its own direction.

| Use | Time | Why |
|---|---|---|
| Pruning | The earlier of the shards' median and the archiver's clock | One wrong clock then prunes nothing |
| A backup's name | The latest shard's within a minute of the median, and later than the name before | Names are the backups' order. One fast node must not move them. |
| `--at` | The latest of the name and of all shards | A backup must hold no row with a later time |
| The archive's age | The median | A name that is stuck in the future must not hide it |

If those differ by over a minute and `--at` falls between them, the command refuses and names the backup. Either clock could be the wrong one, and a restore uses up a cluster.

A machine that runs both the nodes and the archiver has only one clock. If that is 31 days fast, it looks like a stop of 31 days, and the archive is pruned down to its last chain from before the jump.
Counting only the time that the shards have run would prevent that, but a world that is mostly stopped would then keep erased players' data far longer than its days.

## What the history should hold

The first plan put every finished file into the cursor. That is rewritten each second, and a year's list would be about 700 KB. So the list is a file of its own, and the cursor has its edition.
A copy can have the two from different moments. A newer list only promises more files. An older one is a doubt, which `audit` reports.

Without `--until`, a question has no end that the archive could have reached. It is then held to the part that is furthest, by the median of that part's shards, less ten seconds.
The latest of all shards would have been simpler, but one fast node would then fail every search.

History as files that never change would suit `rclone`, which skips a file that grows. It would take a file for each second, or rows that wait unsaved, so it was not built.

## Erasures

An erasure could record its time, but a backup and an erasure can be dated by different clocks. Versions cannot disagree: an avatar's version is its shard's revision, and each backup has that revision.
A life is compared by its 32 bits, and not turned into the version at which the avatar was made. That version is wrong for an avatar that has outlived four billion changes of its shard.

## The drill

`http/random_drill` runs the commands in a seeded order on real processes, 60 steps to a seed. Each rule was taken out in turn, and the three seeds of CI were run.

| Taken out | Seeds that failed |
|---|---|
| The folder's own days | 3 |
| The cluster's clock in pruning | 2 |
| The version in an erasure | 2 |
| The life in an erasure | 2, and none before the drill gave names to new players just before an erasure |
| The life in `revert` | 2 |
| Closing an object for several writes | 3, and none before the drill damaged a large store just before a revert |
| `audit`'s reasons for doubt | 3 |

The other five rows are from before those two changes. Seeds 0 to 11 pass. The drill found [bug 11219](bugs/11219-a-killed-revert-leaves-a-new-object-half-made.md).
Its world is quiet while a command runs, and has no handlers that wait, so races and unfinished starts are left to the other tests. Seeds of the simulator never fill a shard's ring of history, so a story has the case of two archives.
