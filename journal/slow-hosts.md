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
