# Bug 1421: a call that a full shard has refused is not made again after a failover

**Found by** a review of [bug 1416](1416-refused-calls-of-a-crowd.md).

**How it showed.** A handler has had an effect, and waits to repeat a write or call. Its own shard changes owner, or a later letter that was already on its way lands. The handler ends half-way, and is listed.

**Cause.** The line of refused letters is not logged, so a new owner cannot tell whether a later letter has landed. Making the call anyway could overwrite newer data.

**Why it is open.** A fix must log each refused call's target and place, and its loss of that place. For letters on their way, the receiver would have to refuse all that follow a refusal. Neither was built.

**Tests.** `a_refused_call_is_made_again_after_a_failover` in `stories/room.rs`, which is marked.
