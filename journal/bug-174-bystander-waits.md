# Bug 174: a request that needed no failed node took 3 s

**Open.** Seed 9226427 shows it, and it has not been traced. The checker `isolation` finds no claim that leads from the request to a failed node.

**Test.** `seeds_that_a_sweep_found_keep_every_promise` in `crates/cli/tests/sim.rs`, marked as expected to fail.
