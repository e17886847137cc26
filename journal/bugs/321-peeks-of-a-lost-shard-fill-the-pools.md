# Bug 321: peeks that waited for a lost shard got all other peeks refused

**How it showed.** A reading of the pools that [bug 84](84-waiting-work-uses-up-quotas.md) had not covered found two. With 10,000 of a creator's peeks waiting for a lost shard,
their node refused every creator's peeks of healthy objects as `overloaded`. A client with `in_flight_per_shard` such peeks refused all its others. 62b93f0 has the same limits.

**Cause.** The node and the client each counted waiting peeks in one sum, whatever they waited for.

**Fix.** The node counts them by their object's shard, under bug 84's rule, and keeps creators' apart (`node/clients.rs`). The client counts them for each shard, as it does its requests (`session/peeks.rs`).

**Tests.** `peeks_of_a_lost_shard_leave_a_node_room_for_others` and `peeks_of_a_lost_shard_leave_a_client_room_for_others`, in `crates/sim/tests/stories/peeks.rs`. Both failed before the fix.

**Cost.** The node's pools are doubled, so that one shard has as much room as before. It can hold 220,000 waiting peeks, and not 100,000.

**Independent review.** Three lost shards at once, each with 10,001 peeks of a creator's client that asks other nodes in turn, left that client's peeks of a healthy object served. A story now holds that.
By a reading, each place is given back to the shard that it was counted for, so a split loses none. Each further lost shard takes half of what is left, so creators' room would run out at about 14.
