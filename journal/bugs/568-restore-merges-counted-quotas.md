# Bug 568: a restore into fewer shards ended handlers at the quotas that bug 510 had left

Found by an independent tester.

**How it showed.** A creator's 40 regions had 1,200 watches and 3.6 MB of failed sends each, and 16 shards were restored into 4. Of 34 handlers that had paid a coin and then called `world.watch`, 30 ended with `limit`.
Of 36 that called `world.send`, 22 waited for room. A spawn would have met the quota of script names.

**Cause.** [Bug 510's fix](510-restore-merges-quotas.md) gave an allowance to two quotas of five.

**Fix.** For work under way, the quotas of watched objects and script names lie above what that creator had when the reign began or the restore ended. The quota of failed sends takes the allowance that objects have.

**Tests.** The three `..._after_a_restore_has_merged_...` in `crates/sim/tests/stories/room.rs`. Each fails without the fix. On real processes, all 80 handlers of the first case then finished.

**Cost.** The two counts are not saved, so each takeover lets a creator's work under way add one more quota of them. The quota of 64 MiB still bounds its watches. New work is refused as before. No format changed.

**Independent review.** On real processes the first case, 16 shards restored into 4, left none of 78 handlers half done. The quota of script names was not tried.
