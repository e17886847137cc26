# Bug 11510: an erasure misses the backups of an avatar that `revert` has overwritten

**Open.** A tester of the fixes found it. The fix of 11211, which ties an erasure to one player's lives, caused it, so 0.4.0 does not have it.

**How it shows.** Ada is deleted by mistake, and her next login makes an empty avatar. `revert --overwrite-newer` gives that one her data. She is later erased, and a restore of the first backup brings her data back, with a warning.

**Cause.** An avatar that is made anew counts as another player's, and nothing records that the revert has joined the two lives.

**To try.** Have `revert` note both lives in the archive's folder when it overwrites an avatar.

**Test.** `so_it_does_if_revert_has_given_her_data_to_a_newer_avatar` in `crates/cli/tests/http/erasures.rs`, which is marked.
