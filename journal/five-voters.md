# Five voters in three zones

## The problem

Four members cannot be spread over three zones so that any two zones hold three. In a study of 7cc21189, losing one zone of three failed 44% of requests until it was back.
Every surviving node failed `/readyz`, so a load balancer would have stopped the rest too.

## The options

| Option | Outcome |
|---|---|
| Four voters, and commits on two | Not built. It breaks the promise of three synced copies. |
| A fifth member that votes and keeps no data | Not built. With a zone down, some shards would have two copies. |
| Five voters everywhere | Not built. Four machines could not run it, and every world would pay. |
| **Five as 2, 2 and 1, where a shard's reach has exactly three zones** | Chosen. Other worlds keep four. |

The count follows from the nodes that are not down or draining. So a world changes over as it upgrades or grows, and goes back to four while a zone stays away. Every world is founded with four, which keeps
the founding map that releases computed. `found` and `up` wait for the fifth. Zones come from the map, so a world that was founded without them gets them only from machines that join.

## One rule for both sizes

Any quorum of *n* voters includes one of *n* - 2. Elections, rescues and the refusal of `--lost` all ask for that many *witnesses*: members that cannot have forgotten anything.

| | Four voters | Five |
|---|---|---|
| An election needs this many that have caught up since they started, or else every member that has its copy | 2 | 3 |
| Survivors that are rescued | 2 | None. Three are a quorum, and two may have missed a commit. |

So among five, an election that counts one restarted member needs four votes, and one that counts two needs all five. Taking any four votes would have brought back [bug 11](bugs/11-two-old-disks.md).
The price is that a restart while a zone is down makes that node's shards wait for the zone, unless their copies have been rebuilt.

## What elections alone did not cover

**The first guess was that only elections had to change.** Reading the other uses of a quorum found four more ways for a single old disk to lose a change among five.

| Way | Fix |
|---|---|
| It helps to elect an owner, forgets that, and gives the deposed owner a quorum | A restarted member ignores an owner until witnesses have confirmed that owner's term since (`group/rejoining.rs`). It costs one round trip. |
| It forgets a vote in an election that a late canvass then completes | A candidate counts no voter that has heard an owner since the trial |
| It goes back between the trial and the election, where only the trial was judged | Both rounds are judged |
| It is sent a shard's first snapshot, or replays a split, and takes itself for a member with no past | Only a disk that got its id in this boot may, or one that had caught up before the split |

The first also lost changes among four, with two old disks and a paused owner. The first two have tests that fail without their fixes. The last two were reasoned, and have no test of their own.

Outside the log, a deploy waited for all followers but one, which would have taken 8 s with a zone down. It now waits for two. A client's two links go to different zones, and an heir in its owner's zone comes last.
Seed 700210 found a shard that waited and never said for whom, since the member that it named changed as each trial's votes came in. The wait is now noted when the trial is over.
The log's seed 2003, of four voters, found a shard that waited for ever for a seat whose disk held the next one, with no record of giving up the first. A later seat now shows that the earlier one is lost.

`/servingz` is the balancers' check. A zone that is cut off still hears its own machines, so the check asks whether the node hears an owner of any of its shards.

## On real processes

Six nodes in three zones took 300 checked requests a second over HTTP, on three busy cores. Callers avoided the failed zone. Two zones in turn were killed, brought back, cut off and healed.
The second stayed dead for 40 s, past the rebuilding of its copies. None of 30,180 requests failed, and nothing was lost or doubled.

| Longest wait, ms | Killed | Back | Cut off | Healed |
|---|---|---|---|---|
| The first zone | 549 | 151 | 402 | 92 |
| The second | 301 | 74 | 295 | 136 |

A second run, beside other tests on the same cores, had no failure in 29,374 requests, and a longest wait of 759 ms.
A world of 20,000 objects that 7cc21189 had founded in three zones changed over within 5 s of its upgrade. It then lost a zone with no error, and a longest wait of 300 ms.

## On separate machines

Fifteen one-core machines in three zones took 75,000 events a second. The first zone's outage failed no request. Five seconds into the second's, one of two clients began to fail every request, until that zone was back.

A client cannot tell a dead zone from ways that are cut off, so it leaves a healthy way every second and a half, and shuns it for a minute. By the second outage every live machine was shunned. A way that refused a dial was not,
so the client went round the dead machines, and it also left its last link. A test of the grid with that history had a gap of a second in one seed of eight.

A client now leaves a linked way only while the other is linked too. Every failed dial shuns its machine, and among shunned ones it tries the oldest first. A second run on those machines then failed no request in either outage, and its longest wait was 795 ms.

## The cost

Six nodes on six machines shared eight cores and one disk, on a host that was also compiling. Runs alternated. Figures are thousands of answers a second for each core.

| Load | Four voters | Five |
|---|---|---|
| The standard mix at 200,000 a second, for 5 s | 57, 56, 52 | 47, 56, 60 |
| The same for 8 s; for 20 s | 53; 52 | 53, 55; 51 |
| Purchases at 80,000 a second | 32, 27 | 23 |

On the mix the difference is within the noise. Purchases log more, and their one run served about a fifth fewer.

The tail was worse in every pair. Over 20 s the mix's p99 was 93 ms against 58, all from a few bad seconds. Those came sooner and oftener with five, which fits rounds of snapshots on the one disk. They were not traced.
