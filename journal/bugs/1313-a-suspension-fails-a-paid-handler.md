# Bug 1313: a suspension timed out a paid handler's call to an object that had to start first

**Fixed.** A tester of live changes found it.

**How it showed.** A shop took 5 coins, and its creator was suspended. Its call to its own depot, which had yet to upgrade, got `timeout`.

**Cause.** The call was let in, but the start that it waited for was paused.

**Fix.** A start runs if such a call is parked behind it, also if it had been paused before.

**Test.** `a_start_runs_for_a_call_of_a_handler_that_must_finish`, in `stories/bans.rs`. The fix costs nothing.
