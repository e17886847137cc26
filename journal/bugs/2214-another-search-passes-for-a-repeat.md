# Bug 2214: a loop that counts, or seeks something else, passes for a repeated search

**Open.** A tester of the fix of [2201](2201-the-check-misses-tests.md) found it.

A paid sleeper searches a list for its avatar, and after its sleep searches it for another value. A deploy accepts its insert, and two rivals both pass.

**Cause.** Each round's values have new symbols, so the check cannot compare two loops' tests. **A fix,** not yet tried, would name them by their list.

The marked test is in `crates/script/tests/engine/open_gaps.rs`.
