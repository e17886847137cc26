# Bug 1218: a sleeper could start again without end

**Fixed.**

A tester of handlers found it. A wait of one second by the clock never ended while a timer changed another entry of the table that the handler then set.
The auction of [1200](1200-a-restart-erases-a-sleep.md) had the same cause: after a bid it slept again and sold, where its code says that it does not sell.

**Cause.** A handler with no effect yet starts again when it changes a field that a rival has changed, in case the check of sleeps has missed a test. One that reads the clock, or compares old and new, then sleeps anew.

**Fix.** Such a handler starts again only for an entry that it has read before the wait and changes after, with no repeat of its test, and that the rival has changed. After 32 times it gets `conflict`. Letting it go on then was tried, and a tester had 60 players win 40 prizes.

**A wrong fix.** For the second time, the restart was removed for all accepted handlers, after the check had learnt the tests of [2201](2201-the-check-misses-tests.md).
A tester at once paid twice through others: a lookup that raises, and a view whose id comes from the state. No list of tests will be whole, so every old read is a doubt.

**Cost.** Code that wrongly says `hold = false` has lost a protection that it had by accident.

The tests are in `sleeps-that-last.test.luau` and `tests-that-the-check-misses.test.luau`, in `crates/cli/tests/bugs`.
