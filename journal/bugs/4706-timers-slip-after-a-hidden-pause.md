# Bug 4706: a timer can be early, or off its beat, after a hidden pause

**Fixed.** The simulator showed two things, each in one of about 10,000 seeds. Only the first was a fault of the product.

## An early timer

In seed 105000413 at 05d7647b, an owner's machine stood still with its clock for 782 ms. A timer of 454 ms that was set just after fired after 432 ms. It can be early by the whole pause.

**Cause.** An owner logs a jump of its wall clock, so that the next owner does not make that time up for later timers. It looked for one only at the end of a step.
Here the first step after the pause set the timer and split the shard, so the reign had ended by then.
Two more paths had the mistake. A takeover that the pause interrupted was not told of it. And one that began within half a second went by its members' clocks as it had heard them before the pause.

**Fix.** A node looks for a jump before a step does anything, and tells its takeovers too. For half a second it allows that every reading of a member's clock is behind by the jump (`node/wall_clocks.rs`).

**Cost.** If a reign begins in that half second and the whole cluster stops before it is over, timers can be late by the pause.

**What is left.** A jump of over 10 s counts as an error of the wall clock. So if the owner and two followers all stand still for that long, and the reign ends within half a second, a timer that was set meanwhile is early.
The promises assume that no such pause is hidden, and do allow one wall clock to jump.

## A late beat

In seed 103001635, the only machine stood still for 725 and 513 ms, and a repeating timer then ticked 1.1 s late. An owner whose clock stands still loses that time for good, since it cannot tell that from a step of its wall clock, and to make it up could end timers early.
The simulator's `phase` has always allowed for that. But the second pause fell within a slow takeover, where the shard's clock already runs, and `phase` counted only owners that served. It now counts both.

**Tests.** `a_timer_that_is_set_between_a_freeze_and_a_split_does_not_make_the_freeze_up` in `stories/stops.rs`, whose timer was 2.5 s early, and `a_freeze_within_a_takeover_makes_no_timer_early_and_a_tick_late_only_by_its_length`, which marks the late tick as part of [bug 34](34-hidden-pause.md).
