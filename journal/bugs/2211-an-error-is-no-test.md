# Bug 2211: the check of sleeps does not take an uncaught error for a test

**Open.**

A tester of the fix of [1218](1218-a-sleeper-starts-again-without-end.md) found it. `LEVELS[self.state.level].prize` raises at the last level. A handler that counts on that, sleeps and then raises the level lets two rivals through.
So does a stored one that only tests another object's answer to its level. One with no effect before its sleep starts again, and is right.

**Why it is open.** `world.sleep(PHASES[self.state.step].ms)` before `self.state.step += 1` has the same shape, is right, and 0.2.0 accepts it. To guard both would end paid handlers of that kind. An explicit test avoids the bug.

The marked test is `a_lookup_that_raises_counts_as_a_test_after_an_effect`, in `crates/script/tests/engine/gaps.rs`.
