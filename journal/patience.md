# A backlog is not overload

**Problem.** Rolling restarts of 16 one-core machines at 70% of their peak had 0.01 to 0.06% of requests refused, though none had waited for half of its two seconds
([runs](runs/separate-machines.md)). The nodes' logs named the causes. On 64 machines, 468 of 473 throttles began for a queue's wait, many at just over 100 ms.
On 405 machines, 325 more began for late frames, and 303 of those at under 100 ms.

A queue [refused at 100 ms](overload.md#waiting-before-refusing) unless its backlog looked small, had been late for under a second, and had not been full in the last three.
It then refused everything until it held 40 ms of work. A rise in load started the throttle with no grace at all.

## One patience

| Option | Verdict |
|---|---|
| Longer graces | Not built. A backlog that just misses one still loses all of itself. |
| Refuse by each request's own deadline | Not built. Lasting overload would keep everyone waiting for as long as the most patient caller. |
| A limit of one second that falls with time once it is met | Not built. On paper it falls faster than a backlog drains at 70% of the peak, so it refuses all the way down. |
| **A limit of one second, which each refusal lowers by half of that request's time, to 100 ms** | Chosen. A passing backlog loses at most twice its excess. |

Only a line whose patience is used up starts the throttle. The graces and both rules for surges are deleted.

Two clusters ran side by side, each as six machines on two cores of a busy host, with the standard mix. Five machines restarted, 7 s apart. The cores' speeds differed, and each row is one run.

| Events a second | Errors at ffb4cc93 | After | With |
|---|---|---|---|
| 125,000 | 183,887 | 233,954 | The patience, and no shortened steps under a beat. The first three restarts cost 246, against 149,634. The fourth set off loans. |
| 115,000 | 119,472 | 9,070 | Also the rule for loans below, and 800 ms in which a new owner's pace is not judged |

On three cores, neither build had an error at 90,000 or 135,000. The changes were not timed one by one.

On separate machines, a trial build (51c71061, whose commit was not kept) then had 0, 0 and 2,200 errors in three rolling restarts of 16 at 280,000 a second. On 64 at 20,000 each it had 7,410, 15,426 and 842, where the build before it had 47,243, 132,656 and 31,747.
Nearly all that remain there are from a few machines whose waits passed a second before they had lent enough.

## The price

A sudden flood now waits before it is refused. Six machines on one core went from 40,000 a second to 240,000, for 8 s, in pairs of clusters side by side.

| The throttle begins | Thousands answered a second | Timed out, of 1.9 million | Worst p99 in the first second, ms |
|---|---|---|---|
| As at ffb4cc93 | 91, 102, 85, 102 | None | 690 to 750 |
| **Four windows after the patience is gone** | 84, 101, 101, 81 | 14 to 59 | 1,800 to 2,100 |
| Once the line is short as well | 58, 71 | 63, 124 | 2,100 |
| As soon as the patience is gone | 91, 121 | 1, 118 | 1,800, 2,100 |

The p99 was mostly back near the old build's 300 to 450 ms after three seconds, but stayed at 550 to 900 in the last run. No owner was deposed.
The third row rested on a wrong guess, that the throttle would mistake a shrinking line for a loss of capacity. Refusing at the node for longer cost far more.
The fourth gained no more than the noise, and made the limit let go later than its test allows, so it was reverted.

## Loans

In the first run above, a machine was late because it had inherited two shards. It lent all four of its own, three other machines then lent in turn, and over 20 shards moved in 12 s.
Loans went by the number of shards. They now go by requests too, inherited shards included. None may take a borrower past one and a half times the mean load.
A lender that does 15% more work than the middle machine shows what is too much, so its borrower must end with less than the lender had.

Spare CPU would be a better measure, but a busy machine batches more, and so uses most of its core at any load. A shard that is too hot for any partner now stays, and its neighbours are lent.

## Heirs

In the restart with 2,200 errors, one machine twice inherited all four shards of another. A stopping node chose a new heir whenever the last was one tick behind, and a commit never waits for the slowest follower.
So the partner that never lagged collected everything. An heir now keeps its share unless it lags for 300 ms, and gets the shard at a tick when it has caught up.

## Sick machines, again

With these changes but the last, the shards of a machine whose syncs took 350 ms served normally after 1 s. Those of one whose packets left 270 ms late did after 1.5 s. Each ran twice, at 300 requests a second, with no error.
