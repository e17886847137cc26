# Bug 1003: a shard that had gone back split again, and its child had two owners

**Fixed.** A tester of disks and changes of members found it by reading, and showed it on real processes.

A shard split, and its child moved to a joiner and took writes. Two old disks and a bar then took the parent back to before the split. It split again, and the second child served the objects as they had been, while the joiner was still starting.

**Cause.** Members took a split to be the first whenever they were proven in the parent, and so counted as proven in the child. But a whole group can go back, once an operator has given up a disk.

**Fix.** A group's first election [consults the map](1001-stale-members-revive-a-shard.md), and waits for any node there that is not one of its voters. And if the map already had the child when a member caught up in the parent,
that member starts in the child as on an old disk. The true copy then wins, and the others are replaced from it.

Holding the split back was rejected, since the parent would serve the child's objects meanwhile.

**Cost.** If three members restart between the map's split and the shard's, the child needs all its voters for its first election.

**Test.** `a_split_that_is_made_again_founds_no_second_group` in `crates/log/tests/log/outdated.rs`.
