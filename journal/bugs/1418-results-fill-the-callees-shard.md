# Bug 1418: large results filled the shard that made them

**Found by** the simulator's new assertion of each shard's ceiling, in the test of [bug 1403](1403-replies-exhaust-memory.md).

**How it showed.** 160 sleepers ended at once with 60 KB each. Their own shard grew to 9.6 MB, on a budget of 2.

**Cause.** An outcome is kept until its caller has heard it. Only new letters waited for that.

**The fix.** A large result for another script waits while its caller's unheard outcomes have their share of half a budget. The first try stalled: a channel said what it had heard only with new letters, or once it was empty. It now does so within 200 ms.

**Tests.** The first in `stories/neighbours.rs`.

**Cost.** Up to five small messages a second on a channel with open calls. A flood of large results is slowed, so its calls may time out.
