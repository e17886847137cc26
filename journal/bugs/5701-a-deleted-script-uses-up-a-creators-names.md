# Bug 5701: naming a deleted script of the operator's used up a creator's names

**Fixed.** A tester of the operator's tools found it, by comparing this version with 0.2.0, which does not have it. The fix of [bug 1215](1215-a-deleted-script-hides-the-operators.md) made it.

**How it showed.** One create or `set-script` with such a name got `limit`. From then on, so did every new script of that creator in that shard.

**Cause.** A new object went on to a later kind whenever the one before was deleted. A later kind passes over only its creator's marker, so it was bound to the operator's, and the waiting request logged one kind after another up to the quota.

**Fix.** `kind_name` goes on only past the creator's own marker. Creates, spawns and `set-script` all ask it.

**Left.** Nothing frees the names that an unreleased build has used up.

**Test.** `naming_a_script_that_the_operator_has_deleted_uses_up_no_names` in `crates/sim/tests/stories/script_changes.rs`.

**Cost.** None.
