# Bug 2701: a repeating timer lost its beat for good

**Fixed.** The simulator found it: `phase` failed in 7 of 4,000 new seeds on 1d7699ed, the first being 80000057. The fix of [bug 1321](1321-a-takeover-moves-a-tick-past-a-timer.md) had caused it, and a sentence in the manual excused it.

**Cause.** If keeping the beat would take a tick past another timer, the new owner left the ticks late, and forgot by how much.

**Fix.** The timer stores that time. After each tick its object regains its beat, unless a timer is still in the way (`triggers/beats.rs`).

The first version let a late tick be followed by two more within one period (seed 81000137). The second skipped any tick that was already due on the beat, and a tester saw a timer that was nearly a period off lose 40% of its ticks.
Now none is skipped, and such a timer returns to the later beat.

Three other ways were weighed. Moving the other timer too lets one wrong clock fire it early. Holding the tick until the other has fired can stop an animation for a minute. Skipping to the next beat loses an hourly tick.

**Cost.** A new tag in stored timers. Until `upgrade finish` there is none, so ticks keep their beat as in 0.2.0, and can pass a timer. An object that always has a timer in the way stays off its beat.

**Tests.** `a_timer_that_is_off_its_beat_loses_no_tick` and `ticks_that_a_stop_has_left_behind_a_timer_regain_their_beat` in `crates/sim/tests/stories/stops.rs`.
