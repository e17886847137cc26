# Bug 2213: any tested flag lets a sleeper oversell by a send or timer

**Open.** A tester of the fix of [2200](2200-a-send-to-itself-oversells.md) found it.

The check follows no later handler once the sleeper has tested and set any field, even a cooldown or a flag that it has cleared again.

**A fix,** not yet tried, would ask that the flag is still set, to a constant that fails its test.

The marked test is in `crates/script/tests/engine/open_gaps.rs`.
