# Bug 110: a backup could hold a later change and lack an earlier one

**How it showed.** The manual admitted it, and the fault harness did not restore such backups. A coin that was burned in one shard, and only
then minted in another, was in the backup twice.

**Cause.** A freeze held up only trades and letters, and each shard was copied as it thawed. One that had thawed acknowledged changes that its
capture lacked, while another still took changes into its own.

**Fix.** A shard copies its ledger as it freezes. It works on, and its log goes on saving, but it treats later entries as unsaved until it
thaws. Answers, messages and replicas all wait for that, so no one learns of such a change before every shard has made its copy. Nothing
needs to be put off any more, so the queue of deferred messages is gone.

Holding the entries back from the log was tried on paper first. A snapshot takes the ledger to be what has been proposed, so that was unsafe.

**Tests.** `a_backup_that_holds_a_change_holds_all_that_was_acknowledged_before_it` and `no_one_sees_a_change_that_a_frozen_shards_capture_will_lack`
in `crates/sim/tests/stories/backup.rs`.

**Cost.** Plain writes and events now wait for a freeze too. That is one round of requests, less the time that their commit takes anyway.

An independent review took 131 backups under two ordered writers and paused nodes. None was crossed, and none failed.
