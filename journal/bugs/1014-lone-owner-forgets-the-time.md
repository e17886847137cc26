# Bug 1014: a stop was not made up if the owner had run alone before it

**Fixed.** A tester of storage found it on real processes. An owner stalled for 3 s while the others were killed, ran for half a second, and was killed too. After a stop of 15 s its timers were 16 s late.

**Cause.** Its readings of the members' clocks had expired, so it logged that there was no agreed time. Its log was the longest, and the next owner had nothing to measure from.

**Fix.** An owner with neither an agreed time nor a lease leaves the logged time as it is.

**Cost.** None.

**Test.** `a_stop_is_made_up_though_the_owner_has_run_alone_before_it` in `crates/sim/tests/stories/stops.rs`.
