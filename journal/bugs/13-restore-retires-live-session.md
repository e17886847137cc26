# Bug 13: after a restore, one lost frame ended a creator's letters for good

**How it showed.** A backup held a send from an object that was gone. After the restore one report was lost, and from then on each of that
creator's calls between the two shards raised `expired`.

**Cause.** A shard knows its live sessions of letters by its kinds of object. The creator had no object there, so the shard retired the session.

**Fix.** A restored letter records a kind for its sender's creator.

**Test.** `letters_go_on_after_a_restore_whose_only_sender_is_gone_and_whose_report_is_lost` in `crates/sim/tests/stories/whole_restores.rs`.

**Cost.** None.

**Independent review.** It used another creator, lost half of all letters and receipts for 40 s, and added a failover, a split or a second backup and restore. On 24 seeds the send arrived once, and later calls worked.
