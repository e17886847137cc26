# Bug 2002: a hung read of a snapshot, or write of the map, went unnoticed

**Fixed.** It was found by following up [bug 1012](1012-stuck-snapshot.md).

A node whose load of a shard hung left the shard to others, but stayed ready and could never own it again. One that could not save its map stayed ready too, while revocations timed out.

**Cause.** Neither job was timed.

**Fix.** An urgent load has the limit of any job on a large file. A node that has saved none of its new revocations for 20 s is not ready, and `status` says why.

**Cost.** None while disks work.

**Tests.** `a_node_whose_read_of_a_snapshot_hangs_says_so_until_it_ends` in `crates/log/tests/log/sick.rs`, and `a_word_that_too_few_nodes_could_save_bars_no_disk` in `crates/cli/tests/membership.rs`.
