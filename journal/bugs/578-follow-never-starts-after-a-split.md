# Bug 578: after a split, new follows in the old shard never started

Found by an independent tester. [Bug 562's fix](562-large-follow-never-catches-up.md) brought it, and no release had it.

**How it showed.** A split moved a client's follows while their first views were on their way. In 5 of 42 clients, later follows in the old shard got no view, no `Missed` and no error.

**Cause.** The moved follows still counted against the old shard's room for first views. A restart would have cleared that, but a lane with nothing to wait for drops its restart.

**Fix.** `take_moved` frees their room, as `remove` does. The tester's clients with that change had no stuck follow in 42.

**Test.** `follows_that_a_split_has_moved_leave_their_shard_room_for_new_ones` in `crates/client/tests/session/reads.rs`. It fails without the fix.

**Cost.** None.

**Independent review.** On real processes, the first case left none of 42 clients with a stuck follow. A gateway with busy streams of large objects gave a new stream all of its 200 views, after joins and after failovers.
