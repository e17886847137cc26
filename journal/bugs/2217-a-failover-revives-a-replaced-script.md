# Bug 2217: after a failover, a sleeper from before an upgrade revives its replaced script

**Open.** A tester of the fix of [1220](1220-set-script-closes-an-object-with-a-sleeper.md) found it. Version 0.2.0 has it too, and before that fix the object gave `conflict`.

A paid handler has slept since before `upgrade finish`. Its object gets another script, which then raises its `state_version`. After a failover or a restore, events run on the first script.

**Cause.** A `successor` is stored only beside a standing, and that handler's record has none.

**A fix** would have `note_successors` log the standing too.

The marked test is `a_sleeper_from_before_the_worlds_upgrade_does_not_revive_its_script`, in `crates/sim/tests/stories/script_changes.rs`.
