# Bug 173: a handler got `conflict` after it had let a rival in

**Open.** Seed 9222897 shows it, and it has not been traced.

The checker `serial` finds no cause for the error, whose words are "this handler or its caller had let a rival in, and now needs its object again". [The gate](bug-19-call-back-oversells.md)
raises that if a handler was judged to have nothing left to do on its object, and then has. It may come after an effect, so it is of [bug 24](bug-24-paid-then-conflict.md)'s kind.

**Test.** `seeds_that_a_sweep_found_keep_every_promise` in `crates/cli/tests/sim.rs`, marked as expected to fail.
