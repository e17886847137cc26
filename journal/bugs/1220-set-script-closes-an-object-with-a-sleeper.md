# Bug 1220: after `set-script` to a higher `state_version`, a sleeper closes its object

**Open.** A tester of the fix of [bug 1211](1211-an-upgrade-revives-replaced-code.md) found it.

An object has a sleeping handler that has had an effect, and is given a script with a higher `state_version`. Its events get `conflict` until the sleeper ends, and then it upgrades. Version 0.2 served them on the sleeper's code.
The same follows if the new script's version is raised later in that sleep, or if the script is deleted and deployed again with a higher one.

**Cause.** Nothing stored says which code an object ran last. The sleeper's may have been replaced since, and the new script's earlier versions may never have been the object's. Either guess can run the wrong code, so the object refuses. A fix must keep that code in the ledger.

The marked test is `an_object_is_served_while_the_upgrade_to_a_new_script_waits`, in `crates/sim/tests/stories/script_changes.rs`.
