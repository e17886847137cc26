# Bug 1220: after `set-script` to a higher `state_version`, a sleeper closed its object

**Fixed.** A tester of the fix of [bug 1211](1211-an-upgrade-revives-replaced-code.md) found it.

An object had a sleeping handler with an effect, and was given a script with a higher `state_version`. Its events got `conflict` until the sleeper ended. Version 0.2 served them on the sleeper's code.

**Cause.** Nothing stored said which script an object had run last, so the object refused.

**Fix.** A suspended handler's progress names the script that has taken its object over, by a `set-script` or by a deploy that fits the state. Events run on the last fitting version of that, or else of the handler's own script (`code/earlier.rs`).

**Cost.** A `set-script` logs a record for each suspended handler of its object. Deleted code still serves nothing, so after a delete and a deploy with a higher version, events get `conflict` until the sleeper ends.

The tests are `an_object_is_served_while_the_upgrade_to_a_new_script_waits` and the next, in `crates/sim/tests/stories/script_changes.rs`.
