# Bug 1005: declaring disks lost took a shard's third copy, or gave it two owners

**Fixed.** Testers of storage and of disks found four ways in, and showed each on real processes.

| The check passed when | Because |
|---|---|
| One member had started on an empty folder | Only barred disks counted as gone |
| All of a shard's members were down | Only members that answered were asked |
| Three requests came at once | Each was checked before any had barred |
| A cut parted the cluster in halves, and each barred the other's pair | Half of the nodes were enough |

**Fix.** One function now says who holds the copies of a shard with no owner (`crates/world/src/unserved.rs`). It counts the map's members and the newest voters that any member reports.
A copy is gone if it is barred, or if its node answers without it. Over half of the nodes must answer, and each notes a claim on the nodes that are to be barred. Two requests therefore share a node, which tells the later one of the earlier.

A shard that no node holds may simply not have been split off yet. Its parent's copies count for it, or a power cut in mid-split would have made every bar fail.

A tester of the fix found that it ignored nodes of 0.2.0, which list no copies, and that the only upgraded node took their silence for a cut. Until the upgrade is finished their own check counts too, and nodes are declared one at a time while any runs.

**Cost.** A cluster that has lost exactly half of its nodes must first start one on an empty folder. A tie-break by the lowest id was rejected, since two halves with different maps could both win it.

**Tests.** Four in `crates/sim/tests/stories/bars.rs`, from `an_emptied_disk_counts_among_a_shards_lost_copies` on, and those in `unserved.rs` and `node/lost.rs`.
