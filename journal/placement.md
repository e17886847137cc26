# Placing shards by cost

**Problem.** Shards were placed by count, and split only when nodes joined. So a hot or full shard stayed so in an idle cluster. On 0.3.0:

- Three busy regions in one shard had 41% of their requests refused after 150 s.
- A shard refused growth at 134 MB, in a cluster of 17 GB.
- Timers counted as no load, and a crowd that moved every 70 s had a quarter of its requests refused.
- A node held data of 12% of its memory, and a shard of 485 MB took 1.5 to 2.5 s to fail over.

## Choices

The rejected options were reasoned, unless a figure is given.

| Question | Rejected | Chosen |
|---|---|---|
| What is CPU? | Time. A busy machine batches more, so it uses most of its core at any load, and a simulation could not replay it. | The counted price that `top` uses. A piece of work costs one more addition. |
| Which regions have it? | A table of regions, which costs each event a lookup | The 256 samples a second that `top` already draws |
| Which regions have the bytes? | A running total for each region, with a row for every avatar | A sampled walk in slices, only of a shard that is nearly large enough to split |
| What relieves a hot node? | Swapping homes, which cost up to eight copies, once a minute | A loan, then a split, and last a move |
| Does a loan end? | Never, which saves a handover | When the home has room. An idle cluster then has one state, and a new director can read the loans from the map. |
| What evens out data? | Loans, which leave the copies where they were | Homes, with an empty shard counting as a third of a full one. That also gives a joiner its share. |
| Where is the plan kept? | New fields of the map, which every old client decodes | The order of the members, and the homes |
| Who spreads a failure? | The director, afterwards | The order of heirs, which is dealt by cost beforehand |
| What bounds memory? | A budget that each shard could fill together with its reserves. That is what left an eighth. | The same budget for one shard, and a bound on what all of a node's really hold |

## Memory

A node's own data may be 35% of its usable memory, which is a third of 4 GiB. With avatars it may be 42%, and with everything else 50%. Three heirs each take a third of a failed node's, so the ceiling is 67%.
The last third is for the allocator's waste, snapshots, logs and replicas. A snapshot takes twice its shard, which is why shards must be small for this to fit.
Inherited shards count only towards the ceiling. Otherwise a failure would stop the growth of three other nodes' shards.

The reserve for a takeover is a fixed third. Having the director tell each node its real bequest would make a budget depend on the director.

## Damping

A node is relieved above 1.25 times the mean, and only down to 1.12. A loan must leave the borrower with 5% less than the lender had, and a change of homes must lower the sum of the squares of the nodes' sizes.
When load reaches all nodes at once, the first to report looks hot. So even an overloaded node waits 0.7 s, which is longer than the others' windows.

## What failed

| Guess | What happened | Now |
|---|---|---|
| Every request is a piece of work | Frames, other nodes' reads and requests for missing objects join no queue. Two seeds found a hot node that cost nothing. | They are priced where they enter. |
| Any shard has a name that is soon found | Backups and listings tried names until one fell in each shard. With a shard of one slot, that takes four billion tries, and two seeds hung. | `region_at` undoes the hash. |
| The rule for heat can replace the passing on of a slow machine's loans | Its partners stayed at 87.5% of their capacity in the test that allows 85. | They pass shards on, as before. |
| Passed shards can return like any other | 206 moves in an hour, where the test allows 126 | They stay away while their machine has its share, and a relapse lends only half. |
| An overloaded heir is a slow machine | It was shunned for a minute after each restart of its neighbour. | The rule for heat has the first try. |
| A node at 70% of a core may split at once | A rolling restart split shards for good. | Only a node that suffers does, and never for an inherited shard otherwise. |
| A node's wait may start again whenever a report is under the limit | Chance decided when a node at the limit was relieved. Of 2,000 nodes' decisions, 33 to 39 came in the third minute, where the test allows 19. | The wait goes on until the node is halfway to its ease. That leaves 19. |
| An heir in the story of a full cluster may reach 67% | The limit was raised for a run that had 66%. But that run failed a node while seven of the last one's shards were still away. | The story waits for them, and allows 62% again. |
| Heirs should be compared with their own load | An even load that came and went changed the map, and a full node's heir got over 62% of its memory. | Only the bequests are compared, in two reviews in a row. |

