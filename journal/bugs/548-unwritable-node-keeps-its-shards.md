# Bug 548: a node whose disk took no writes kept its shards

The checker was wrong, and the product right.

**How it showed.** Found by a sweep of seeds, on 84252f0a. In seed 16015836, node 2's disk took no writes, and two minutes later it still had all ten shards, so `upkeep` failed.

**Cause.** The cluster had been drained from five nodes to four, so no node was free to take the copies. The director had marked node 2 as down after 31 s, and the other three owned its shards.
The checker allows for a cluster of four, but counted the nodes that ran. The drain had timed out and applied, and its next try got `not_found`, so the simulated operator never switched node 1 off.
That all nodes shared a machine had nothing to do with it.

**Fix.** The upkeep begins by throwing away any node that has left the map (`sim`'s `check/upkeep.rs`). Its other chores counted such a node too.

**Test.** `a_node_whose_disk_takes_no_writes_in_a_cluster_drained_to_four_is_replaced_once_another_joins` in `crates/sim/tests/stories/folders.rs`. It passes on the product as it was. The seed passed once the checker was mended.

**Cost.** None.
