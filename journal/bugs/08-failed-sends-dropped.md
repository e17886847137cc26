# Bug 08: saved sends that failed were dropped past 1,000

**How it showed.** 1,200 payouts reached a treasury that had run dry. Only 1,000 could be retried, and the log lacked the others' arguments.

**Cause.** An object's list of failures made room by dropping its oldest entry. So did the creator's quota.

**Fix.** No send, and no timer with arguments, is dropped. The bound moved to where work is taken on. Once a creator's failures in a shard
take 32 MiB, its sends to that shard go on their senders' lists, and its scripts there get `overloaded` from `world.send` and from
`world.after` with arguments. Each other creator has 2 MiB of its own on those lists, so a stranger can stop only its own sends.

Two other designs were dropped. Leaving a send in its outbox would hold up all of its creator's letters to that shard until someone cleared a
list. Refusing every timer would stop all of a creator's doors after one bad deploy, so a failed watch, repeating timer or timer with no
arguments is only logged once the lists are half full. Those hold nothing that their object lacks.

An independent review found that `failed --retry` stopped at 10,000 and said nothing of the rest. It now goes on to the last entry that it
began with, and waits while its own retries fill the queue. The review also found [bug 111](111-refused-send-of-destroyed-sender.md). 25,000 failed sends came through a restore.

**Tests.** `crates/cli/tests/bugs/failed-sends.test.luau`. In `crates/sim/tests/stories/redelivery.rs`: `a_list_keeps_every_send_and_shows_the_latest`,
`a_strangers_failed_sends_stop_at_their_own_bound_and_the_rest_stay_with_their_sender` and `full_lists_drop_nothing_and_refuse_new_sends_until_room_is_made`.
They replace two tests that asserted the dropping.

**Cost.** A creator who never looks at about 80,000 failures in one shard can send nothing there until some are cleared. The operator, who
had no bound for a shard, has 256 MiB. An answer shows the latest 1,000 and counts the rest, and one request retries or clears 10,000.
