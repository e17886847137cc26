# Bug 5301: a reader kept its object's gate for a shard that was known to be down

**Fixed.** The history check's `down` found it in each of two runs with seed 4042. One `inc` of about 18,000 bystanders took 250 ms where 40 is usual, long after the outage had begun.

**Cause.** A reader that rivals keep outdating takes the gate, and lets go once an answer is 200 ms late. Later readers in that shard then let go at once. But the first had to find that out for itself, though its node had long known.

**Fix.** A reader also lets go at once if its node knows that the shard is down (`running/overdue.rs`).

**Test.** `a_reader_keeps_no_gate_for_a_shard_that_its_node_knows_to_be_down` in `stories/outages.rs`. Without the fix a bystander took 226 ms.

**What is left.** In an outage's first 2 s, or if nothing else on the node has lately asked that shard, one reader in each shard still holds for its 200 ms.
