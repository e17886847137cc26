# Bug 7800: a node whose clock has stood still reads an object of a shard that it has lost

**Open.** It gave a view whose age was too low. It showed once in 224 seeds, and has not been looked for since leases were rebuilt.

**How it showed.** Seed 7800235 failed `age` on a build between c0b61d5b and d49ec099, with the store of code. The seed draws another run on later commits.

| Time, ms | What happened |
|---|---|
| 15,780 | The machine of nodes 3 and 6 freezes for 472 ms, with its clock. Node 6 owns shard 5. |
| 16,232 | Node 8 takes shard 5 over. |
| 16,277 | Node 6 is cut off from nodes 1, 7 and 8 for 534 ms. |
| 16,417 | Node 3 has noticed the freeze, and hands shard 2 to node 6. |
| 16,418 | A handler gets a view with an age of 1 ms, which lacks a version that was known at 16,357. |
| 16,850 | Node 6 steps down from shard 5. |

**Likely cause, not confirmed.** The handler ran in shard 2, and read an object of shard 5 from its own node, which still trusted that lease. The followers of shard 2 could confirm only that the clock had run since the handover.
