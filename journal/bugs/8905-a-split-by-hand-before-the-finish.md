# Bug 8905: a shard could be split by hand before an upgrade's finish

**How it showed.** A director took `Admin::Isolate` in format 8. A cluster that then went back to 0.3.0 would have a shard that its backups [cannot address](8900-a-narrow-shard-has-no-address.md). No release had this.

**Cause.** Only `lanternfall shard split` checked the format. A Rust client could send the order itself.

**Fix.** The director makes the same check.

**Test.** `no_shard_is_split_by_hand_while_the_last_release_may_return`, in the stories of `placement.rs`.
