# Bug 11706: a packing applied after its deadline

**Fixed.** A tester saw it on real processes. A thing was packed after a fresh read had shown that it was not.

**Cause.** The wait for handlers halved the deadline and then cleared it. A keyed trade got its whole time again, and a late vote was taken until the next look for overdue trades.

**Fix.** A request keeps its deadline, and the end of its wait is worked out from that. A transfer, a placing and a packing check the deadline when their vote comes. [The design](../removals.md) has the other options.

**Test.** `a_packing_that_has_waited_for_a_handler_keeps_its_deadline`, in `stories/packings.rs`.

**Cost.** None.
