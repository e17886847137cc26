# Bug 4001: a pause or cut during a split left the child with no owner

**Fixed.** Two testers of the log showed it on real processes. 0.2.0 serves. [Bug 3001](3001-gaps-in-the-roll.md) had mended half of it, and its input had not been run again.

A shard had only three members up when a joining node split it. One of them was paused or cut off for over a second. The parent went on, and the child waited for a dead member.

**Cause.** A member is proven in a child only if the map lacked that child when it caught up ([bug 1003](1003-repeated-split.md)). It took that measure again whenever its map had been in doubt, and a node doubts its map after any silence.
The log's simulator never doubted a map, and listed a child only after the split, so its test passed.

**Fix.** The measure is taken at the first current map since the member got its proof, and again only if it loses that proof. Those that keep a proof and have missed an earlier split are too few to be witnesses.

**Cost.** None.

**Test.** `a_bare_quorum_serves_a_child_that_is_split_off_as_one_of_them_pauses_or_is_cut_off` in `crates/log/tests/log/twins.rs`, which now does both.
