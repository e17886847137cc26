# Bug 10: two empty disks ended a shard that had lost nothing

## How it showed

Two of four nodes were started on empty folders. No shard ever had an owner again, though the other two held every change.

## Cause

A new disk is seated by an owner, and an owner needs three of the old seats.

## Fix

Every commit and election took three of four, so it is known to one of any two. When the nodes of two seats have themselves said
for 3 s that those copies are lost, the other two count as a quorum (`log`'s `group/rescue.rs`). Any ordinary quorum includes one of them,
so the old disks undo nothing if they come back. The owner that they elect does not reign, and proposes only changes of members. It seats a new
disk by the usual steps, and with three voters it is an ordinary owner.

The first design forced a new membership in by a snapshot. This one needs no new record or message, and survives a crash at any step.

Guards against two members that are merely far behind: a node that left in good order, or holds a seat that they have never heard of, does
not count as lost, and a member that has been shown a later membership does not stand.

Random faults with two bad disks found three ways to wait for ever, and no way to lose anything:

- A dropped learner's tombstone was taken for its node's having left the group.
- A survivor that had restarted, and had missed a change of members, did not know that there was only one other to hear out. The candidate now tells it.
- A voter that had never had a split's copy got none while its node also had a learner's seat on another disk. One bad disk could do that too.

## Tests

`crates/log/tests/log/two_disks.rs`: each pair of disks, with a survivor behind and with a power cut; one survivor alone; the old disks back
at 40 moments of a rescue. `random_faults_with_two_bad_disks_lose_nothing_and_heal` passed seeds 200 to 1,999 as well as its own.

## Cost

A flag in each request for votes. A shard with three bad disks, one of them old, used to wait, and may now go on from the old one's state.

An independent review gave two machines empty or old disks 66 times on real processes under load, with power cuts and a member behind. Nothing was lost, and all became ready.
