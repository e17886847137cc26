# Bug 424: two earlier folders still rebuild shards if one of their nodes has had a new disk

**Open.** It is what is left of bugs [367](bug-367-two-earlier-folders-rescue-a-shard.md) and [420](bug-420-later-seats-hide-a-strange-disk.md), whose fixes only hold rescues back. 62b93f0 has no rescue, and the case was not run on it.

**How it shows.** A world that a release founded has four nodes, and node 2's disk is replaced. After a power loss, nodes 2 and 3 start on folders of an earlier such world, which had split off two shards.
After 3.5 s they rescue those two, and the earlier world's map spreads to all four nodes. One of four objects is then `not_found`, and stays so after the two folders are emptied.

It also shows with nodes 1 and 2, or 3 and 4, on such folders after both have had new disks. It did not show where the later world had replaced no disk, or all four.

**Cause.** It has not been traced. The strangers keep their copies of the founding shards, but do not doubt the other two disks when they rescue (`log`'s `group/rescue.rs`).

**Fix.** None has been tried.

**Test.** `two_folders_from_an_earlier_world_do_not_rebuild_its_own_shards_where_one_of_their_nodes_has_had_a_new_disk`, in `crates/sim/tests/stories/folders.rs`.
