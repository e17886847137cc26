# Hosts that withhold cores

**Problem.** On fleets of virtual machines, the hosts withhold up to five of a machine's eight cores, for seconds or minutes. About a tenth of the machines are slowed at any time.
[Lending](slow-machines.md) was made for one machine that stays slow. On these fleets it did harm.

| Seen on `685fb724` | Cause |
|---|---|
| On 49 machines with one shard for each node, 318 shards changed hands in 20 s. Most refusals came from borrowers. | A borrower was judged by its machine's mean, and a node is one thread. A borrowed shard doubled one node's load, and that node then passed a shard on. |
| Nodes refused work at 30% of a core, by the count | The count is a third to a sixth of the real time. So the director saw room where there was none. |
| One of four nearly full nodes fell behind, and lent all its shards. The other three refused 20 to 30% of the city's requests for a minute. | A lender stayed empty for a minute whatever its borrowers suffered. While they were full, that minute kept beginning again. |

## The model

`directory/tests/hosts.rs` has the real director and meters, and 49 machines of five nodes. A tenth of the machines keep 35 to 70% of their speed, for spells of a few seconds or half a minute.
A node fills at 30% of a core by the count. A handover costs the new owner 0.4 s of the shard's work, and a machine that is very slow hands all its shards over by itself.
Those proportions were read from the fleet's logs. The model has no throttle and no switch, so it ranks rules and predicts no fleet's errors.

Each cell is the percent of work that was refused in two minutes, and the handovers, as the mean of three seeds. The load is the mean node's part of its capacity.

| Rules | Load 0.6, spells of 4 s | 0.6, 30 s | 0.7, 10 s | 0.6, 10 s, one shard a node |
|---|---|---|---|---|
| No director | 0.89; 863 | 0.41; 162 | 1.71; 377 | 1.30; 83 |
| The old rules | 1.37; 2,724 | 0.05; 809 | 2.83; 1,706 | 5.54; 334 |
| **The new rules** | 0.42; 1,972 | 0.03; 432 | 0.52; 851 | 1.29; 89 |

So the old rules were worse than none, unless slowness lasted. The next table leaves one change out at a time. Its rows come from two drafts, so each gives its own pair of figures.

| Change | Without it, and with it |
|---|---|
| After 2 s of calm, a lender takes shards from nodes that are late or refuse work. Each relapse doubles that time. | 1.00% and 0.52% in the first column |
| A borrowing node must stay under the limit for heat, and its thread must have the time, by the real clock | 1.89% and 1.29% in the last column. 1,652 and 851 handovers in the third, though with 0.38% refused against 0.52%. |
| A machine lends half of its shards at a time, unless it is very late and also refuses work | 2,312 and 1,972 handovers in the first column, measured with no exception |
| A loan for heat excuses a machine's delay only if most of its nodes took part | 0.48% and 0.42% in the first column |

A node reports how much of each second its steps take. The director prices a shard's time by the ratio of that to the count on the middle machine.
The third column was measured with a bound of 90% on a borrower's time. The bound is now the whole second, since a busier node batches more.

## What gained nothing

| Guess | In the model |
|---|---|
| A shard should be lent to the member that already has it | No change |
| A loan for heat must gain half of the shard's load, so that no shard is passed round | No change, once the borrowing node was bounded |
| A partner should wait before it passes shards on | 0.52% against 0.48% |
| A full node's shards should keep their highest cost, since it serves less than is asked | 0.50% against 0.33%, with two shards a node |
| The borrowing node's own delay should count, beside its machine's | No change |

The code of those five was not kept.

## The throttle hid the sickness

On 100 machines at 10.4 million events a second, nearly all of the 0.3 to 0.7% of errors were requests that clients refused themselves, on a slowed machine's word. The logs of two runs show three kinds of spell.

| Spell | Seconds of throttle, summed over the machine's shards | Why |
|---|---|---|
| The machine became sick within about a second, and handed everything over | 8 to 30 in most | Its heirs usually refused nothing. |
| It was throttled and never sick, until the director lent its shards or the host relented | 30 to 210 | The throttle aims at frames that are 45 ms late. A slowed switch is late mostly with others' traffic, so the shards refused about half of their load. That kept round trips just under the limit for sickness. |
| It took everything back 6 s after its sickness, and relapsed | 5 to 88 | An empty machine looks well. The director knew nothing of its sickness. |

| Change | Its gain |
|---|---|
| A shard is excused 250 ms of lateness, while the node's log peers are on time and the shard has under 1.5 times its usual load. | In the throttle's test, frames that are 250 ms late cost no request. In the simulator, one of five machines lost 70% of its speed, and 115 requests were refused where 133 had been. The model has no throttle. |
| A sick node says so, and the director turns what it has handed over into loans. They last 15 s, and then return an eighth at a time. | In the model, a machine that stays slow caused 4 handovers in 45 s, where it had caused 158. With spells of 4 s, refusals rose from 0.39 to about 0.46%, since heirs stay full for longer. |
| A partner passes shards on only if its threads are busy for two thirds of the time, and the next machine passes none further. | 954 handovers became 737, at a load of 0.5. A city's fill on 32 machines had set off hundreds. |
| A late node whose thread rests for a third of the time is not hot. | None in the model. That city had lent and split shards at 12% of a core against a mean of 10%, because one object's queue refused. |

For these figures, a machine in the model is sick only while it is full. A hold of a minute for the sick had fewer handovers, and slightly more refusals.

## Real processes

Six machines of two nodes ran `world` on eight cores of one host, with logs in memory. One machine was then confined to a core that it shared with busy loops. No answer was wrong.

| The slowed machine | Build | Errors | Its requests' waits |
|---|---|---|---|
| Shared its core with two loops, at 66,000 a second | `685fb724` | None | Up to 260 ms, and usual again after 15 s |
| | A draft of `8781c8b4` | None | Up to 215 ms, and usual again after 23 s |
| With five loops, at 90,000, twice each in turn | `685fb724` | 12,514 and 4,698, of 2.7 million | Up to 2 s, for the first 3 s |
| | A later draft | 10,099 and 13,412 | The same |

**These runs show no gain.** Their borrowers had room, and the slowed machine's threads starved before its frames were late, so neither new rule came into play. A mild delay now lasts longer, since shards leave in smaller steps.
In the second case the machine became sick 1 to 1.7 s after the fault. By then its backlog was near its deadlines.

A node could call itself sick as soon as it does much less work than it lately did with ease. That was not built. It would gain about half a second here, and it cannot know whether its heirs have room.

## Slight delays

On 484 one-core machines, `d5e84c5f` handed over 2,300 shards in three calm minutes, with 0.012% errors. The loans that were logged were for delays of 10 to 30 ms, against a usual 4.6. Such a loan hardly pays, and its borrower may later inherit too much.
Two changes followed, each with a test that failed without it. Neither has run on such a fleet.

- A machine that refuses nothing lends only if its delay is 10 ms above the usual one. In the test, a machine at 9.5 ms against 3 had caused 21 moves in two minutes.
- Heirs were not dealt again below an eighth of a core by the count, so borrowed shards kept whatever heir they had. They now are, if the node's thread is busy for a third of the time.

## Planted mistakes

With the old rules of `slow.rs` and `heat.rs` put back, the four first tests of `hosts.rs` failed. With a sick node's shards not turned into loans, the case of `a_machine_that_its_shards_make_sick_does_not_get_them_all_back` had 158 handovers, where the test allows 5.
The throttle's test runs its case both with punctual peers and without, and requires a limit in the second.
