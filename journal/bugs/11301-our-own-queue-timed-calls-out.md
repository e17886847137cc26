# Bug 11301: a wait in our own queue counted towards a call's timeout

**Fixed.** A tester of limits found it on real processes. 0.3.0 has it too.

**How it showed.** 3,000 paid sleepers woke together, worked for 2 ms each, and wrote to an idle object. All ended with `timeout`, and no write was made. After a stop of the cluster, their reads did the same.

**Cause.** A handler whose answer had come went to the back of its creator's queue, and its call's clock ran on. That held for knocks, questions, views and votes.
A story then showed the same from the other side: a callee that waited in its own queue to go on sent its caller no word.

**Fix.** Each clock runs only while the target owes an answer (`running/clocks.rs`). A view that has grown old in the queue does not count towards `stale`, and the next one goes first.
A handler that stays in its queue from one report to the next counts as a line that moves. See [the design](../shortages-and-clocks.md).

**Tests.** `a_wait_in_the_handlers_own_queue…` and `a_callees_wait_in_its_own_queue…`, in `stories/paid_crowds.rs`.

**Cost.** Four times a second, an owner looks at the handlers that are in its queues.
