# Bug 2106: a restore closes an object whose sleeper's version has been dropped

**Open.** A tester of the fixes to scripts found it. A paid handler slept for a lease, and its script raised `state_version` ten times. The object served, but in a restored world its events get `conflict`. 0.2.0 serves them.

**Cause.** Backups leave out the hashes of dropped versions, which are the fix of [2206](2206-a-dropped-version-closes-an-object.md).

**Fix.** None was tried. The file and the restore each need a new record for those hashes.

**Test.** `a_sleepers_dropped_code_still_serves_after_a_restore`, in `crates/sim/tests/stories/script_changes.rs`, marked as a known bug.
