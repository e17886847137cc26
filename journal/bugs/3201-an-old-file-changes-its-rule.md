# Bug 3201: a stored version that was deployed again got the new rule for tables

**Fixed.** A tester of the upgrade found it. A creator undid a deploy by deploying the very file that 0.2.0 had stored. Its paid handler then failed, and the stored version was gone, so no rollback could mend that.

**Cause.** A deploy kept the old rule only if its code was the current version.

**Fix.** It keeps the rule of any version with the same code that the script still has.

The test is `a_stored_version_that_is_deployed_again_keeps_its_rule_for_tables`, in `crates/sim/tests/stories/script_changes.rs`.
