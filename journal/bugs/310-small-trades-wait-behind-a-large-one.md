# Bug 310: small trades wait behind a large one that needs a failed server

**Open.** It is a cost of the fix of [bug 66](66-one-buyer-collapses.md).

**How it shows.** A large trade waits for an object's items, and newer trades must leave enough for it. That begins only once all trades from before it have their verdicts.
But a trade that came in between may hold items for a server that has failed. The large trade then waits for that server, and small ones that could be served wait with it, until its timeout.
Since [bug 391](391-newer-trades-pass-a-crowd.md) that goes for each of the 32 oldest that wait. One whose own server has failed keeps its place for 250 ms.

**Why it stays.** To let a large trade in, an object must at some time keep small ones out until all its holds are decided. It cannot tell beforehand whether one of those is about to be left undecided.
A shorter limit would only shorten the wait, and would starve the large trade again wherever verdicts take longer than that. Starving with no fault at all was the worse bug.

**Test.** `a_small_trade_does_not_wait_behind_a_large_one_that_needs_a_lost_shard`, in `stories/needs.rs`, marked as expected to fail. It also requires the wait to end by the large trade's deadline.
