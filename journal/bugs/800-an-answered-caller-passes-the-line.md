# Bug 800: a caller whose question was answered passed its client's earlier events

**Fixed.** The history check found it on 6b466905, on a saturated host: `early-answers-once` broke in 1 of 162,124, with seed 20802 in `near`.
That record was not kept, and two more runs held. So the cause below is the one that the simulator shows under the same load.

**Cause.** A new owner that has yet to load a callee's script says that it is no leaf, so its caller takes the gate, and later events wait in the line.
When the holder ends, the line wakes them one at a time. But the answer to a question wakes its asker at once. If it came in the same step
as the holder's receipt, the asker ran before the waiters. They had asked nothing, so they did not bar their client's later events.

The line and that wake-up were the same on 55f7dd3a. The rebuilds of `running/` and of admission were suspected, and had no part in it.

**Fix.** A client's first turn that would keep a letter or the gate stands behind any earlier waiter that has been woken or is due to be tested.
Such a waiter needs no other server to move, and the asker pays one more run.

| Not chosen, and not built | Why |
|---|---|
| Let the line wake an answered asker | It could be woken just before the holder ends, and still run first |
| Have every waiter bar its client | Events that may pass a holder would wait for it, and for a failed server that it needs |

**Tests.** `order::a_caller_whose_question_is_answered_as_the_holder_ends_stays_behind_its_clients_waiters` gave the order 1, 5, 2, 3, 4 before the fix.

A sweep, which was not kept, sent the check's four kinds of event to eight relays amid kills and pauses, 4,000 for each seed. Steps were at least 0, 2 or 10 ms apart.
12 of 210 seeds lost the order, all at 10 ms and all in this way. With the fix none of 334 did, and those include the 210.

**What is left.** By the code, a caller that waits for the gate behind an overdue letter, and has asked nothing itself, can still be passed.
[The promise](../../docs/promises.md#a-clients-order) allows that, but `early-answers-once` would object. No seed showed it.
