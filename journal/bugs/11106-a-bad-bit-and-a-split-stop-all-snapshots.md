# Bug 11106: a bad bit and a split stopped all of a node's snapshots

**Fixed.** Release 0.4.0 has it. A tester found it on real processes, as `log-8/split-wedges-a-node-with-a-bad-snapshot`.

**How it showed.** A follower with a damaged snapshot could not build a new shard's first one. It then made and accepted no snapshot of any shard.

**Cause.** A snapshot that could not be made was taken for a disk that takes no writes. That paused all large files for half a second, and then the same try outranked all others.

**Fix.** Such a failure pauses only its own group, whose next try ranks last. The owner's snapshot can then come in.

**Test.** `a_fork_that_cannot_be_built_is_sent_and_holds_up_no_other_snapshot`.

**Cost.** Nothing.
