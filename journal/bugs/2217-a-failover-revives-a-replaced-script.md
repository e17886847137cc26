# Bug 2217: after a failover, a sleeper from before an upgrade revived its replaced script

**Fixed.** A tester of the fix of [1220](1220-set-script-closes-an-object-with-a-sleeper.md) found it. Version 0.2.0 has it too, and before that fix the object gave `conflict`.

A paid handler had slept since before `upgrade finish`. Its object got another script, which then raised its `state_version`. After a failover or a restore, events ran on the first script.

**Cause.** A `successor` is stored only beside a standing, and that handler's record had none.

**Fix.** `note_successors` logs the standing too. A deploy that raises the version also notes the script that has served until then, so a `set-script` from before the finish counts.
If that deploy also comes before the finish, nothing can be stored, and a failover acts as under 0.2.0.

The test is `a_sleeper_from_before_the_worlds_upgrade_does_not_revive_its_script`, in `crates/sim/tests/stories/script_changes.rs`.
