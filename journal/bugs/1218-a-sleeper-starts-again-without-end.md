# Bug 1218: a sleeper could start again without end

**Fixed.**

A tester of handlers found it. A wait of one second by the clock never ended while a timer changed another entry of the table that the handler then set.
The auction of [1200](1200-a-restart-erases-a-sleep.md) had the same cause: after a bid it slept again and sold, where its code says that it does not sell.

**Cause.** A handler with no effect yet started again whenever it changed a field that a rival had changed, in case the check of sleeps had missed a test. So right code acted otherwise with an effect than without one.

**Fix.** A handler starts again only in place of a `conflict`. One that the check accepts goes on. The tests that the check missed are [bug 2201](2201-the-check-misses-tests.md).
A stored handler, or one with `hold = false`, can still be outdated in every sleep, and gets `conflict` after 32.

**Cost.** Code that wrongly says `hold = false` has lost a protection that it had by accident.

The tests are in `crates/cli/tests/bugs/sleeps-that-last.test.luau`. Two tests had asked for the needless restart, the auction's and one in `guard.rs`, and now ask for the same result with an effect and without.
