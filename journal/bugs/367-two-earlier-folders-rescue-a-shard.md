# Bug 367: two folders of an earlier world rebuilt shards over the later world's copies

## How it showed

In the simulator, a world that a release had founded lost power, and two nodes came back on folders of an earlier one that a release had also founded. About four seconds later those two
had rebuilt shards from their own copies. The later world's objects were `not_found`, and its other two copies were replaced. Starts in random orders found it, in 2 of 40 runs.

## Cause

Such worlds share one id ([bug 4](04-earlier-worlds-folder.md)). Where the earlier world's seats were ahead, the later one's members looked like old disks. Where it had split off a shard,
they had no copy of that. Either counted as a lost copy, and two lost copies begin a rescue ([bug 10](10-two-empty-disks.md)).

## Fix

In a world with no id, a disk is *strange* once it shows a copy for a seat that another disk has, or for an earlier one. No group gives up a strange disk (`log`'s `group/rescue.rs`). So the
shards wait, and recover once the operator empties the wrong folders.

A first try looked only at the group's own copy. The earlier world still rescued the shards that it had split off, and the directory was in one of them.

## Tests

`two_folders_from_an_earlier_world_of_a_release_do_not_rebuild_shards_over_the_later_ones_copies` and `a_world_that_a_release_founded_recovers_from_two_empty_disks` in `crates/sim/tests/stories/folders.rs`.

After the fix, 130 runs of four to nine nodes with two such folders spread no map. The 70 of them that had objects denied none.

## Cost

In such a world, a disk that was replaced and is then put back does not count as one of two lost copies. Its node must be started on an empty folder.

## Independent review

New cases were run in which the later world's seats were ahead. They still lost its objects, which is [bug 420](420-later-seats-hide-a-strange-disk.md).
Strangers that share no founding shard with the nodes they take for lost were not guarded against until [bug 424](424-earlier-folders-where-a-disk-was-replaced.md).
