# Twins: the roll, and proofs that lapse

A node stalls or loses its network, and is started again on a copy of its folder. That *twin* saves entries and ends. The first process then has an old log, and has never restarted.
Rules about who had met the twin were broken three ways ([bug 1017](bugs/1017-woken-twin-of-four.md)), because peers forget a meeting when they restart.

**Since format 9, no silence weakens a proof.** [Below](#why-the-lapses-went) is why. The section on two proofs describes format 8.

## The roll

**Each group knows which boot holds each seat, and only that boot's proof counts** (`group/roll.rs`). No clock is involved.

1. An owner enrols the boots that answer it, and believes no other. A process that finds its seat enrolled anew goes on as a new boot.
2. A new boot saves nothing, as follower or owner, until witnesses other than itself have noted that roll. So at most one other voter has missed it. After an election with no witnesses, all who voted must note it.
3. No one forgets it and stays proven. A restarted member or a newcomer notes the roll before it may catch up, and a split's child inherits it. While a joint change is pending, at most one of the new voters may have missed it.
4. Every vote carries its voter's roll, and the candidate takes the latest word on each seat.
5. Among three proofs, take the boot that was replaced first. One of the other two knows of that. So three proofs that still count are all good.

## Two proofs among four

Among four, two proofs elect an owner with one restarted member. They may be the first process and the one voter that missed the roll. The restarted member then has the twin's entries, unless its disk is old too.

So **a proof lapses once its process has heard no other for a second, and then counts only beside two others** (`group/lapses.rs`). The lapse ends when the member has caught up with an owner again, or is elected. A lapsed owner sends, commits and confirms nothing until a quorum follows it.
Only votes and owners' words count that left after the silence, by the receiver's own clock in their echoes. What waited in a socket proves nothing.

The owner may be the voter that missed the roll, and may not know that it has been deposed. So it doubts a peer that has not answered for a second. That peer's lapse does not end, and it is a witness only beside two others, until witnesses have confirmed the reign since its return ([bug 4000](bugs/4000-a-deposed-owner-ends-a-lapse.md)).
A voter has had nothing to answer before the reign, so its first answer to the roll call says whether it has lapsed ([bug 5000](bugs/5000-a-voter-lapses-with-no-gap.md)).

A twin could serve within the first second. So for that long, a new boot neither follows nor stands while those that have not met it would be witnesses with the first process.

## Pauses

A guest that is set back with its memory keeps its boot id, so the roll cannot show it. A process that has not run for a second therefore asks the others whether they heard it meanwhile (`group/pauses.rs`, [bug 1016](bugs/1016-guest-set-back-with-its-memory.md)). One that was only cut off need not.

## Tried or weighed

| Option | Why not |
|---|---|
| Every silence counts as a restart, until a quorum has no news of reigns, changes of members or meetings | Built first. Ordinary faults make such news, and stopped shards ([bug 2006](bugs/2006-lapses-stop-a-bare-quorum.md)). A process that ran on never lapsed ([bug 2008](bugs/2008-two-running-processes.md)). |
| Each meeting is an entry in the log | Snapshots would have to hold them, and a restart would wait for disks. Proofs live in memory, so the roll can, [apart from moves](sites.md#two-moves-at-once). |
| A process tells a copied folder by its inode | A cloned volume looks like a reboot |
| Every voter must meet a twin, or every election needs one more witness | A restart beside an absent member, or the loss of a zone, would stop the shard |
| A proof lapses whenever there is no owner | So would one dead member and one slow restart |
| The owner waits a second before it lets a new boot in | Every restart took a second longer, and seven tests failed |
| A lapsed owner goes on serving until it is renewed | 16 of 300 seeds found one that was never renewed, and let no one rejoin |
| Among four, one voter need not have met a twin in its first second | A tester lost writes with a stall of half a second and an old disk |
| Peers tell a woken process of its twin when they next have cause to talk | 4 of 2,000 seeds found it told just after two others had died. It now greets every peer as it wakes. |
| An owner believes even its voters only after their roll call | An overtaken answer cost a failover one more round trip |

## The cost

A restarted member rejoins one round trip later, and a restart beside an absent member of four takes up to a second longer. Each reign adds two small messages for each member.
Two kinds of run wait that had been promised service, and [bug 2006](bugs/2006-lapses-stop-a-bare-quorum.md) shows why they must.

## What it does not cover

Among four, a first process that keeps hearing a peer, together with a second old disk. [Sites](sites.md) cover that.

Until an upgrade from 0.2.0 is finished there is no roll, since its nodes cannot read one, and no proof lapses. Peers that have met a twin still refuse the first process.

## Why the lapses went

A lapse guesses at a twin from silence, so ordinary cuts looked like twins, and a twin that was never silent passed. [Sites](sites.md) replace the guess with a fact. In format 9:

| Before | Now |
|---|---|
| A cut of a second made a proof count only beside two others | A cut costs nothing |
| An owner doubted a peer that had been silent for a second | Only a peer that was enrolled with no site |
| A restart beside an absent member waited a second | It has caught up within 100 ms |
| Every pause of a second was questioned | Only where the hypervisor has no generation counter |
| A lookup of a script trusted that a replaced process had lapsed | Each answer carries its member's roll, and the asker drops one that another outdates |

The code could not be deleted. A world stays in format 8 until its operator finishes the upgrade, and has no sites until then. Without lapses, 774 of 3,000 runs with twins lost entries. Counting every restart as a move instead would stop a shard at each restart beside an absent member.
So `group/lapses.rs` goes when format 8 does. A lapse that began before the finish lasts through it, since the finish shows nothing about twins.

Every story of twins now runs in both formats, and so does each seed of `aimed.rs`. The planted mistake was to ignore the rolls in answers about scripts, which `a_process_that_wakes_after_its_twin_vouches_for_no_old_copy` finds.

## Long runs

Seeds 1000000 to 1099999 of `aimed.rs` lost nothing. Ten stalled, all after [late word of a twin](bugs/4004-late-word-of-a-twin.md).

Seeds 5000000 to 5099999, with deposed owners too, lost nothing. They ran with no excuse for such word, and before members greeted owners that they cannot follow. 24 stalled, each just after such word.
In 5077687 a process exited, as it must when its place keeps being taken, and the plot could not go on.

Seeds from 7000000, 8000000, 9000000 and 9100000, 20,000 of each, also cut new owners off, and lost nothing. Each run had more of the fixes of bugs 5000 to 5004.
The first ran with no excuse for late word, and 4 stalled. 9017691 and 9118152 stalled too, since such word came just as a split killed two members, where the plot has no excuse. `status` named the node to start.
