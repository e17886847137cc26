# Bug 542: a failover timed out a branch that was held back by a wait for room

Found by an independent tester, as a gap in the fix of [bug 357](357-handlers-outgrow-the-reserve.md). One branch of `world.all` waited for room. Another had a trade, or a call that was answered in time.
The owner was killed after that one's deadline, and the handler ended half-way with `timeout`. That ended 4 of 10 shapes.

**Cause.** A branch that is held back takes no turn, so its answer is not saved. Nor is the withdrawal of its trade or read. The new owner put each wait back with its old deadline, which had passed.

**Fix.** A new owner gives at least the default 2 s to each open call, write, trade and read of a handler that has had an effect and has several waits (`restore_waits` in `owner/waits.rs`).
A call's letter is still in the outbox, so it is sent again and gets the answer that its callee has kept. The log does not say which handlers waited for room, so the rule covers all that could have.
Saving the held-back answers was not built: it would take memory in a shard that has none, and would not help a trade.

**Test.** `a_failover_does_not_time_out_the_call_or_trade_of_a_branch_that_was_held_back` in `stories/room.rs`. Both of its cases failed before the fix.

**Cost.** After a failover or a restore, such a branch may get its `timeout` up to 2 s late. No format changed.
If the other side cannot be reached within those 2 s, the branch still gets `timeout`, whatever longer time its script had allowed.
That breaks no promise: the script's own time has passed by then, the other side is out of reach, and the handler goes on with an error that it can catch.

**Independent review.** On real processes all 10 shapes of the first case ended whole after the owner was killed, in one run.
