# Bug 1321: a change of owner took a tick past a timer that was due before it

**Fixed.** A tester of the core found it.

**How it showed.** After a stop of 1 s, `every(8000)` ran before `after(7950)`, at 20 of 20 objects.

**Cause.** A new owner makes up a little more time for repeating timers than for the others, to keep their beat.

**Fix.** An object's ticks stay as they are if any of them, however late, would pass another of its timers (`triggers/beats.rs`). Moving the others too would let one wrong wall clock fire them early.

**Test.** `a_stop_takes_no_tick_past_a_timer_that_is_due_just_before_it`, in `stories/stops.rs`.

**Cost.** Such an object's beat slips by under a second, or on one machine by the stop, [until that timer has fired](2701-a-beat-slips-for-good.md). Its repeating timers are logged once more at the takeover.
