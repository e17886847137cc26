# Bug 3203: a release's sleeper was stopped for a step that it had behind it

**Fixed.** CI found it, in the fix of [2211](2211-an-error-is-no-test.md). A handler of 7cc21189 had stored an old value and caught its `conflict`. After the upgrade, its next change of another field ended it.

**Cause.** A node knows a refused step only by its kind, and the replay left every later change forbidden.

**Fix.** A replay that passes such a step forgets it, since the release has let it through. And a value that is written back to its own place is left to the guard of that place.

The tests are `every_released_versions_folder_opens_with_everything_in_it` and its twin for backups, in `crates/cli/tests/upgrade`.
