# Bug 1215: a creator's deleted script hides the operator's of that name

**Open.**

A tester of a studio's work found it. A creator deploys `door` and deletes it. A new object of that creator then gets "there is no script door", though the operator has one. Nothing is lost, and deploying the name again mends it.

**Cause.** A delete deploys a marker, and a shard ranks any script of the creator's above the operator's.

**Why it is open.** A shard binds one code to each creator and name. Passing over the marker would also run the operator's code on the state of the existing objects, which must answer `not_found`.
Telling old objects from new needs a second kind in the ledger and in backups.

The marked test is `a_new_object_gets_the_operators_script_once_its_creators_is_deleted`, in `crates/sim/tests/stories/script_changes.rs`.
