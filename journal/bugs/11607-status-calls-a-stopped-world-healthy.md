# Bug 11607: `status` called a stopped world healthy, and a live node down

**Fixed.** Testers showed both on real processes of 0.4.0. With two of four disks full, it said that no shard waits. A node that joined while shards waited was called down, and `drain --lost` then failed for want of answers.

**Cause.** A shard counted as waiting only if members did not answer. And a gateway asked other nodes through a session that heard of new maps only from owners, so it had no way to the joiner.

**Fix.** A member whose disk takes no writes counts for no quorum. Whatever the cause, a shard also waits if it has no owner at two looks a second apart. `status` then exits with 1. A session that is to ask a node which its map lacks asks for the map first.

**Cost.** `status` takes a second longer during a failover.

**Tests.** `status_says_that_shards_wait_while_two_of_four_disks_take_no_writes` in `crates/cli/tests/membership.rs`, and `a_question_to_a_node_that_the_map_lacks_asks_for_the_map_and_is_then_repeated` in the client's tests. After each fault, the harness now requires `status` to agree with the nodes' readiness.
