# Bug 1411: nodes that joined got too large a budget

**Found by** a tester of storage.

**How it showed.** The four nodes of a new machine had budgets of 4,290 to 1,332 MiB a shard, and 1,066 after a restart.

**Cause.** The budget was worked out once, from a map that lacked the node's later neighbours and the shards still to be split off.

**The fix.** It is worked out again for each map, with at least the plan's shards for each node. Running owners take it up as at a takeover, so work under way keeps a reserve.

**Tests.** The test in `crates/server/src/memory.rs`, and `a_shard_takes_up_a_new_budget_in_the_middle_of_a_reign` in `crates/sim/tests/stories/neighbours.rs`.

**Cost.** A budget now also falls at once when the cluster shrinks.

The tester's script still failed: a machine's nodes join one by one, so the first began with four times its budget. `host` now tells each how many are joining.
