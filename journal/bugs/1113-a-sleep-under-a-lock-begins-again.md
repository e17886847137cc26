# Bug 1113: a stored handler that had started again under a lock slept again after a failover

**Fixed.** The review of [bug 1110](1110-a-failover-begins-a-sleep-again.md) found it.

If such a handler's owner failed before its new first turn ended, it ended a whole sleep late.

**Cause.** Its start was logged without its locks. Taking one anew ends the first turn, and only that turn may pass sleeps.

**Fix.** The start is logged with them, in the field that every handler has, and `unshelve` keeps them unless the object is closed. It costs the locks' names in the log.

**Test.** `nor_does_one_that_has_slept_under_a_lock`, in `crates/sim/tests/stories/interrupted.rs`.
