# Bug 1213: a higher `state_version` could not mend a failed upgrade

**Fixed.**

A tester of a studio's work found it. Version 2's `_upgrade` failed after a call. Version 3 mended it, and the object stayed closed with the old error.

**Cause.** A stalled start took new code only of its own version.

**Fix.** It takes a higher one too, with `event.args.to` raised to match, and the object gets that version. Keeping the first `to` and upgrading once more would have run each `if from < 3` twice. It costs nothing.

A tester of the fixes found that a version 3 which failed too then shut out a mended version 2. A stalled upgrade now takes any version above the object's, if that replays the saved turns.

The tests are in `crates/cli/tests/bugs/upgrades-and-new-scripts.test.luau`.
