# Bug 311: an object that drains for an upgrade holds events for a failed server

**Fixed.** A slow shard answers probes, and a failed one does not. While a holder needs a shard that has left them unanswered for 250 ms, no handler is held, and those that were run on the old code.
The node begins to probe after 500 ms of silence, so an event that comes just as a shard fails can still be held for a second. The upgrade waits for that holder in any case.
The test is `an_event_is_not_held_for_an_upgrade_that_waits_for_a_lost_shard`, in `stories/needs.rs`.

The rest of this page is of 7cc21189. It is a cost of the fix of [bug 61](61-upgrade-never-comes.md).

**How it shows.** While an object drains, an event whose first turn ends in a wait is held for the new code. If a handler of the old code is waiting for a failed server, the held event waits as long,
though it needs nothing of that server. It is let go 500 ms before its deadline, and then runs on the old code.

**Why it stays.** `_upgrade` needs a moment with no unfinished handler of the old code, and only holding new ones back makes one. A failed server cannot be told from a slow one.
If draining ended whenever a handler had waited for 100 ms, a steady load of writes that take 300 ms would keep the upgrade away for ever, which was bug 61. So no small fix is left.

**Test.** `an_event_is_not_held_for_an_upgrade_that_waits_for_a_lost_shard`, in `stories/needs.rs`, marked as expected to fail. It also requires the event to be served once the old handler's calls have timed out.
