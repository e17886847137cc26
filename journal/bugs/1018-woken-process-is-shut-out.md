# Bug 1018: a woken process was ignored by peers that had restarted since

**Fixed.** A tester of the fix of [bug 1002](1002-woken-twin-votes.md) showed it on real processes. That fix had caused it.

A node stalled, a twin took its place, its peers restarted, and the twin ended. When the first process woke, no peer took it back, and it stayed unready.

**Cause.** Links guessed which of two boots was the earlier from how many others each had met. Both ends saw the same sign, and both refused in silence.

**Fix.** The guess is gone, since a woken process now [doubts itself](../lapses.md). A peer refuses only a boot that it has itself replaced, and says so.

**Cost.** If both processes run on, the one that is left may be the first. It catches up as an old disk does.

**Test.** `a_process_that_wakes_is_taken_back_by_peers_that_have_restarted_and_met_its_twin` in `crates/log/tests/log/twins.rs`.
