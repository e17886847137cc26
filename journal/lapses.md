# Proofs that lapse

A node stalls or loses its network, and is started again on a copy of its folder. That *twin* saves entries and ends. The first process wakes with an old log, and has never restarted.
Rules about who had met the twin were broken three ways ([bug 1017](bugs/1017-woken-twin-of-four.md)), and shut good processes out ([bug 1018](bugs/1018-woken-process-is-shut-out.md)).

## The rule

**A process that has heard no other for a second counts as restarted.** All that is [argued for old disks](departures-from-raft.md) then covers it, with any number of voters and at any step of a move. As an owner it sends, commits and confirms nothing.

Alone, that would stop a shard for good at two pauses beside one dead member. So the proof holds again once a quorum has shown that no twin can have saved anything:

1. A twin is unproven, so it follows only an owner that lets it rejoin, or is elected itself.
2. That is in a later reign than the first process heard, under later members, or after its owner has met the twin. Each of those is *news* to the first process, since an owner never speaks to a boot that it has replaced.
3. Before the twin saves anything, witnesses other than itself have that news. An owner waits for them to note its meeting. A reign with no witnesses, or with an unproven owner, commits nothing while two voters have not heard it. A change of members is held by a quorum of the old ones.
4. Any quorum that includes the first process includes one of those witnesses.
5. That witness has not forgotten: one that has restarted does not count, and one that has caught up since has news of its own. One whose proof has lapsed too counts only if the asker has no news for it either. So of two twins, the one that was let in first is found out.

A reign is no news if its owner is one of that quorum, in the same boot. Had it met the twin, it would refuse the asker.

Only answers count that left after the silence, by the asker's own clock in their echoes. What waited in a socket proves nothing.

A twin may serve within the first second. So for that long, a new boot neither follows nor stands while those that have not met it would be witnesses with the first process: one of four, or two of five.

## Tried or weighed

| Option | Why not |
|---|---|
| Every voter must meet a twin, or every election needs one more witness | A restart beside an absent member, or the loss of a zone, would stop the shard |
| A proof lapses whenever there is no owner | So would one dead member and one slow restart |
| The owner waits a second before it lets a new boot in, so that the stamps themselves are the news | Built first. Every restart took a second longer, seven tests failed, and a patient owner's last stamps would have passed for news. |
| A lapsed owner goes on serving until it is renewed | 16 of 300 seeds found one that was never renewed, and let no one rejoin |
| Every later reign is news | A flapping network beside one dead node stopped shards for good. The simulator and a tester both showed it. |
| Among four, one voter need not have met a twin in its first second | A tester lost writes with a stall of half a second and an old disk |
| Peers tell a woken process of its twin when they next have cause to talk | 4 of 2,000 seeds found it told just after two others had died. It now greets every peer as it wakes. |

## The cost

Some shards wait that had been promised service ([bug 2006](bugs/2006-lapses-stop-a-bare-quorum.md)).
A restart beside an absent member of four takes up to a second longer.
A member that was paused or cut off counts as restarted if the others had news meanwhile. With one more restarted and one absent, or two absent of five, the shard waits, and `status` names the node.
So it does if two of four were down, a third paused, and one of the two then started: that is the first way of bug 1017 to all who are left.

## What it does not cover

A first process that runs on and keeps hearing a peer, beyond a cut from its twin, keeps its proof. Among four, with a voter on its side and an old disk as well, changes can be lost. That run looks to all three like two crashes and one restart, which must be served.
Among five, a voter on the twin's side must also restart and change sides. Neither it nor the first process then counts the other's proof (`group/tally.rs`), but a third candidate can count both ([bug 2008](bugs/2008-two-running-processes.md)).

Until an upgrade from 0.2.0 is finished no one can ask for news, so no proof lapses. At first every silence there counted as a restart, and a tester stopped all shards with one dead node and one blip.
