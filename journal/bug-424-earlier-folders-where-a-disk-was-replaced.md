# Bug 424: two earlier folders still rebuild shards if one of their nodes has had a new disk

**Open.** It is what is left of bugs [367](bug-367-two-earlier-folders-rescue-a-shard.md) and [420](bug-420-later-seats-hide-a-strange-disk.md), whose fixes only hold rescues back. 62b93f0 has no rescue, and the case was not run on it.

**How it shows.** A world that a release founded has four nodes, and node 2's disk is replaced. After a power loss, nodes 2 and 3 start on folders of an earlier such world, which had split off two shards.
After 3.5 s they rescue those two, and the earlier world's map spreads to all four nodes. One of four objects is then `not_found`, and stays so after the two folders are emptied.

It also shows with nodes 1 and 2, or 3 and 4, on such folders after both have had new disks. It did not show where the later world had replaced no disk, or all four.

**Cause.** A disk becomes strange only through its `Standing` in a shard that both worlds have (`log`'s `group/rescue.rs`). The later world has removed node 2's old seat, so in those shards it answers node 2
with `Removed` and no `Standing` (`route`, in `node/mod.rs`). Node 2 does not believe a removal from a disk that it does not know, and drops it without doubting that disk. So nothing holds its rescues back.

**Fix.** None has been tried. In a world with no id, such a removal could make its sender's disk strange.

**Test.** `two_folders_from_an_earlier_world_do_not_rebuild_its_own_shards_where_one_of_their_nodes_has_had_a_new_disk`, in `crates/sim/tests/stories/folders.rs`.
