# Bug 1009: a disk whose copies had been rebuilt elsewhere was not barred

**Fixed.** A tester of storage found it on real processes: a node that was declared lost after 35 s started on that disk, and became ready.

**Cause.** Disks were known only by their seats, and barring none counted as success.

**Fix.** If no one knows the node's disk, the bar covers any disk of that node that has held a copy, until the node is back on an empty one. The node judges that itself, and exits.
Remembering each peer's last disk was rejected, since a restart forgets it.

A tester of the fix found two faults in it. A node that had run since its disk was empty lifted its own bar, so an empty disk is now exempt only until its map is first confirmed.
And a node of 0.2.0 never says that it is back, so it was refused once upgraded.

**Cost.** An unknown disk is barred only once the upgrade from 0.2.0 is finished.

**Test.** `a_disk_is_barred_though_no_shard_has_a_seat_on_it_any_more` in `crates/sim/tests/stories/bars.rs`.
