# Bug 11605: a revocation was answered while a shard served beyond a cut, during a move or beside a twin

**Fixed.** A tester showed both on real processes of 0.4.0. Ten seconds after the answer, the revoked token ran a suspended creator's handler.

**Cause.** The director counted a shard's unaware members by the map and by node ids. The map runs ahead of a move. A process on a copied or empty folder has its node's id, though the shard still counts on the first process.

**Fix.** The director also counts over the voters that each shard has named, and with no such word takes any node for a voter. A process on an empty or moved folder counts as unaware until it is a settled voter in all its shards. [Anchors](../anchors.md) has the argument.

**A first fix** held back the report of every restarted process. A node that was due to join a shard with no owner then never counted, and a story's revocation timed out.
A second did not count an unsettled process's disk among those that have saved the revocation. A tester found that every revocation then timed out among five nodes, with one dead and one on a new disk.

**Cost.** A revocation takes 3 s longer beside such a process. Before an upgrade is finished, its disk does not count either, and members of a shard with no owner cannot name its voters. A new director then answers `timeout` while three nodes are away.

**Left.** The answer comes at once if every node has reported. A first process that was cut off under 2 s earlier could still take the token, if its twin has already settled.

**Tests.** The last three in `stories/revocations.rs`.
