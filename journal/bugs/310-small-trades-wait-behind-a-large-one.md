# Bug 310: small trades wait behind a large one that needs a failed server

**Fixed.** It was a cost of the fix of [bug 66](66-one-buyer-collapses.md).

**How it shows.** A large trade waits for an object's items, and newer trades must leave enough for it. That begins only once all trades from before it have their verdicts.
But a trade that came in between may hold items for a server that has failed. The large trade then waits for that server, and small ones that could be served wait with it, until its timeout.
Since [bug 391](391-newer-trades-pass-a-crowd.md) that goes for each of the 32 oldest that wait. One whose own server has failed keeps its place for 250 ms.

**Fix.** A waiter keeps no one back while the object's oldest undecided trade is older than half of that waiter's wait, or than 500 ms. A fixed limit would starve the large trade wherever verdicts take longer.
This one grows with its wait, so the large trade is served after about three verdicts' time, where it took two. It replaces the two counters by which a waiter knew the trades from before it.

An object cannot tell at once that a verdict will never come. So a small trade may still wait for as long as the large one had waited, and for 500 ms at most. Where healthy verdicts take over 500 ms, large trades have no protection.

**Test.** `a_small_trade_does_not_wait_behind_a_large_one_that_needs_a_lost_shard`, in `stories/needs.rs`.
