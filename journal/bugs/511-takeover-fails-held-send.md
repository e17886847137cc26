# Bug 511: a takeover failed a send that waited for new code

Found by an independent tester.

**How it showed.** A deploy added the handler `credit` while a handler of the old code slept, so five sends of `credit` waited for the upgrade. The shard changed owner. The first send
failed with `not_found`, and the others applied.

**Cause.** The first is logged as a handler on the old code, and that the upgrade is put off is known only in memory. A new owner started it again without planning the upgrade, so nothing held it.

**Fix.** A handler that starts again on code which lacks it first meets the object's newer script, as a new event would (`unshelve` in `owner/upgrades.rs`). Timers and watches start again in the same place.

**Test.** `sends_that_wait_for_new_code_keep_their_order_under_a_new_owner` in `crates/sim/tests/stories/script_changes.rs`, through a failover and a restore.

**Cost.** None was found.

**Independent review.** The first case was run again on real processes, and passed. After a drain and after a restore, the five sends applied in order, and none failed. No new case was tried.
