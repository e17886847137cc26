# Bug 1214: an upgrade began a sleep again

**Fixed.**

A tester of handlers found that a sleep of 8 s took 14, if `state_version` rose after 6. A handler with no effect starts again on the new code, and forgot its deadline.

**Fix.** It keeps the deadline if its new first turn reads and does just what it had before. That costs a hash of its notes.
Any other sleeps anew, or it would meet [bug 1200](1200-a-restart-erases-a-sleep.md). So does one whose owner changes during the upgrade.

The test is in `crates/cli/tests/bugs/upgrades-and-new-scripts.test.luau`.
