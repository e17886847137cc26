# Bug 424: two earlier folders still rebuilt shards if one of their nodes had had a new disk

Found by an independent review of bug [420](420-later-seats-hide-a-strange-disk.md). 62b93f0 has no rescue.

**How it showed.** A world that a release founded had four nodes, and node 2's disk was replaced. After a power loss, nodes 2 and 3 started on folders of an earlier such world, which had split off two shards.
After 3.5 s they rescued those two, and the earlier world's map spread to all four nodes. One of four objects was then `not_found`, and stayed so after the two folders were emptied.

**Cause.** The fixes of bugs [367](367-two-earlier-folders-rescue-a-shard.md) and 420 gave up any disk that had not been seen to be strange, and only a `Standing` in a shard of both worlds showed that.
The later world had removed node 2's old seat, so it answered with `Removed` alone. A true disk that has no shard of the strangers' numbers shows nothing at all.

**Fix.** In a world with no id, a disk is now given up only for a reason (`log`'s `group/rescue.rs`). It is the member's own disk, or it has said one of these to this process:

- it had no copy at some time in the last 30 s;
- each of its copies has this node's disk as a member. So survivors that restart during a rescue can finish it.

A disk that has just been filled by the later world still passes, so the signs of a strange disk stay. A removal that is not believed is now one of them.

**Tests.** In `crates/sim/tests/stories/folders.rs`. The last two each fail without their own part of the fix.

- `two_folders_from_an_earlier_world_do_not_rebuild_its_own_shards_where_one_of_their_nodes_has_had_a_new_disk`
- `two_folders_from_an_earlier_world_do_not_rebuild_its_own_shards_on_disks_that_have_just_been_filled`, for the removal
- `two_folders_from_an_earlier_world_do_not_rebuild_a_shard_on_disks_that_show_nothing_strange`, for the reason

Two earlier folders were also started in 200 random pairs of worlds, of four to six founders, with joiners, outages and replaced disks. That found [bug 430](430-a-strangers-map-splits-a-shard.md).
With both fixes, none lost an object, and each recovered once the folders were emptied. So did 100 such worlds with two empty disks.

On real processes, with folders that 62b93f0 had written, the first case left 5 of 32 objects `not_found` before the fix. With it, no shard was rescued, and all 32 were served once the two folders were emptied.

**Cost.** A `Standing` is one byte longer. In a world with no id, a rescue waits for the operator if both survivors have missed a new disk's first 30 s or have restarted since, and that disk keeps a shard without them.
Emptying it again ends the wait.

**Limit.** Two earlier folders beside two disks that the later world has just emptied are four bad disks. They look exactly like two survivors and two empty disks, and are rescued as such.

**Independent review.** On real processes, seven worlds of four or six nodes that 62b93f0 had founded each had two disks emptied: together, 40 s apart, with the survivors restarted in between, or during a blackout.
Each served all 40 objects within 4 s. Folders of an earlier world were not tried again.