A review found [five more faults](bugs/README.md), numbered 8901 to 8905.

A reign has six bits for its shard's splits, which splits for joiners could never fill. Splits by hand can, so the director stops at 63.

## Figures

These are single runs of a debug build, with four or five nodes and their driver on four cores of a very busy host. Logs were in memory. The loads that need CPU were scaled to 1.5 times what one node answered.

| Case | 0.3.0 | Now |
|---|---|---|
| Three hot regions in one shard | 41% refused | None refused. Two splits and two loans took 3.5 s. |
| Timers in one node's shards | 64% of ticks ran | All ran, after three loans |
| A crowd that moves, every 70 s then and every 25 s now | 25% refused | None refused, and a longest wait of 264 ms |
| Forty regions of one shard grow | `limit` at 134 MB | All 282 MB were taken, in seven more shards |
| 485 MB that begin in one shard, and a failover | 1.5 to 2.5 s | 465, 483 and 630 ms |

The model of a cluster has the real director, meters and reports. One region in a hundred has a hundred times the load of the others, and the mean node uses 40% of a core.

| Nodes; regions for each | The busiest, against the mean | After a minute | Splits; loans; moves |
|---|---|---|---|
| 2,000; 200 | 2.75 | 1.26 | 99; 967; 90 |
| 200; 1,000 | 1.40 | 1.22 | 3; 25; 0 |

Those figures leave out a node of whose load one region has four fifths.
Under a load that does not change, the first case still has 12 to 19 decisions a minute for a few minutes, as nodes at the limit cross it.

### At full size

These are single runs of commit b86b2171, in a quick build on a 32-core machine, with logs in memory. [Failovers under load](failover-phases.md) have their own page.

| Case | Result |
|---|---|
| Three hot regions in one shard, at 13,275 a second | 14,381 were refused, and none after 15 s |
| 9,017 ticks a second in one node's shards | All ran, from 15 s after they began |
| A crowd that moves every 70 s | 0.34% were refused, in 3 of 207 seconds |
| Forty regions of one shard grow | All 282 MB were taken, in 23 shards |
| 200,000 objects of 4 KB in one node's shards | All were taken |
| 200,000 objects of 2 KB that begin in one shard, and a failover | 391, 410 and 420 ms, once it had split |
| Four nodes of 4 GiB are filled to 30.6%, and one is killed | Each had 32 shards and 2.2 GB resident. The longest wait was 774 ms, and an heir's peak 3.2 GB. The node was ready again, with all its shards, after 12.4 s. |

An earlier fill got `limit` at 24.5%, while one node had a third of the others' memory in use, and it gave up after twelve refusals. Why that node had less was not found.
Some probes of the failover that followed got no success in 15 s. They added a field to a full creator's objects, which probably explains that, but their errors were not kept.

### The goals, on `8781c8b4`

These are single runs of a quick build, with logs in memory. The crowd, the failovers and the restart had eight cores to themselves. The other real runs had three cores of a host whose load was about 80.

