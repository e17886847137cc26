# Bug 2215: the guard ends some right sleepers that 0.2.0 stored

**Open.** A tester of the fix of [2204](2204-an-upgrade-ends-a-bounded-loop.md) found it. Version 0.2.0 ran both.

Beside a rival, these get `conflict` after an effect: a handler that raises a counter, reads it, sleeps and keeps an emit of it; and a bounded loop whose step is no plain sum.

**Cause.** Only a change after a read excuses it, and only an addition or a subtraction counts as a step. No fix has been tried.

The marked test is in `crates/script/tests/engine/open_gaps.rs`.
