# Bug 325: a trade that had given up kept others from scarce items

Found by a sweep of seeds. It was a cost of the fix of [bug 66](66-one-buyer-collapses.md). No answer was wrong.

**How it showed.** In seed 11312739 of 4ecad20, an event that needed no failed node took 338 ms. Its trade was told to wait by an object whose own trades all stood still for 250 ms.

**Cause.** Newer trades must leave enough for the oldest that waits for an object's items. That one was forgotten only once it had not asked for 250 ms, even if it had ended.

**Fix.** A trade that ends gives up its places at both objects (`leave_both_sides` in `owner/trades.rs`). The other side learns of it by `Abort`, which is now also sent for a trade that holds nothing but has been told to wait.
A first fix covered only the object's own trades, and seed 11513789 showed the rest.

A trade whose server has failed can send nothing, and keeps its place for 250 ms. That is part of [bug 310](310-small-trades-wait-behind-a-large-one.md).

**Test.** `a_trade_that_has_given_up_keeps_no_one_back`, in `crates/sim/tests/stories/scarcity.rs`. Without the fix its payment takes 260 ms.
Seed 11513789 passes when the fix is put on the build that it failed on. The first seed takes another course in later commits, and was not run again.

**Cost.** One more message for a trade that ends while it is kept back.

**Independent review.** Of the first fix: by reading, a trade whose vote has lapsed is withdrawn too, and takes its place again when it next has to wait. No fault was found.

The final fix was run on real processes in [bug 391's crowds](391-newer-trades-pass-a-crowd.md), where 1,078 trades ended as `insufficient` beside 100 that needed the same items. None ran out of time, and the p99 was 1.08 s, as in dbaeb58. 62b93f0's was 0.32 s.
