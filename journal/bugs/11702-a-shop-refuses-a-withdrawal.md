# Bug 11702: a shop had a withdrawal refused, and took the offer

**Fixed.** A tester saw it on real processes. Ten withdrawals got `overloaded`.

**Cause.** A withdrawal waited in the shop's creator's queue. It also waited in its avatar's lane, behind events that the shop could keep waiting.

**Fix.** A withdrawal goes to the head of the queue, and takes along only the earlier requests of its client or its avatar to that object. In a lane it waits only for an offer. [The design](../removals.md) has the other options.

**Test.** `a_withdrawal_waits_behind_no_work_of_its_shop`, `a_withdrawal_passes_its_avatars_events_that_its_shop_keeps_waiting` and `a_withdrawal_that_passes_its_shops_queue_does_not_pass_its_offer`, in `stories/standing_offers.rs`.

**Cost.** Each withdrawal looks through the queue once. It now passes its avatar's events that wait for a handler.
