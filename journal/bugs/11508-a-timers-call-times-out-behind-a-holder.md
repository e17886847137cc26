# Bug 11508: a timer's call times out behind a holder that it does not clash with

**Open.** A tester of the fixes found it. The fix of [11001](11001-a-send-passes-its-own-cause.md) caused it, so 0.4.0 does not have it.

**How it shows.** A shop is held for 4 s. A timer elsewhere calls it for a price, and gets `timeout` after 2 s. In 0.4.0 the call passed the holder.

**Cause.** A letter that no client began may have been caused by the holder, so it now waits. Its clock is stopped only if its handler must finish: one with no effect, or with `pcall` or a short `timeout_ms`, gets the error.

**Why the fix of 11001 stays.** That bug overwrote updates in silence, and this one is an error that a timer's retry outlasts.

**To try.** Carry the holder's token in the sends and timers that it causes, and hold back only those letters.

**Test.** The last in `crates/cli/tests/bugs/records-of-uses.test.luau`, which is marked.
