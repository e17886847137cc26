# Bug 341: a queue that timers had long filled admitted a request

**How it showed.** A change to [bug 92](92-first-use-waits-for-script-home.md)'s fix moved a story's first use by 20 ms. A read that came 1.5 s into 300 runaway timers was then admitted, and
waited 6 s, where it should have got `overloaded` at once.

**Cause.** A backlog that seems to be passing gets a second's grace, which began when the queue was first judged. Timers join unjudged, so that could be any time later.
And it seemed to be passing, since the rate of the quick ticks before it had not yet faded.

**Fix** (`owner/pressure.rs`). A queue whose oldest work has waited a second when it is first judged gets no grace. A new owner's queue is judged sooner, and keeps its grace.

**Tests.** `a_line_that_has_been_late_for_long_gets_no_grace_when_it_is_first_judged` there, and `runaway_timers_can_be_deleted_and_replaced` in `stories/ways_out.rs`, unchanged.

**Cost.** After a stall of over a second, a long queue that had never been judged refuses new requests while it catches up, as any other already did.

**Independent review.** A reading found nothing wrong. A new owner's queues go unjudged for only 400 ms, and a request's wait counts from when the owner takes it in. So only work that has really stood for a second loses the grace.
A stall just after a takeover was not run.
