# Bug 559: a restore closed the objects of a 0.1.0 script that has its own `state_version`

Found by an independent tester, on real processes.

**How it showed.** The name meant nothing to 0.1.0, so such a script's objects work after the upgrade. After a backup and a restore, each event got `conflict`, or ran a function that happened to be named `_upgrade`.

**Cause.** The saved bytecode counts as version 1. A restore compiles the source again, which took the field, while the objects came back with version 1.

**Fix.** A backup has the state version of each script and of each handler's source. A restore drops the field's value if that is 1, or if 0.1.0 wrote the backup.

**Test.** The last in `crates/cli/tests/upgrade/old_rules.rs`. It restores a backup of 0.1.0, and then one of the restored world. It failed before the fix.

**Cost.** Two more fields in a backup, and one in a restore's request.

**Limit.** A backup by 76422ca or 62b93f0 does not say which release compiled a script, so it restores as it did under those releases. A deploy without the field should then open the objects, which was not run.

**Independent review.** On real processes the first case's objects answered after the upgrade and after a restore. Nine worlds from the three releases, with rollbacks, were whole.
