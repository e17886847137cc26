# Bug 2103: a suspended handler's sale was posted from both worlds

**Partly fixed.** It was a lead of a tester of backups. A handler that was paid before a backup, and kept its emit afterwards, did so in the restored world too, under another key.

**Cause.** The key came from the shard's revision and the time of the emit, and nothing named a handler in both worlds.

**Fix.** A handler gets a serial with its first logged turn. The key of each later emit is a hash of that, the call's ticket, and the emit's name and data. So an emit that says something else in the restored world is not taken for a repeat.

**Cost.** About 12 bytes in each logged turn, and 20 more in such an entry of a feed.

**Left.** A handler that begins after the backup, from a timer or a send that the backup holds, is a run of its own in each world, with its own keys. So is one whose last turn was logged in 0.2.0's format. The marked test is `what_a_timer_of_the_backup_emits_has_one_key_in_both_worlds`.

A tester of backups also showed that an emit with `world.now()` or a new unique item in its data gets another key. Without the data in the key, a restored auction with another winner would be taken for a repeat, and never delivered.

**Weighed for timers.** A key from the object, the handler, its arguments and the state would be the same at each tick of a timer that changes nothing, and those emits would be lost. A backup's number cannot serve, since any earlier backup may be restored. What is left to try is a serial stored in every timer, letter and delivery.

**Test.** `what_a_suspended_handler_goes_on_to_emit_has_one_key_in_both_worlds_if_it_is_the_same`, in `crates/sim/tests/stories/continued.rs`.
