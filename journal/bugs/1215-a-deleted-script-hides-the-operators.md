# Bug 1215: a creator's deleted script hid the operator's of that name

**Fixed,** from `upgrade finish` on.

A tester of a studio's work found it. A creator deployed `door` and deleted it. A new object of that creator then got "there is no script door", though the operator had one.

**Cause.** A delete deploys a marker, and a shard binds one code to each creator and name. The marker must stay for the existing objects, whose state the operator's code does not know.

**Fix.** An object that is made, spawned or given the script afterwards gets a second kind, named `door+`, which passes over the marker. Backups keep that name, and users see `door`.
A new deploy of the creator's takes over both kinds. A spawn that was made before its shard knew the script moves to the second kind [when it starts](6200-a-spawn-stays-on-a-deleted-script.md).

**Cost.** Each such kind counts against the creator's names of scripts, and 0.2.0's restore sets its objects aside.

The tests are `a_new_object_gets_the_operators_script_once_its_creators_is_deleted` and the next, in `crates/sim/tests/stories/script_changes.rs`.
