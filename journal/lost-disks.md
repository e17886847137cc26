# Waiting for an absent member, and declaring a disk lost

## The problem

Three restarted members cannot tell a dead fourth from a late one that alone has the last changes ([bug 11](bugs/11-two-old-disks.md)). 7cc21189 waited 30 s and went on, which lost those changes.
No timeout mends that, so the decision is now that a fault may cost a command, and never a right answer.

A study of failures found a relative. With two neighbours of eight lost for good, joining two nodes and draining the lost ones never ended, and 38% of objects stayed silent, though two copies of each survived.
A rescue began only when an empty node at each old address said that its copy was lost. Both cases lack the same fact, which only an operator has.

## The word

`drain NODE --lost` asks every node which disks that node has seats on, and adds those ids to the revocations. The log treats a barred disk as a lost copy, and drops its messages.
So the rules that existed for empty disks do the rest: a quorum counts once every other member has agreed, and two survivors rescue their shard. The 30 s limit is deleted.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where is the word kept? | In the set of revoked tokens, which already only grows, merges, reaches every node with no directory, and is saved. No format changes. | The map needs a director, whose shard may be the one that waits. A record in the log needs a new format, and a second way to spread. |
| What is barred? | The disk | Barring the node would strand a cluster of four, whose replacement machine has the same id. |
| Who replaces two lost members? | The rescuer picks one stand-in, and tries the next after 4 s. The director does the rest. | The director moves no shard that has no owner, and may itself be that shard. |
| When is it refused? | If any node or the command has heard the node lately, if under half answer, or if a shard would keep one copy | A bar cannot be undone, so a warning would not do. |

A wrong word cannot make two owners, since any quorum includes one of any two survivors. It can cost what only the barred disk had.

The signs that a disk has gone back no longer decide anything, and now only choose the warning in `status`. The skipped terms stay. They keep forgotten reigns from being repeated, and
protect the files of a barred disk that meets a node which has not heard of the bar.

## Tokens while the directory waits

The command needs a token, and restarted nodes took none before the director had spoken or 40 s had passed ([bug 362](bugs/362-blackout-waits-for-the-directory.md)). With no limit on the director's wait,
those 40 s would have revived revoked tokens, so they are gone too. A node is now sure once it has merged the saved lists of over half of the nodes, not counting empty folders.
The director holds a revocation's answer until every such majority has two nodes that have saved it. It also logs whatever its node knows and its log lacks, so a directory that goes on from old disks revives nothing.

| Option | Outcome |
|---|---|
| The study's quorum: over half of the machines, and one more | That is four of four, so one dead machine would block every revocation. Half, rounded up, and one more has the same overlap. |
| Counting machines | A machine with one dead node would need a rule of its own. Disks belong to nodes, so nodes are counted. |
| Waiting in the gateway | It would miss the Rust client and restores. |
| Holding back the directory's log | It would stop the shard's other objects. |

Two limits remain. In a cluster of four or five, two old disks and a node that missed the revocation are a majority, and take the token until the fourth is back. They look exactly like three whose fourth is dead, and
those must take the operator's token. And the overlap is counted in one map, so it does not cover a majority of a long outdated map that starts cut off from everyone else.

## What went wrong on the way

- The first drain of two lost nodes stalled for 30 s. A stand-in had taken one's seat, so the map named a member that was neither a voter nor yet down. The director now waits for no newcomer that is being drained.
- Twelve of the first hundred seeds hung. The first guess was a node that could not start on a full disk. In fact the storm had a blackout of its own, the shards rightly waited, and the simulated operator was not yet looking.
- Two tests of folders from an earlier world with no id had passed only through the 30 s limit. Such a node answers, and its vote does not count, so `status` has a line for that too.
- Seed 100908 left a shard with its heir for good, and the word and the pace of returns were both suspected wrongly. The map had gone from `[6, 7, 8, 9]` to `[4, 6, 7, 8]` and back while node 4 was dead.
  The owner compared the map with the voters alone, which had never changed, so the log went on preferring node 4. It now compares the logged target too. 7cc21189 made the same comparison.

## A second loss in mid-change

A review suspected that a shard could stall if a second disk was lost while the first was being replaced. It did, for good: the outgoing voters needed a rescue, and the newcomer had the longest log, so only it could win.
But it never gave up its own node's old seat, since that takes 3 s of the node's word, and no node sends itself any. Its old seat now counts as a barred one does. A rescue still needs both survivors, so it is as safe as any other.

Random seeds had never met that moment. Two tests now lose disks at eight moments of a replacement and of a move, among four and five voters, with and without a power cut.

## Tests

`crates/log/tests/log/two_disks.rs`, the stories in `lost.rs` and `tokens.rs`, and two tests on real processes in `crates/cli/tests/membership.rs`. One storm in eleven draws two old disks (`crates/sim/src/faults/old_disks.rs`).
With the 30 s limit put back, three of the seeds 5, 16, ... 1,094 lose an acknowledged change.
