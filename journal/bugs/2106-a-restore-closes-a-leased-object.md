# Bug 2106: a restore closed an object whose sleeper's version had been dropped

**Fixed.** A tester of the fixes to scripts found it. A paid handler slept for a lease, and its script raised `state_version` ten times. The object served, but in a restored world its events got `conflict`. 0.2.0 serves them.

**Cause.** Backups left out the hashes of dropped versions, which are the fix of [2206](2206-a-dropped-version-closes-an-object.md).

**Fix.** They follow the source of one of the script's versions that was deployed after `upgrade finish`, behind the mark that it already has. So no message or record has a new field.

**Cost.** About 45 bytes for each. A script with no deploy since the finish has no such version, and its list is left out so that 0.2.0 can still restore it.

**Test.** `a_sleepers_dropped_code_still_serves_after_a_restore`, in `crates/sim/tests/stories/script_changes.rs`.
