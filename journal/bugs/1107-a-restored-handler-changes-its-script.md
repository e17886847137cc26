# Bug 1107: a restored handler passed for its object's new script

**Fixed.** A tester of backups found it.

A handler slept through a `set-script`, and then spawned an object of the new script. After a restore that object got the old script's `state_version`, and was upgraded wrongly.

**Cause.** A restore gave each handler its object's present kind.

**Fix.** The kind comes from the name of the handler's own code, which every backup has. It costs nothing.

**Test.** `a_handler_does_not_pass_for_the_script_that_its_object_has_been_given_since`, in `crates/sim/tests/stories/interrupted.rs`.
