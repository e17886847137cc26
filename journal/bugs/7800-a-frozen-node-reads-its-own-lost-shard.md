# Bug 7800: a shard that a node gained after a hidden pause trusted ties from before it

It gave a view whose age was too low, and old fresh reads in handlers. It is the case that [bug 630](630-a-new-reign-releases-an-old-peek.md) left untried.

**How it showed.** Seed 7800235 failed `age` on a build between c0b61d5b and d49ec099, with the store of code. The seed draws another run on later commits, so the fix was not tried on that run.

| Time, ms | What happened |
|---|---|
| 15,780 | The machine of nodes 3 and 6 freezes for 472 ms, with its clock. Node 6 owns shard 5. |
| 16,232 | Node 8 takes shard 5 over. |
| 16,277 | Node 6 is cut off from nodes 1, 7 and 8 for 534 ms. |
| 16,417 | Node 3 has noticed the freeze, and hands shard 2 to node 6. |
| 16,418 | A handler gets a view with an age of 1 ms, which lacks a version that was known at 16,357. |
| 16,850 | Node 6 steps down from shard 5. |

**Cause.** A reader trusts an owner's lease through a *tie* between their clocks, which holds only if the reader's clock has run since. The followers of the reader's shard check that, but only from the start of its reign.
A reign already refused whatever was vouched for before it began. It still took a later watermark or fetch that rested on an earlier tie, so a deposed owner could vouch for it.

**Fix.** Each watermark and leased view now keeps the time of the tie that it rests on (`Vouch`, in `replica/ties.rs`). It counts only for reigns that had begun by then, in reads, watches and peeks alike.
When a node gains a shard, each tie is renewed at its next use. Fetches are shared between shards, so they use no tie from before the node's newest reign.

**Cost.** The new shard's reads fetch, and its watches wait, until the target's tie has been renewed. The node's other shards keep their replicas and watermarks. Their fetches poll the owner's followers, as cold ones do, for the round trip that a renewal takes. This was not timed.

**Options that were not built.** Cutting all ties at each new reign is one line, but the node's other shards would lose watermarks just when a failure has made it busy. Having an older reign check the clock first would add a round trip to failovers, and that reign may be cut off.

**Test.** `a_reign_trusts_no_tie_from_before_it`, in `stories/hidden_pause.rs`. Before the fix, all 150 of its bounded reads were too old, and 95 of its 150 fresh ones. It covers handlers' reads, and not watches or peeks.
