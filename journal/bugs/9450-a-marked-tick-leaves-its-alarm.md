# Bug 9450: a tick under a mark left its alarm behind

**Fixed.** No release had it.

**How it showed.** In the simulator, a node panicked with "an alarm goes with its timer". If the timer still existed, the old alarm ran an extra tick instead, up to a period early and with the next tick's serial. No tick was lost.

**Cause.** When a handler that has made a tick wait ends, it sets the timer's alarm again. If the timer has been moved on meanwhile and its next tick is already queued, the timer then has both an alarm and a place in the queue.
A logged tick cancels that alarm as it moves the timer on. A [marked tick](../marked-ticks.md) took it for granted that the alarm had rung.
That was safe while a mark required that no alarm be due. Batches replaced that check with the time through which timers had rung, which says nothing of an alarm that is set later for an earlier time.

**Fix.** A marked tick cancels its alarm too. That costs one comparison, unless some alarm is as early.
Planning a start was the only other place that replaced a running owner's timer without cancelling its alarm. It now does so, although no run is known to have needed that.
Setting the rung time back was rejected, since a mark's time must never fall.

**Tests.** The two stories in `marked_ticks.rs` that begin `a_tick_that_is_queued_as_the_last_one_ends`. The simulator also has a new invariant, "an alarm has the time of its timer", which finds such an alarm before it rings.
