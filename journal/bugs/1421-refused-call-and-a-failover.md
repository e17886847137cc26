# Bug 1421: a call that a full shard had refused was not made again after a failover

**Found by** a review of [bug 1416](1416-refused-calls-of-a-crowd.md).

**How it showed.** A handler had had an effect, and waited to repeat a write or call. Its own shard changed owner, or was restored. The handler ended half-way, and was listed.

**Cause.** The line of refused letters was not logged, so a new owner could not tell whether a later letter had landed. Making the call anyway could have overwritten newer data.

**The fix.** Each refused call's target and place, and its loss of that place, are logged with its handler (`Detail::Refused`). An older story expected the half-way end after a failover, and now expects the handler to finish.
Keeping the refused letter in the outbox would have needed no new record, but a line of such letters could have taken the room that their repeats need.

**Tests.** `refused_calls_are_made_again_in_order_whenever_their_shard_changes_owner` and the next in `stories/room.rs`.

**Cost.** One more record for each refusal. It works once an upgrade from 0.2.0 is finished. [Bug 2400](2400-refused-call-is-passed.md) is what is left.
