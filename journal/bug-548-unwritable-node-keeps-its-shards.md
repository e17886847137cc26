# Bug 548: a node whose disk took no writes kept its shards

**Open,** and not traced. No fix has been tried.

**How it showed.** Found by a sweep of seeds, on 84252f0a. In seed 16015836, five nodes share one machine, and the run may reshape the cluster. Node 2's disk took no writes, and at 152 s it still had all ten shards, so `upkeep` fails.
Such a node should be replaced after 30 s. Whether another node was free to take its copies was not checked. No other checker failed.

**Test.** Marked in `crates/cli/tests/sim.rs`. There is no story, so a change of timing can hide it.
