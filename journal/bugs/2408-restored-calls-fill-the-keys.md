# Bug 2408: restored calls used up their creator's room for keys

**Found by** a tester of the tools.

**How it showed.** 2,000 sends with large replies were under way at a backup. In the restored world, that creator's keyed calls got `overloaded`.

**Cause.** A backup gives each open call a key. Those kept their results for a day, in the quota of the creator's own keys.

**The fix.** They count for a holder of their own.

**Tests.** `the_keys_that_a_backup_gives_to_open_calls_take_no_room_from_their_creators` in `stories/paid.rs`.

**Cost.** None. They still count in the shard's budget for that day.
