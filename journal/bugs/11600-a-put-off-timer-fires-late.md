# Bug 11600: a timer that was put off fired after a later one

**Fixed.** A tester showed it on real processes of 0.4.0. Of 100 doors, about half ran a timer of 3,010 ms before one of 3,000 ms.

**Cause.** A timer that is put off keeps its old alarm, which moves only when it rings. Alarms are taken from the wheel 32 at a time, so the later timer was already in the batch when the early alarm went back.

**Fix.** If an alarm moves to a time within the batch, the rest of the batch goes back into the wheel.

**Cost.** Up to 31 alarms are set again, only in that case.

**Test.** `a_timer_that_was_put_off_keeps_its_place_when_its_shard_fires_late` in `stories/timers.rs`.
