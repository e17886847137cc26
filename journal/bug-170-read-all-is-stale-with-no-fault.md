# Bug 170: `world.read_all` raised `stale` with no fault

**Open.** Seed 9202693 shows it. The error is visible, and no answer is wrong.

Before any fault, a `read_all` of four ids with a bound of 1,907 ms raised `stale` 2 ms after it began. Two of the ids were the same, and the fetch of the last had not
yet left the node.

**Cause.** Read from the trace and the code, and not confirmed. `owner/reads.rs` gives up after a fixed number of rounds, and a round seems to be counted at each wake, not at each fetch
that came back too old. Whether 62b93f0 has it was not tried.

**Test.** `seeds_that_a_sweep_found_keep_every_promise` in `crates/cli/tests/sim.rs`, marked as expected to fail.
