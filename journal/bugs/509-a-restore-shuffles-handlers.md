# Bug 509: a restore shuffled the handlers that waited for a lock

Found by an independent tester. 62b93f0 does the same.

**How it showed.** Twelve sends waited for one lock when a backup was taken. The restored world applied them as `6 7 8 1 10 11 12 5 9 2 3 4`. Sleepers that were due together were shuffled too.

**Cause.** A new owner orders handlers by their ids. A backup had no ids, and a restore gave out new ones as the handlers came.

**Fix.** A handler's frame in a backup ends with its rank by age in its shard. A restore makes the id from that, and starts an object's handlers oldest first (`world`'s `owner/restore.rs`).
So the order also holds through a failover during or after the restore, and through another backup. Saving the id itself would not do, since several shards' handlers can come to one.

Backups of releases have no ranks, so their handlers' order is not known.

**Test.** `restored_handlers_take_a_lock_and_wake_in_their_order_also_after_a_failover_or_a_second_restore` in `crates/sim/tests/stories/restore.rs`. It failed before the fix.

**Cost.** A few bytes for each handler in a backup, and in the ids that a restored shard logs. Each page of handlers sorts its shard's ids.

**Independent review.** On real processes, 40 locks with 100 waiters each were restored from 24 shards into 4, and given 50 more each. They then went through a node's restart, a second backup and restore, and a kill.
All 40 lines kept their order in both restored worlds.
