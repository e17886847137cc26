# Bug 11100: the log's backlogs for a dead node crashed the others

**Fixed.** Release 0.4.0 has it. A tester found it on real processes, as `log-8/backlog-for-a-dead-node-crashes-the-others`.

**How it showed.** Four nodes of 768 MiB had 230 busy shards and under 10 MB of data. One was killed, and another aborted for lack of memory 30 s later.

**Cause.** Each owned shard kept up to 8 MiB of entries for a member that was away, and 64 MiB for one that was being rebuilt. Nothing summed them.

**Fix.** All groups' entries share 8% of the node's usable memory (`log`: `node/backlogs.rs`). Past that the largest backlogs are cut, first those for members that are away.

**Test.** `all_backlogs_for_a_dead_member_share_one_bound_and_it_comes_back`. In the tester's run the largest node now goes from 164 to 201 MiB.

**Cost.** A node that was away under heavy writes gets snapshots sooner, where it used to get entries.
