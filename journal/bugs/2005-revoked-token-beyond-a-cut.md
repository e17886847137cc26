# Bug 2005: machines that are cut off together take a revoked token

**Open.** A tester showed it on real processes. Three of nine nodes were cut off together, and the others revoked a token. Twenty seconds later it still wrote to a shard of the three.

**Cause.** A node doubts its list only when it hears no other machine at all.

**Why it is open.** The three cannot tell the cut from the death of the other six. A list that needed a majority's word would stop every shard whenever half of the nodes and the directory are down, which breaks the promise of isolation.
A revocation that waited for every node would never be answered while one is down. Neither was built.

**Test.** `nodes_that_are_cut_off_together_take_no_revoked_token` in `crates/sim/tests/stories/tokens.rs` is marked as expected to fail.
