# Bug 2206: eight higher versions closed an object that had a sleeper

**Fixed.**

A tester of the core found it. A paid handler slept for a lease, and its script raised `state_version` eight times. The object's events then got `conflict` until the lease ended.

**Cause.** Since [1211](1211-an-upgrade-revives-replaced-code.md), only the versions that the script keeps can serve. The sleeper's own code might have been replaced, and nothing said whether.

**Fix.** When a script drops the last version of a `state_version`, it keeps that hash. A sleeper's code serves if it is that one.

**Cost.** About 20 bytes for each of the last 100, which backups leave out. If the last code is gone everywhere, events still get `conflict`, since replaced code must not serve.

The test is `a_sleepers_code_serves_once_its_script_has_dropped_it_unless_it_had_been_replaced`, in `crates/sim/tests/stories/script_changes.rs`.
