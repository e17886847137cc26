# Bug 311: an object that drains for an upgrade holds events for a failed server

**A rule.** `_upgrade` [stands in line](../removals-and-starts.md), and outwaits sleepers.

The rest of this page is of 7cc21189. It is a cost of the fix of [bug 61](61-upgrade-never-comes.md).

**How it shows.** While an object drains, an event whose first turn ends in a wait is held for the new code. If a handler of the old code is waiting for a failed server, the held event waits as long,
though it needs nothing of that server. It is let go 500 ms before its deadline, and then runs on the old code.

**Why it stays.** `_upgrade` needs a moment with no unfinished handler of the old code, and only holding new ones back makes one. A failed server cannot be told from a slow one.
If draining ended whenever a handler had waited for 100 ms, a steady load of writes that take 300 ms would keep the upgrade away for ever, which was bug 61. So no small fix is left.

**Test.** `an_event_is_not_held_for_an_upgrade_that_waits_for_a_lost_shard`, in `stories/needs.rs`, marked as expected to fail. It also requires the event to be served once the old handler's calls have timed out.
