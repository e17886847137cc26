# Bug 701: after a wait in the line, a call got another call's timeout

**Fixed.** No release had it.

**How it showed.** In seed 20105 at 05c195c5, a call with the default of 2 s timed out after 430 ms, with no fault.

**Cause.** A turn that waits in its object's line remembered the time left to its call, by that call's ticket. Tickets count the calls of one run, and the next run may make others.
Here the branches of a `world.all` ran in another order, so the call got the ticket of a trade with a timeout of 425 ms.

**Fix.** Only the time spent is remembered, and is taken from the timeout of whichever call has that ticket. Keeping it for an equal timeout alone would let a script that computes its timeouts wait for good.

**Test.** `a_waiter_whose_next_run_makes_another_call_gets_that_calls_time`, in `stories/holders.rs`.
