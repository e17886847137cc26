# Founding a world on command

## The problem

Founders that all started on empty folders began a new world after a second. That is right for a new cluster and for a restore. It is wrong when the
disks are merely not mounted, or when the data lives on joiners that are away: the second world answered `not_found` and took writes (bug 3). The two cases have the
same files, commands and messages, and three reviews found no rule that tells them apart. So the operator must say which is meant.

Worlds from before ids all look alike, so two of their machines with different maps could not tell which to give out (bug 366).

Founding also did not back off. Every blank founder hailed the first ten times a second, which is 20,000 hails a second among 2,000 nodes. It took 2.6 s on 64 separate
machines and 54 s for 256 on one host, and 500 on one starved host never finished.

## Who begins a world

| Option | Outcome |
|---|---|
| A flag of `node` and `host` | Rejected. It stays in a service's file, and then the bug is back. |
| The command asks every node over HTTP, and then tells one | Rejected. It must reach 2,000 addresses, it does not show that the nodes reach each other, and the simulator could not run the rule. |
| The command arms a node, which calls the others until all have answered | Rejected. The world could begin hours after the command was interrupted. |
| Each request of the command has one node call the roll of those still missing | Chosen |

The node keeps no timer, so the command's pauses are the whole backoff: 25 ms, plus half a millisecond for each missing node, plus an eighth of the time since the last progress, up to 3 s. No one hails any more.
Only the first founder enters the new world, so two commands at once begin one. The command draws the id, which is how it knows whether it founded the world or met one.

In the simulator, 2,000 nodes on 250 machines had their world 1.3 s after the command began, and were all ready after 3.3 s. While they waited, each got 6 frames a second.
At first the directory's node got 3,500, until blank nodes stopped reporting to it and asking it for revocations. `up` had 64 real nodes serving in 5 s on three cores, in an unoptimised build. No starved fleet of 500 was tried again.

The second of listening is kept, between the last answer and the founding. A joiner of an earlier world that still runs brings the founders into its own in that time.

`up` notes in `up.json` that it made the folder, and clears the note once the nodes have been ready. So a first start that is killed is finished by the next, and emptied folders are not founded again.

## An id for an old world

The id must reach every node while the world serves, and a frame from another id is dropped. A dropped update followed by an accepted watermark would make a stale replica pass for fresh, so no member's frame may be dropped on the way.

1. The id is *proposed*. It rides every frame, and makes no one a stranger. Only a node whose map has been borne out takes it, so another world's folder does not.
2. Once every node is ready and has saved the proposal, it is *settled*. A folder without it is now refused by name.

A command that is interrupted leaves a proposal, which does no harm. For 5 s after settling, a node still reads frames that were sent with no id.
Switches and clients keep the old shared id, or every Rust client would have been told that its world had ended.

The study of failures proposed to serve no world that lacks an id. That would have stopped worlds that must open, so such a world only logs the advice. Until the step is taken it keeps the waits of bug 366.

## Wrong guesses

- `up` first left its founding thread to end by itself. A test emptied the folders within 100 ms of the start, and the thread founded them again. It now ends when the nodes are ready.
- The study advised announcing no owner that the map names. A route with no reign counts as a guess and is probed after 100 ms, so that would trade one multicast for each shard against probes under load. It was not built, and founders [now presume those reigns](beacons.md#founding).
  Dials between switches still repeat every 100 ms, since recovery times rest on that and a machine dials only about 3∛M others.

## Cost

The log's files have version 4, for the record of a late id. Frames of a world from before ids are four bytes longer. A new cluster needs one more command.
