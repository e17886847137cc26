# Bug 111: a refused send was kept nowhere if its sender had been destroyed

**How it showed.** An independent review had a handler send to an id that does not exist, and then call `world.destroy()`. The send was on no list.
One that had been refused just before the destruction was lost too.

**Cause.** A send that no handler took goes on its sender's list, and a list ended with its object.

**Fix** (`ledger/undelivered.rs`, `owner/failed.rs`). Refused sends stay in their list when its object goes, and are added to it afterwards too. Each already
names its creator, who is now the one that is charged for it and may see it. The list is still under the same id, so snapshots, splits, moves and backups
carry it with no new record.

- A new creator of the id sees only its own entries. While it has the id the older ones cannot be retried, or they would seem to come from its object.
- They count towards their creator's 32 MiB of failures. A destroyed object is in no listing, so the refusal at that bound names an id that has such sends.
- A deletion has a new effect in the log. Giving the old one the new meaning would have let members differ, by whether their snapshots came before or after it.

Leaving the send in its outbox would have resent it for ever. Keeping the sender's record until its sends settle would have kept its id from being used again.

**Tests.** In `crates/sim/tests/stories/redelivery.rs`: `a_refused_send_whose_sender_is_gone_can_be_retried`, which goes through a failover, splits and a restore,
`the_sends_of_a_destroyed_object_are_its_creators_whoever_has_its_id` and `the_sends_of_destroyed_objects_are_bounded_and_the_refusal_names_one`.

**Cost.** One new effect in logs. Deleting an object no longer frees the room of its refused sends. So a creator whose short-lived objects send to ids
that are gone must clear those lists, one id at a time, or it reaches its bound after about 80,000 in a shard.

**Independent review.** On real processes, such lists came through a backup and a restore, were hidden from another creator, and were retried once each. But they could hardly be found, and the command
failed on emptying one: see [bug 334](334-destroyed-senders-lists-cannot-be-emptied.md).
