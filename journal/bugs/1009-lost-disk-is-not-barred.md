# Bug 1009: a disk whose copies had been rebuilt elsewhere was not barred

**Fixed.** A tester of storage found it on real processes: a node that was declared lost after 35 s started on that disk, and became ready.

**Cause.** Disks were known only by their seats, and barring none counted as success.

**Fix.** If no one knows the node's disk, the bar covers any disk of that node that has held a copy, until the node is back on an empty one. The node judges that itself, and exits.
Remembering each peer's last disk was rejected, since a restart forgets it.

**Cost.** None.

**Test.** `a_disk_is_barred_though_no_shard_has_a_seat_on_it_any_more` in `crates/sim/tests/stories/bars.rs`.