| Case | Goal | Result |
|---|---|---|
| Three hot regions in one shard, at 7,774 a second | No refusal after 15 s | 6,308 were refused, and none in the second 15 s |
| 6,910 ticks a second in one node's shards | The same | All ran, from 15 s after they were made |
| A crowd that moves every 70 s, at 7,686 a second | Under 2% refused | None. On the three shared cores, **17%** were. |
| Forty regions of one shard grow | No `limit` | All 282 MB were taken, in 23 shards |
| 200,000 objects of 4 KB in one node's shards | No `limit` | All were taken |
| Data grows to 30% of all memory, and a node fails | It serves | The story passes, with nodes of 1 MB. The real fill above was not run again. |
| 200,000 objects of 2 KB that begin in one shard, and a failover | Under 0.6 s | 286, 472 and 406 ms |
| An even load for an hour | Nothing moves | So in the model. **No real hour has been run.** |
| One node of four stops at two thirds of the peak | 350 ms, and no failure | No failure, but **316 to 427 ms**. [Eight of fifteen](failover-phases.md#what-makes-a-failover-slow) met the goal. |
| A rolling restart at 70% of the peak | No failure | None, and a longest wait of 135 ms |
| Bugs 2006 and 4003 | Their tests pass where a cure exists | They pass after a cut, and after a pause with a generation counter. With no counter they stay marked. |
| 2,000 nodes with skewed regions, in the model | 1.3 times the mean | 1.26 |

An heir in the story of a full cluster came to hold 63% of its memory, where the story allows 62. The deal had counted only the shards' data, so it now leaves a tenth for their kinds and sessions.

## What a plan costs

For 2,000 nodes there is at most one plan a second, and it takes 12 to 26 ms in a debug build on a busy host.
Nearly all of that visits each of the 8,000 shards: 2 ms to note who is involved, 3 to copy the map, 5 for the survey, and 3 to 10 to compare members. Choosing what to do takes under 3 ms.
At first a plan ran on the director's core, so that node's events waited for it.

| Option | Verdict |
|---|---|
| Keep the survey up as reports come | Not built. Its figures depend on the time too, and it is only a third of the cost. |
| Make the plan in slices | Not built. Five steps would each have to stop and go on, while reports change their input. |
| **The planner leaves with a job for another thread** | Chosen. The core moves one box, queues the reports that come meanwhile, and saves a change that has been worked out already. |

A plan is dropped if an operator has changed the map meanwhile. The planner then reads the loans from the map, as a new one does. The simulator gives each plan up to 30 ms, so its joins and drains fall into that window.

## Shards that return

A node took back about two shards a second, which was 15 s for 32 of them, and `/readyz` gave up after 10. A second failure in that time gave an heir 66% of its memory.
The rests between returns now shrink as a node has more shards, since each is then smaller. `/readyz` waits for as long as they keep coming.

## Left as it is

- Both halves of a split keep all kinds and sessions. Those count towards the node's memory, but not towards the bytes by which shards are placed, since no split would lessen them.
- One creator's load or data can split its shards up to the bound.
- The test of 2,000 nodes allows 19 late decisions, and had just that many when they were last counted.

Two changes come from reading, and no run has shown their gain. The log weighs a shard by the larger of its snapshot and its log, since their sum could make a full heir stand 2 s late.
A borrowed shard rests for 5 s before it is lent again for slowness, since a fleet's logs showed shards that went to and fro within 3 s.

## In the simulator

Of the seeds up to 600, the 120 whose number can draw crowds kept every promise. They had 7 splits for heat, 235 for size and 70 by hand, with 213 faults aimed at them, and 47 loans and 32 moves for size.
A storm was too short for a move for heat. So seeds now shorten the director's waits too, and some make a hot node's members busy. Of 827 later seeds, which had 44 splits and 8 moves for heat, three failed.

| Seed | Cause |
|---|---|
| 9200345 | [A split of the director's own shard](bugs/9202-a-split-blinds-the-director.md) made it forget every report. |
| 9200112 | [A read missed a write](bugs/9000-a-closing-view-passes-an-older-write.md), with no part played by placement. |
| 9200033 | [A wait that the checker could not explain](bugs/9201-an-unexplained-wait-behind-overdue-writes.md), in which the director decided nothing |

Seeds 9210001 to 9210460 then kept every promise, with plans made away from the core. They had 23 splits and 4 moves for heat, 123 splits and 23 moves for size, and 114 faults in splits.

On `8781c8b4` and `8e6b8bd5`, 792 new seeds whose number can draw crowds kept every promise. Only the stormy ones among them have crowds. **The goal of 20,000 is missed.**

| Planted mistake | Found by |
|---|---|
| No floor under which a node's CPU is harmless | The checker `placement`, in seed 7 |
| A shard splits before its last split or move is done | None of 22 seeds with splits for size, nor the model. `a_shard_splits_only_when_its_last_split_or_move_is_done` was written for it. |
