# Bug 325: a trade that had given up kept others from scarce items

**Partly fixed.** It is a cost of the fix of [bug 66](bug-66-one-buyer-collapses.md). No answer is wrong.

**How it showed.** In seed 11312739 of 4ecad20, an event that needed no failed node took 338 ms. Its trade was told to wait by an object whose own trades all stood still for 250 ms.

**Cause.** Newer trades must leave enough for the oldest that waits for an object's items. That one was forgotten only once it had not asked for 250 ms, even if it had ended.

**Fix.** An object's own trade gives up its place when it is withdrawn (`owner/scarcity.rs`).

**What is left.** Another object's trade still keeps its place for 250 ms after it has given up, or its shard has failed. It holds nothing there, so nothing is sent when it ends. A message for that was not tried, and could not cover the failure.

**Test.** `a_trade_that_has_given_up_keeps_no_one_back`, in `crates/sim/tests/stories/scarcity.rs`. Without the fix its payment takes 260 ms. The other object's case is marked as expected to fail.
The seed takes another course in later commits, so it could not be run again with the fix.

**Cost.** None.

**Independent review.** By reading, a trade whose vote has lapsed is withdrawn too, and takes its place again when it next has to wait. No fault was found.
