# Bug 2216: an accepted sleeper that read the clock could sleep 33 times, and then fail

**Fixed.** A tester of the fix of [1218](1218-a-sleeper-starts-again-without-end.md) found it.

A handler with no effect showed a value and the time, slept, and added to that value, as a timer also did. It started again 32 times, and then got `conflict`. Version 0.2.0 answered after one sleep.

**Cause.** Every old read of a changed place was a doubt, since the walk might have missed a test.

**Fix.** Since [2211](2211-an-error-is-no-test.md) the walk lists the harmless uses. A sleeper sleeps anew only for a step that a deploy refuses.

The test is `a_sleeper_that_has_only_shown_a_value_does_not_sleep_anew`, in `crates/script/tests/engine/gaps.rs`.
