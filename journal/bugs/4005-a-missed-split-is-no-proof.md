# Bug 4005: members that had missed a split had no proof in the child

**Partly fixed.** A tester of the log showed it on real processes, and on 0.2.0.

Among five, a zone was cut off while a shard split. A third member died, and the cut healed a second later. The parent served, and the child waited for the dead member, with four up and none restarted.

**Cause.** A member is proven in a child only if it splits that off itself. The child's other members sent the two a first copy before they had reached the split. Such a copy is as good as an old disk, since its node may have had one before.

**Fix.** A group with no owner sends a first copy only once the node has lacked it for 2 s, unless it is being founded. A first draft held back only members that had forked, so a newcomer still sent one at once.

**Cost.** A group with no owner that needs such a member's vote waits 2 s longer.

**Left.** The copy still comes first if an owner had begun to send it, if the parent takes longer, or if the parent has only a snapshot to give. The tester's input still failed in one try of eight.
To prove a received copy, a node would need the parent's [roll](../lapses.md) as of the split, and a snapshot does not even name its parent. `status` names the node to start or declare lost.

**Tests.** `a_zone_that_has_missed_a_split_serves_the_child_beside_two_that_have_it` in `crates/log/tests/log/twins.rs`. `so_does_one_that_is_sent_a_snapshot_in_place_of_the_split` is marked as expected to fail.
