# Bug 5402: the last call of a handler that destroyed its object did not wait

**Fixed.** Found by a tester who checked paid orders of many shapes against the promises.

| It showed | Cause | Fix |
|---|---|---|
| A lot's timer destroyed it and filed its result in a full shard. The write or call was dropped, and no list had it. | The list of effects that make a letter patient lacked `world.destroy`. | It has that now (`running/queued_calls.rs`) |
| The same, with a short timeout | Only a handler with an object could wait for room | One that has let go of its object may too |
| A paid caller timed out while such a callee waited its turn | Word of a wait needed the callee's object, to know its creator | The handler says whose it is |

An outage lost such a letter too, since one that has timed out is not sent again. It now stays in the outbox until it lands (`running/waits.rs`).

**Failed try.** Counting every other action too, and open trades. A tester showed that a cancel which finds no timer, or a trade that fails, is no effect. Such a handler's call was kept, but got no more time, so a clean refusal became a timeout.

**A second loss.** A timer destroyed its object, waited once, and ended with a call to a shard that had no quorum for 6 s. The call was neither delivered nor listed.
It had timed out while it waited for the answer to a question, before there was a letter to keep. A handler whose object is closing now asks nothing, since holding that object delays no one.

A handler that ends half-way for any other reason, with its object gone, is now [listed under that id](6100-records-end-with-their-object.md).

**Tests.** In `stories/room.rs`: `the_last_call_of_a_handler_that_destroys…`, `the_last_letter_of…`, `an_event_whose_other_actions_change_nothing…` and `a_paid_call_outlasts_a_moving_line…`.

**Cost.** None.
