# Bug 6302: a feed's numbers repeated after two restores

**Fixed.** A world was restored while a wall clock was an hour fast, and later restored again with right clocks. New sales then took the numbers of lost ones, and a reader skipped them with no error.

**Cause.** Versions, stays and failures leap with the revision, which makes a blind leap if the clock is behind the backup. Feeds had a rule of their own, the restore's wall clock, and did not leap at all if that was behind their last number.

**Fix.** Feeds count on from the revision to which the restore leapt. Each entry takes an effect, so a feed's number never passes its shard's revision, and one rule covers all numbers.

**Weighed.** `Effect::SkipTo` could have set the feeds' start by itself, with no new effect. But a world that 0.3.0 had restored would then leap a second time when its log was replayed, and its readers would be told of a restore. So `Effect::LeapFeeds` is new, and waits for format 9.

**Test.** `a_feed_repeats_no_number_after_a_restore_whose_clocks_are_behind_the_last`, in `stories/emit_keys.rs`.
