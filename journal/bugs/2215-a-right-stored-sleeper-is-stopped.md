# Bug 2215: the guard ended some right sleepers that 0.2.0 stored

**Fixed.** A tester of the fix of [2204](2204-an-upgrade-ends-a-bounded-loop.md) found it. Version 0.2.0 ran both.

Beside a rival, these got `conflict` after an effect: a handler that raised a counter, read it, slept and kept an emit of it; and a bounded loop whose step was no plain sum. And a bounded loop with a plain sum could sell two of a stock of one.

**Cause.** A node asked only whether a value had changed, and had an excuse for each shape in which that did not matter.

**Fix.** It asks whether the change matters.

- The walk keeps each test as a formula, and the node works that out on the new value (`gaps/retest.rs`). If it comes out the same, the handler acts as one that repeats its test. What cannot be worked out has failed.
- After a failed test, a bounded step goes through only if the value is inside its bounds, and that test is followed by no effect, no other change and no choice of results.
- A value that the handler's own step has made is its own, unless it changes that place again after the wait.
- A timer, spawn or kept emit of an old value is stopped only if the handler, or one that it runs later, changes that place. Otherwise it acts as if it had come before its rival.

**Cost.** A stored poison that also sends a message in each round gets `conflict` if a rival takes the last health during its sleep. A shop that gives an item in each round is the same code.

**Tests.** `a_right_stored_sleeper_is_not_stopped`, in `crates/script/tests/engine/gaps.rs`. `random_shops.rs` judges both ways, and `random_sleepers.rs` races bounded loops again.
