# Where the log departs from Raft

Raft assumes that a disk keeps what it has synced, and that one process acts for each member. The log assumes neither, and also takes some shortcuts for speed.
This page lists each departure with what keeps it safe. Random faults had found none of bugs [1000](bugs/1000-heir-elected-by-old-voters.md) to [1003](bugs/1003-repeated-split.md): each lay where two of these met.

A quorum is three, of four voters or five. A member is *proven* once it has caught up since it started, unless its boot has been replaced. *Witnesses* are enough proven voters to include one of every quorum: two of four, or three of five.

## Entries and owners

| Departure | What keeps it safe | Where, in `crates/log/src` |
|---|---|---|
| A change of members applies when it is committed, as in raft-rs | Whoever holds a second change knows the first to be committed. So no one stands more than one change behind. | `group/reconfigure.rs` |
| The first in line takes missed entries from followers | They are of the silent owner's term, commit nothing, and stop before any change of members. An unproven member takes none. | `group/levelling.rs` |
| Any member may send a snapshot | It holds only committed state | `group/snapshots.rs` |
| A member that has left tells others that a change was committed | The receiver commits only an entry that it has at that index and term | `group/reconfigure.rs` |
| An owner answers on a lease | A quorum has promised not to vote for longer than the lease, and a start renews that promise | `group/owner.rs` |
| An owner that leaves office drops the entries that it has not committed | Only it could have counted its own copy of them, so it might as well have crashed before saving them | `group/withdrawing.rs` |
| A handover ignores those promises | The owner has given up its lease for the term. The votes are counted as in any election. | `group/handover.rs` |
| A split makes a group with no founding vote | Its first election consults the map. A member is proven in the child only if the first current map since it caught up in the parent lacked the child. | `group/snapshots.rs`, `group/consulting.rs` |

## Disks and processes that go back

| Departure | What keeps it safe | Where |
|---|---|---|
| An empty disk returns under its node's id | A seat names one disk, and is never given out again | `membership.rs` |
| A disk may have forgotten entries | An election needs witnesses, or else every voter that has not lost its copy | `group/tally.rs` |
| It may have forgotten votes | A restarted member first hears out others. No one votes twice in a term, even for the same candidate. | `group/election.rs` |
| It may have forgotten a later owner | It follows an owner only once witnesses have confirmed that owner since it started, or every member has just elected it. It follows that reign through a silence, but then gains no proof until it is let in again. | `group/rejoining.rs` |
| It may have forgotten its group's moves | With no witnesses, a candidate also hears each node that the map names. If a copy is lost, most nodes must have confirmed that map. | `group/consulting.rs` |
| What a peer said may be void after its restart | Only a boot that answers the latest challenge is heard, and all that was known of the last is dropped | `links.rs` |
| A process may wake, or run on, after its twin has served | Witnesses note each new boot on [a roll](lapses.md) before it saves anything, and votes carry the roll. So three proofs are all good. | `links.rs`, `group/roll.rs` |
| Two proofs of four may both have missed a twin | After a second's silence a proof counts only beside two others, until its member has caught up. An owner counts it so too, and lets it catch up only once witnesses have confirmed the reign since. | `group/lapses.rs`, `group/rejoining.rs` |
| Two members of four, or three of five, answer for a shard's scripts | Each is proven and has not lapsed, and its copies are of this boot | `settled_term` in `node/mod.rs` |
| A guest may be set back with its memory | After a pause it has no proof until it has asked the others. It becomes a new boot if a peer has heard more from it than it remembers. | `group/pauses.rs`, `node/waking.rs` |

## Going on without a disk

| Departure | What keeps it safe | Where |
|---|---|---|
| Two of four elect and commit | The other two are lost, on their nodes' word or an operator's. Every quorum includes one of the two, and they log only changes of members. They first hear the nodes that the map names. | `group/rescue.rs` |
| The rescuer seats a node that the map does not name | Restarted survivors hear every node before they rescue from barred disks | `group/consulting.rs` |
| An operator bars a disk | Each shard keeps a member of every quorum. Over half of the nodes first save a notice of it, so two bars know of each other. | `crates/world/src/node/lost.rs` |
| A barred node returns on another disk | It marks itself as back, and is waited for again | `bars.rs` |
| Members with no witnesses go on without a barred disk | They skip 1,024 terms, so no reign repeats. A copy that has committed more stands apart, and keeps its files. | `group/skips.rs` |

## What is not argued

- The map is as current as over half of *its own* nodes say. If most nodes of a long outdated map start on old disks, cut off from all later ones, they confirm it. In a world with no id, no one need confirm it.
- A directory that has gone back misses a later map that only absent nodes have.
- A member that has a child's copy but not its parent's split can, after a repeated split, append to copies that began from another state. That takes three bad disks in the parent.
- Three twins of four whose first processes run on, and are a quorum: see [sites](sites.md#what-no-rule-can-cover).
- A guest with no generation counter that is set back among members which never heard it after its snapshot, or by too little to be seen ([bug 1016](bugs/1016-guest-set-back-with-its-memory.md)).

## Tests

`crates/log/tests/log/outdated.rs` and `twins.rs` have a story for each of the four bugs. `aimed.rs` draws such faults at random, and CI runs 610 of its seeds.

| Fix taken out | Those of CI's seeds that then fail a check of safety |
|---|---|
| 1000: an heir takes changes of members from followers | 3 |
| 1001: only a first election consults the map | 2 |
| 1002: replaced boots are taken back, with no roll and no lapses | About 270 |
| The roll alone | 84 |
| Lapses alone | 102 |
| 1003: every split counts as the first, and its election consults no one | About 180 |
| 4000: an owner doubts no peer that returns | 27 |
| 5000: a new owner goes by gaps in its voters' messages | 1 |

The rows for the roll, lapses and 4000 are from the 550 seeds before bug 5000. This simulator has no directory, so it cannot show [bug 1007](bugs/1007-directory-behind-the-map.md), which has a story in the other.
[Long runs](lapses.md#long-runs) have all fixes in.
An earlier run had lost entries in seeds 301369 and 314756, where two voters restarted and forgot a twin within its first second.

Seed 147 found a hang in the fix of 1001: a consulted node held a seat that had long been removed, and its answers were dropped. Such a seat now counts as none.
Seeds 100000 to 199999 found a loss in it four times, which [is mended](bugs/1001-stale-members-revive-a-shard.md).
