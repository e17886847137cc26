# Bug 2213: any tested flag let a sleeper oversell by a send or timer

**Fixed.** A tester of the fix of [2200](2200-a-send-to-itself-oversells.md) found it.

**Cause.** The check followed no later handler once the sleeper had tested and set any field, even a cooldown.

**Fix.** That excuse is gone, so a later handler is judged as the same code would be in the sleeper itself. A stored sleeper that has had an effect now gets `conflict` too, if its test no longer holds.
That excepts the assignments of a handler that also resets the sleeper's flag, which would otherwise stay set for good.

**Cost.** A deploy refuses a round that counts its players, sleeps, and has a timer clear them. That can drop a player who has just joined.

The test is `a_flag_that_keeps_no_rival_out_does_not_excuse_a_later_handler`, in `crates/script/tests/engine/gaps.rs`.
