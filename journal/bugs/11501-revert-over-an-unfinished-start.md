# Bug 11501: `revert` succeeded over an unfinished `_init` or `_upgrade`

**Fixed.** A tester of 0.4.0 found it, as `revert-leaves-half-an-upgrade` and `late-init-wipes-a-reverted-object`, each with a variant.

**How it showed.** A half-done `_upgrade` went on from its saved turn over the reverted state, and 5,000 gold became 50. The `_init` of an object that was made again ran after the revert, and wiped it. A backup that held half an `_upgrade` had half of its store converted twice.

**Cause.** The owner checked for starts only in a write that changed the `state_version`. The command never looked at the backup's handlers, and only the process that had made an object waited for its `_init`.

**Fix.** The guard of every write refuses an unfinished start. The command leaves an object that has one, in the world or in the backup, even if nothing differs. An object whose `_init` does not finish is deleted again.

**Cost.** One more pass over the backup.

**Tests.** Three in `crates/cli/tests/http/reverts.rs`, from `an_object_with_half_an_upgrade_is_left` on.
