# The directory

**Problem.** Five nodes must grow to 2,000 while running, and no event or failover may depend on whoever plans that.

| Question | Rejected | Chosen |
|---|---|---|
| Where does the map live? | A Raft group of its own, with its own way to reach 2,000 nodes | An object in an ordinary shard. Storage, failover and the relay tree come free. It first travelled whole, and now [as changes](map-changes.md). |
| Which changes first in a split, the shard or the map? | The shard. If the directory then went down, no one could find the new half. | The map. An owner splits when it sees the map, and nodes that disagree pass the map between themselves. |
| Who backs a shard? | Any lightly loaded node. A node's 16 groups would soon have 48 different peers, and heartbeats could not share packets. | The next three nodes on a ring, so a node has about six peers at any size. Moving a shard's home can cost four copies. |
| How is a hot node relieved? | Moving a shard away, which the rule of equal counts would undo | Swapping it for a cool node's shard |

These were reasoned, not measured against each other. `crates/sim/tests/stories/growth.rs` holds the result.

An owner with an old map could have changed a group's voters back. So an owner logs the map's version before it acts on
it, and one with an older map waits.
