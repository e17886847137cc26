# Bug 06: a half-restored world was backed up, over the whole backup

**How it showed.** After `restore` was killed, `backup` succeeded, and replaced a file of 100,000 objects with one of 5,000.

**Cause.** The only guard looked for a dormant object, and plain objects are never dormant.

**Fix.** A restore first logs a mark in every shard, and clears it last. A marked shard refuses a backup, and `status` shows it.
Both halves of a split keep
the mark, and each request names the slots that it is meant for, so a split cannot leave a shard out.

**Tests.** `no_shard_can_be_backed_up_until_the_restore_has_finished` in `crates/sim/tests/stories/whole_restores.rs`, and
`a_restore_that_was_killed_is_never_backed_up_over_its_file` in `crates/cli/tests/http/restores.rs`.

**Cost.** Snapshots have format 4, and the log has one more kind of effect.

An independent review killed restores, and each such cluster refused a backup.
