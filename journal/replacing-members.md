# Founding, replacing and splitting groups

A node is always started with the same command, whether its folder is new, intact, wiped or damaged. It must never vote
in place of a member whose votes it has forgotten, and never found a second group beside a living one. Moves and splits need
new copies too.

## One rule for all of them

A member is a *seat* on a particular disk. Seat numbers are never reused within a group, a disk's id is drawn when it is
first used, and a disk remembers the seats that it has given up. A node may start a copy exactly when the seat names its
disk and is not one of those. Then it cannot have said anything in that seat before.

- **Founding.** The first member asks the other three, and founds the group if none has ever held it. They get their
  copies as any newcomer does. So a shard is not founded until all four of its nodes are up.
- **A lost disk.** The node answers with a disk id that the owner does not know. The owner adds a learner, sends a snapshot,
  and swaps it in by a joint change, four voters to four.
- **A move** is the same, on another node. The wanted members are in the log, so the next owner carries on.
- **A split.** Each member makes the child from its own state, and the parent's log stands in for the child's first snapshot
  until that is written. In the simulator the child had an owner 19 ms after the split was proposed (1 ms round trip and syncs).

## Options that we reasoned about and did not build

| Option | Why not |
|---|---|
| Every founder makes the group once it has seen three blank peers | The first to do so stops being blank, and the others cannot tell it from an old cluster |
| A member that missed a split rejoins as a learner | If two members skip the split by snapshot, the child never has a quorum to add them. With seats, any member can send them the copy, with no owner |
| Write the child's snapshot before it votes | The child would have no owner for as long as a large snapshot takes |
| Remove the dead member, then add the new one | Quorums of three voters overlap in one member, which may have the old disk |

## Stalls that the simulator found

None lost data. Each left a group stalled or a member short, or a stale copy in place, for good.

1. A restarted member listened only to the voters that it knew. If it had missed two replacements, it could never hear
   out two of them. It now listens to any member.
2. The end of a joint change was known to be committed only by the member that left and by the owner, whose disk was then
   lost. The rest waited for the old voters. A member that leaves now keeps the membership that removed it, and shows it.
3. The commit index only rode along with entries. After a power cut a quiet group fell back into a finished joint change, and one more lost
   disk stalled it. Adopting a membership now logs the commit index.
4. Removing two learners in one step made raft-rs start a joint change of its own, and append an entry that followers refused.
5. An old disk came back and won an election while a learner for its replacement sat on the same node.
6. A founder's only copy was damaged before anyone else had it, and it never founded again.
7. A stale member's three peers had all left before it did, so none knew of its removal. It now follows their last
   memberships to the group's new home.
8. A founder was wiped before anyone had its group, founded it again, and then got its first disk back. Both attempts
   had given it seat 1. Every message now names its sender's disk, and the seat must match.

The first showed within 300 seeds. Numbers 3, 4, 5 and 7 showed in only 10 of 15,000, and number 8 in one of 25,000.
