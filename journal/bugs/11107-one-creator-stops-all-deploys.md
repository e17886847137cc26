# Bug 11107: one creator's deploys kept everyone else from the compiler

**Fixed.** Release 0.4.0 has it. A tester found it on real processes, as `guards-8/one-creator-stops-all-deploys`.

**How it showed.** A creator sent 200 scripts that each take 1.5 s to check. All other deploys timed out, long after that creator had been suspended.

**Cause.** A creator had one turn in each shard, and a node's shards share one compiler. Overdue requests were still compiled.

**Fix.** A creator has one turn for each node, and overdue requests are dropped when that turn comes.

**Test.** `a_creator_with_deploys_in_many_shards_has_one_turn`. The simulator's compiler can now be slow, and take one script at a time.

**Cost.** One creator's many deploys no longer overlap on their way to the compiler.
