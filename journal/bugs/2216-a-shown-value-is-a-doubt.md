# Bug 2216: an accepted sleeper that reads the clock can sleep 33 times, and then fail

**Open.** A tester of the fix of [1218](1218-a-sleeper-starts-again-without-end.md) found it.

A handler with no effect shows a value and the time, sleeps, and adds to that value, as a timer also does. It starts again 32 times, and then gets `conflict`. Version 0.2.0 answered after one sleep.

**Cause.** Every old read of a changed place is a doubt. **A fix,** not yet tried, would clear a read that goes straight into an emit or a `print`.

The marked test is in `crates/script/tests/engine/open_gaps.rs`.
