# Bug 2211: the check of sleeps did not take an uncaught error for a test

**Fixed.** A deploy refuses every such shape, and from the finish of format 9 a stored one [fails before it has done anything](../barred-handlers.md).

A tester of the fix of [1218](1218-a-sleeper-starts-again-without-end.md) found it. `LEVELS[self.state.level].prize` raises at the last level. A paid handler that counted on that, slept and then raised the level let two rivals through.
So did a stored one that only tested another object's answer to its level.

**Cause.** An update in place was refused only after a use that the walk knew for a test.

**Fix.** The list is turned round: an old value may have been shown or waited for, and any other use refuses its update. A lookup whose result must not be nil is a test, which a node [makes again](2215-a-right-stored-sleeper-is-stopped.md).
So `world.sleep(PHASES[step].ms)` before `step += 1` goes on while there is such a phase. A stored handler is also stopped if it has tested an answer to a changed value, or pays or stores that answer.

**Cost.** A deploy refuses more right code, such as those phases. It must move the update before the sleep, or say `hold = false`.

**What 0.3.0 left.** `world.call(desk, "insist_on", level)` raises at the last level, and `world.call(board, "show", score)` never does. Before a sleep and a `+= 1` they are the same code, and only a second call could tell them apart.
That would repeat its effects. To stop both would end right handlers that 0.2.0 accepted. Builtins that raise for some values, apart from `math.random` and `math.clamp`, are treated alike.
So is a value that a stored handler has paid before its sleep, which no stop would undo, or only returns, as one that reports an old total also does.

**A failed try.** A node stopped every update of a value that had been spent before the sleep. That ended both marked cases, and with them both handlers of `a_stored_sleeper_that_has_only_reported_a_total_adds_to_it`, half-way.
Those follow 0.2.0's manual, which allows an update in place of what was not tested. Each differs from its wrong twin only in names, so no rule for stored code can stop one and spare the other.
To make the second sleeper wait for the first would suit both, but a crowd at a right one would then time out.

The tests are `a_lookup_that_raises_counts_as_a_test_after_an_effect` in `crates/script/tests/engine/gaps.rs`, and `barred.rs` and `random_shops.rs` beside it.
