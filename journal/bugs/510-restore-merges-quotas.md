# Bug 510: a restore into fewer nodes ended handlers half-way at a quota

Found by an independent tester.

**How it showed.** A creator had 35 MB in each of two regions, which 8 nodes kept in two shards and 4 nodes in one. A shop's handler had taken 10 coins, and slept.
After a restore into 4 nodes it got `limit` for a field of 12 bytes, and the buyer had neither coins nor sword.

**Cause.** A creator's quotas are for each shard, and had no allowance for what a shard opens with. The budget had one.

**Fix.** For work under way, the quotas for objects and for stores lie above the shard's baseline, which is already saved for the budget (`allowance` in `owner/budget.rs`).
So such work has a whole quota of room after a restore. New work is refused before its first effect.

To refuse such a restore would leave a world with no way into a smaller cluster. A baseline for each creator would be tighter, but needs a new record.

**Test.** `a_handler_finishes_after_a_restore_has_put_two_quotas_worth_of_its_creator_in_one_shard` in `crates/sim/tests/stories/room.rs`, which also fails the shard over.
It has small quotas, which are now among the `Capacities`. It fails without the fix, and the first case, run again on real processes, delivers the sword.

**Cost.** A shard that holds under an eighth of its budget takes a new baseline at each takeover. So after one, a creator's work under way can pass its quotas by what the whole shard held. The budget still bounds that.
The rule for gifts of new kinds has no allowance. The other quotas got theirs with [bug 568](568-restore-merges-counted-quotas.md). No format changed.

**Independent review.** On real processes, the first case delivered the sword after a restore into 4 nodes, and into 8. Nothing further was tried.
