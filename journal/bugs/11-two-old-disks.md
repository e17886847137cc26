# Bug 11: two old disks lost changes that a third still had

**Fixed,** by [waiting without limit, and `drain --lost`](../lost-disks.md). This page is the history up to 7cc21189, which stopped waiting after 30 s.

## How it showed

Two nodes got old folders back, and started with one that had missed some writes. They elected owners at once. The node with the writes
started 2 s later, kept its own history, and was never ready.

## Cause

Three members are a quorum, and a member cannot know that its disk has gone back.

## Fix

A vote says whether its member has caught up with an owner since it started. A candidate counts at most one that has not, unless the fourth
agrees too or has said that its copy is lost (`log`'s `group/tally.rs`). With all four, only the longest log wins.

Of any three voters, two have each committed entry. So votes name their logs' ends, and the highest commit index that anyone is known to have had. If fewer than two reach it,
a disk has gone back, and the three wait for the fourth without limit and say so. That index comes from:

- the third member's own log, which is enough unless it has been away for as long as the two disks are old;
- anything that the fourth has said since, even if it is cut off again or cannot stand;
- the director, to whom every node reports the commit index of each copy every few seconds, and who answers with any higher one.

The first try lost the changes all the same: an old member fetched the third's entries before it stood, which hid the sign. A member that has restarted no longer does that.

With no such sign they stop waiting after 30 s, say so, and skip 1,024 terms. Each copy remembers where that was, in its snapshots too (`group/skips.rs`). A snapshot or a removal
names those places. So a late member that has committed more takes no further part, keeps its files and says so, whether it is sent entries, a snapshot or its removal.
Before, the last two replaced or deleted its copy in silence.

An independent review broke the first version, which counted the 30 s from each node's start: two old disks that booted early had used
up their wait before the third came. `the_wait_for_the_fourth_begins_when_the_third_is_there` holds that.

## What remains

No fix is left to try. No rule closes it and keeps promise 5, that a failed server which is someone's follower delays no one. Take members A, B, C and D, on four machines that are the whole cluster, and a moment T at which all four logs are equal.

| | Run 1 | Run 2 |
|---|---|---|
| At T | C stops. A's and B's disks are copied. | All four lose power, and D's machine dies of it. |
| Then | A, B and D acknowledge a write, and stop. A and B get the copies back. | Nothing runs. |
| At T + 1 h | A, B and C start. D stays away until later. | A, B and C start. |

From T + 1 h the three have the same disks, clocks and messages in both runs, so they do the same. In run 2 only D has failed, and no disk is bad, so they must serve after some bounded wait. In run 1, let D stay away for longer than that.
They then serve without the write, which is on D's disk alone. A longer wait only moves the bound. Waiting for an operator breaks the promise in run 2, which is within the assumptions, for the sake of run 1, which has two bad disks and is not.
Anything that tells the runs apart must be kept outside A, B and C, and be written before each write is acknowledged. That is a fifth member, which a cluster of four machines does not have.

In a larger cluster, the same holds if the director has restarted too. `two_old_disks_lose_nothing_however_late_the_fourth_is` is marked as expected to fail.

The director keeps what it is told in memory. Logging it would cover a restart of the director too, but not a cluster of four, whose directory is on the same old disks, and would
keep an idle world writing. That the fourth's node is alive proves nothing by itself, so only its commit index is used.

A member learns that an entry is committed with the next one. If only the very last entries were lost, the late member cannot tell them from those that a power cut leaves unacknowledged, and drops them.

## Tests

`three_that_have_restarted_wait_for_the_fourth` and those after it in `crates/log/tests/log/two_disks.rs`,
`the_director_keeps_two_old_disks_from_going_on_without_the_fourth` in `crates/sim/tests/stories/folders.rs`, and
`random_faults_with_two_bad_disks_lose_nothing_and_heal`.

The wait hides the log's older guards from the histories that are aimed at them. Those, and one story of resends, now call `Log::trust_disk`, and keep their limits.

## Cost

A shard waits up to 30 s if two of its three running members have restarted and not caught up, as after a power cut that one machine does not survive.
A start of all four waits for the last of them, where three were enough.

One old disk beside a member that is merely behind looks like two old disks. If the fourth is dead as well, and both have restarted, the shard waits until the fourth's node is started with an empty folder.

The log's files are version 3, whose snapshots list the skips. Votes are three fields longer, and a report has two numbers for each copy.

An independent review lost every write when the two old disks had been up alone for 32 s, since the wait counted from each node's start. That case now holds, as
do 66 rounds of two bad disks under load. After a blackout that one machine did not survive, all was served in 32 s.

## Independent review

A second review agrees that what remains has no fix that keeps the promise that three of four serve. Waiting for the fourth without limit would lose nothing, but a power cut that kills one
machine would then stop its shards until an operator came. A folder could note its files' inode numbers and so see that it is a copy. That was not built: a snapshot of a disk or a guest keeps them, so the case would remain.

It found that the advice to start the fourth with an empty folder failed for a joiner in the directory's shard ([bug 363](363-emptied-joiners-wait-for-the-directory.md)), and that the directory's wait
holds up every token ([bug 362](362-blackout-waits-for-the-directory.md)).

On real processes, three that could see an old disk waited 70 s for the fourth and lost nothing. Three that could not went on, and lost the 32 objects' changes. The late member kept its 16 copies and said so.
