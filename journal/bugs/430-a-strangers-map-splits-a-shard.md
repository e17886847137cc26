# Bug 430: a node on an earlier world's folder split a shard by that world's map

Found while fixing [bug 424](424-earlier-folders-where-a-disk-was-replaced.md), in 4 of 120 random starts on two earlier folders.

**How it showed.** Two of five nodes started on folders of an earlier world that had grown. Both worlds were founded by a release. A shard with only one of them took it for a replaced disk, and later handed over to it.
That node split the shard, as its own map said. The true map had no such half, so its objects were out of reach, and the cluster was not whole again even after the folders were emptied.

**Cause.** The director stops a node whose map it has never had, but the directory's shard had both strangers and so no owner. A doubted map was kept from clients and peers, but not from the node's own owners.

**Fix.** In a world with no id, an owner splits and moves no shard until its node's map has been borne out (`world`'s `node/placement.rs`).

**Test.** `a_folder_from_an_earlier_world_does_not_split_or_move_a_shard_by_its_own_map` in `crates/sim/tests/stories/folders.rs`. It failed before the fix.

**Cost.** After a restart, such a world's splits and moves wait for the director, or for the other machines to agree. Rebuilds on the same nodes do not wait.
