# Bug 1012: a snapshot that hung went unnoticed

**Fixed.** A tester of disks found it on real processes. The sync of an owner's snapshot hung while its log took writes. It stayed ready, and a partner's empty disk was never refilled.

**Cause.** Only the log's writes were timed, and snapshots that had failed. A node makes one snapshot at a time, so it sent no copy again.

**Fix.** A job on a large file is overdue after 20 s, and a second more for each megabyte of the node's largest shard. The node then hands its shards over and is not ready. After another 30 s its copies go to others.

**Cost.** None while disks work.

**Test.** `an_owner_whose_snapshots_hang_says_so_and_lets_another_rebuild_its_partner` in `crates/log/tests/log/sick.rs`.
