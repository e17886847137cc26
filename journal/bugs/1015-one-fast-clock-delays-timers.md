# Bug 1015: one fast wall clock delayed timers after a stop

**Fixed.** A tester of disks and clocks found it on real processes. With the owner's wall clock 9 s fast, a timer was 9 s late after a stop.

**Cause.** The next owner took any lead of under 10 s in the last owner's clock for a freeze of that machine, which timers set afterwards must not make up.

**Fix.** A freeze shows as a jump of the wall clock, and a wrong clock does not go on jumping. So the owner itself adds each jump to the logged time, in the same turn, and the members' clocks correct that half a second later.
Logging the owner's own offset would have needed a new format.

**Cost.** A stop within half a second of such a jump is made up short by the jump. The old guess stays until an upgrade from 0.2.0 is finished.

**Tests.** `an_owners_wall_clock_that_is_some_seconds_fast_moves_nothing` and `a_timer_that_is_set_just_after_a_freeze_does_not_make_the_freeze_up` in `crates/sim/tests/stories/stops.rs`.
