# Bug 3400: a start's callee held its object for a bound that could not be met

**Found by** the story `fuzz`, once the fix of [bug 2413](2413-calls-time-out-in-some-lines.md) had changed a seed's course.

**How it showed.** An `_init` called a handler that had an effect, and then read with `max_age_ms = 0`. That handler tried again without end, or for ten minutes if others waited. Its object served no rival meanwhile.

**Cause.** Such a callee sits out an outage, and took every uncaught `stale` for one.

**The fix.** It tries a bound below the default for a minute, and then ends with the error (`running/stalls.rs`).

**Tests.** `a_starts_callee_does_not_hold_its_object_for_a_bound_that_cannot_be_met` in `stories/paid.rs`.

**Cost.** Links that stay too slow for its bound for over a minute now end such a callee.
