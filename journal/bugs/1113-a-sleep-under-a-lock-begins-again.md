# Bug 1113: a stored handler that has started again under a lock sleeps again after a failover

**Open.** The review of [bug 1110](1110-a-failover-begins-a-sleep-again.md) found it.

Only a stored script that the check of sleeps would refuse can start again. If it slept under a lock, and its owner fails before its new first turn ends, it ends a whole sleep late.

**Cause.** Such a start is logged without its locks. Taking one anew ends the first turn, and only that turn may pass sleeps.

**A fix,** not yet tried, would log the locks and keep them through `unshelve`, unless an upgrade waits.

**Test.** `nor_does_one_that_has_slept_under_a_lock`, in `crates/sim/tests/stories/interrupted.rs`, is marked.
