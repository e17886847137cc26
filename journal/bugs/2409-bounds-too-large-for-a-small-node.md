# Bug 2409: two bounds on what a creator can pin did not shrink with the node

**Found by** [listing all that grows](../bounds.md).

**How it showed.** In the simulator, two creators whose clients heard no answers took a shard with a budget of 2 MiB to 12 MB. And reads of absent objects could leave 256 MiB of replicas on any node.

**Cause.** Each creator could leave 32 MiB unheard in each shard, with no bound on the sum. Only large replicas were weighed against the budget.

**The fix.** Creators' unheard answers share half of a budget. Idle replicas lapse after a second while their rows take two budgets.

**Tests.** The last two in `stories/neighbours.rs`.

**Cost.** On a small node, a creator's client can have fewer large answers on their way.
