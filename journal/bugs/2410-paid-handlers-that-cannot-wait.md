# Bug 2410: some paid handlers cannot wait for room

**Found by** a tester of the fix of [bug 2404](2404-quotas-and-lines-end-a-paid-handler.md).

**How it shows.** A paid handler calls one that draws a random number, and is then refused for lack of room. The caller ends half-way, and is listed.

**Cause.** Such a call is not made again, since a second draw could be a better one.

**The fix.** The callee's shard keeps the call, as in [bug 2400](2400-refused-call-is-passed.md), and gives each of its runs the same random numbers. A new owner draws anew, but no one has seen the first draw. [The list of refusals](../refusals.md) has the other cases in which a handler gives up.

**Tests.** `a_paid_handler_waits_for_room_though_its_callee_has_drawn` and `a_callee_that_waits_for_room_keeps_its_draw` in `stories/paid.rs`.

**Cost.** That of bug 2400.
