# Bug 11: two old disks lost changes that a third still had

**Partly fixed.** The changes are safe if the member that has them is back within 30 s.

## How it showed

Two nodes got old folders back, and started with one that had missed some writes. They elected owners at once. The node with the writes
started 2 s later, kept its own history, and was never ready.

## Cause

Three members are a quorum, and a member cannot know that its disk has gone back.

## Fix

A vote says whether its member has caught up with an owner since it started. A candidate counts at most one that has not, unless the fourth
agrees too or has said that its copy is lost (`log`'s `group/tally.rs`). With all four, only the longest log wins.

When three have agreed for 30 s they stop waiting, say so, and skip 1,024 terms, so that their entries cannot pass for the fourth's. A member whose committed entries an owner
contradicts takes no further part, keeps its files, and says so.

An independent review broke the first version, which counted the 30 s from each node's start: two old disks that booted early had used
up their wait before the third came. `the_wait_for_the_fourth_begins_when_the_third_is_there` holds that.

## What remains

Three restarted members see exactly the same whether two of their disks are old or the fourth machine died in the power cut. They must either
wait for ever, which breaks the promise that three of four serve, or go on at some time and lose what only the fourth has. The time is that after
which a silent node is replaced. `two_old_disks_lose_nothing_however_late_the_fourth_is` is marked as expected to fail.

The late member sees the contradiction only while the owner still has the entries from where the logs part. After that it is sent a snapshot.

## Tests

`three_that_have_restarted_wait_for_the_fourth` and the three after it in `crates/log/tests/log/two_disks.rs`, and
`random_faults_with_two_bad_disks_lose_nothing_and_heal`.

The wait hides the log's older guards from the histories that are aimed at them. Those, and one story of resends, now call `Log::trust_disk`, and keep their limits.

## Cost

A shard waits up to 30 s if two of its three running members have restarted and not caught up, as after a power cut that one machine does not survive.
A start of all four waits for the last of them, where three were enough. One byte in each vote.

An independent review lost every write when the two old disks had been up alone for 32 s, since the wait counted from each node's start. That case now holds, as
do 66 rounds of two bad disks under load. After a blackout that one machine did not survive, all was served in 32 s.
