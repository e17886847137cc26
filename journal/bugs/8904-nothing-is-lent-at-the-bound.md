# Bug 8904: nothing was lent once every node had 64 shards

**How it showed.** A node was asked for one and a half cores while three idled. A slow machine would have kept its shards too, also in a cluster that was founded with 64 a node. No release had this.

**Cause.** The bound on splits was also the bound on what a node may borrow.

**Fix.** A node may carry half as many again as it may be home to.

**Test.** `shards_are_still_lent_when_every_node_is_at_the_bound`, in `crates/world/src/directory/tests/costs.rs`.
