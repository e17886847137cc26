# Bug 352: a starting node held all its logs in memory

## How it showed

Under the harness's `throng`, nodes of 1 GiB came nearest to their limit just after a restart. One had 445 MiB resident before it had loaded any shard.

## Cause

A start kept every entry after each snapshot until it had been delivered. A follower's log grows to one and a half times its shard, and a node is a member of four times
as many shards as it owns. With full shards that is 36 budgets, where a node has 30. Such a node would abort at every start. 62b93f0 does the same.

## Fix

A follower needs an entry's data only to see whether it forks the group, and a load reads the files. So `disk/recovery.rs` drops the data of committed entries as it reads,
apart from forks, changes of members, and the tail that a running member keeps. `Log::open` delivers those entries and forgets them, before anything could send them or log them again.

## Tests

`a_start_keeps_only_the_data_that_a_running_member_would` in `disk/recovery.rs`. Both simulators restart nodes on logs that are longer than the tail, and compare what is loaded.

## Cost

None in format. One node's folder of 890 MB took 207 MiB to start, and now takes 85. A start still needs about 50 bytes for each entry.

## Independent review

Nothing was found. A group's recorded commit index never falls, so every hollow entry is delivered within `Log::open`, in forks and claimed orphans too. A member that meets
its own removal first keeps some, but sends and logs nothing more. Entries are logged again only if all since the snapshot are in memory.

A trial build marked hollow entries, kept no tail at half of its starts, and aborted if one was sent, logged or left in a running group. It passed the log's tests,
1,200 new random histories with one bad disk and 300 with two. With the forgetting taken out, the usual seeds 10, 20 and 84 fail. Folders of all three releases, killed under
load and during a join, [opened whole](../runs/upgrade-check.md).

**Independent review of the tests.** The test fails if no data is dropped. If hollow entries are not forgotten, or not delivered at the start, `random_faults_lose_nothing_and_heal` and one more test of the log fail.
