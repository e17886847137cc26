# Bug 1110: a sleeper that had started again slept once more after a failover

**Fixed.** A tester of the core found it.

A handler slept, started again because of a rival's change, and was waiting for a read when its owner was killed. It then slept for the whole time again.

**Cause.** The sleeps that its new first turn may pass were only in memory.

**Fix.** They are part of its logged standing, for one more byte. Its locks were [bug 1113](1113-a-sleep-under-a-lock-begins-again.md).

**Test.** `a_stored_sleeper_that_has_started_again_does_not_sleep_again_under_a_new_owner`, in `crates/sim/tests/stories/interrupted.rs`.
