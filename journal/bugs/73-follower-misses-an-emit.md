# Bug 73: a follower missed an emit, and was not told

A client that began to follow while a turn was being saved was shown the versions before and after that turn, but not its emit.

**Cause.** An emit is dropped if its object has no follower when the turn ends, but a first view shows the saved state, which is older.

**Fix.** A follower gets no view until the object is saved up to the moment that it joined (`owner/readers.rs`).

A record of real processes once showed this for an old follower, just after a failover. A new owner knows no followers, and each joins again.
So that follower was new to it, and a turn that ended just before it joined dropped its emit in the same way. Without the fix,
`an_old_follower_that_sees_a_turn_happen_after_a_failover_gets_its_emit` is shown version 21 and then later ones, and never hears emit 22.

An independent check of the fix found a second cause, in 3 of 722 follows. A client shares one follow among its streams, and gave a new stream the last view
also while that follow was interrupted. Only the older streams had been told. A newcomer now gets `Missed` too, until the next view (`client`: `following.rs`).

**Tests.** `crates/sim/tests/stories/followers.rs`, and one in `following.rs`.

**Cost.** A first view of an object that is changing comes up to one commit later.

**Independent review.** The first input has a control, in which a client joins an old follower while the turn is being saved. It demands `n = 0`, `n = 1` and the emit, and now gets the last two.
The control is wrong. It is there to show that the emit arrives, and it does. Its `n = 0` asks for a version that nothing promises: 62b93f0's docs say that "a fresh view comes first" and that
"versions may be skipped", and the interface says nothing of follows. A view that holds a turn which ended before the follow began is fresh.
`an_emit_that_is_being_saved_reaches_both_an_old_follower_and_one_that_joins` replaces it, with the same steps and timing. It pins exactly what the newcomer gets, and also the old follower's two views and emit.
