# Bug 1603: `demo` spent a real avatar's coins

**Found by** a tester of the operator's tools.

**How it showed.** In a folder where `up` had made a world, `demo` bought an apple for the player `ada`.

**Cause.** Both commands have the same default folder, and the demo uses objects that exist.

**The fix.** It goes on only in a world that has one of its scripts, or has no script and no object of the operator's. A mark in the folder would have shut out the demo worlds of earlier releases.

**Tests.** `the_demo_leaves_a_real_world_alone` in `crates/cli/tests/mistakes.rs`.

**Cost.** The nodes start before the refusal, as under `up`.
