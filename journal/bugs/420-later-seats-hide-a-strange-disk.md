# Bug 420: two earlier folders still rebuilt shards if the later world's seats were ahead

**How it showed.** An independent try at the fix of [bug 367](367-two-earlier-folders-rescue-a-shard.md) gave the earlier world a shard that it had split off, and replaced each of the later world's disks once.
Two nodes then came back on the earlier world's folders, and the later world's objects were `not_found`. That happened with each of three pairs of nodes.

**Cause.** A disk was strange only if it held a seat that the copy knew of. The later world's disks held higher ones in the founding shard, which passed for a sign that the copy was behind.
They had no copy of the shard that was split off, so that was rescued.

**Fix.** In a world with no id, a disk that holds a seat which the copy has never heard of is strange too (`log`'s `group/rescue.rs`). The copy may really be behind, so this lasts only 5 s from the node's last such word.

**Test.** `two_folders_from_an_earlier_world_do_not_rebuild_its_own_shards_where_the_later_ones_seats_are_ahead`, in `crates/sim/tests/stories/folders.rs`. Its cases failed before the fix.

**Cost.** In such a world, a node with a copy that is behind on a new disk's seat gives that disk up in no other group until 5 s after it has caught up.

**Independent review.** By reading, both survivors of a rescue have logged each seat that it gives, so they do not doubt their own new disks. A second review ran 24 rescues after a member had missed a new disk, and each recovered.
It also ran 36 new starts on two earlier folders. Two of them lost an object, which is [bug 424](424-earlier-folders-where-a-disk-was-replaced.md).
