# Bug 355: creators' large values take the cores from other creators

**Open.**

## How it showed

`harness local --extras throng --mix purchases --kinds kill --hold-s 30 --seed 2` breaks `carries-on`, on three cores and on five. For the first 20 s, until the twenty creators
have filled their budgets, the operator's purchases take 1.5 to 2 s at the median, and those with a deadline of 2 s time out. Before and after, they take 30 to 70 ms.

## Cause

It is not the failed node. With `--kinds calm --direct` the delays are the same. All five cores were busy, each node's core thread waited for a processor as long as it ran,
and frames came 200 to 300 ms late.

A creator's turn is charged for its scripts' time, and four units for each byte that it logs. But a charge only ends the turn: while no other creator has work in that shard,
the next begins at once. So nothing limits the rate of its bytes to the log, to three followers and into snapshots, and a purchase
queues behind them at each leg. The throttle holds back only clients, and this load comes from timers.

## What was tried

The charge for a logged byte was raised from 4 units to 40, 400 and 4,000. In the marked test two of the modest creator's three writes time out at 4, and one or two still did at each of the others.

## What a fix needs

A rate of bytes for each creator's turns, which falls while frames are late. That is a new mechanism, and it was not tried. No smaller fix is known, and a rate that is set wrongly would slow every creator. The checker is unchanged.
Whether 62b93f0 is as slow was not measured: on nodes of 1 GiB it has no budget to keep it alive under this load.

## Test

`creators_whose_large_sends_fill_the_cores_time_no_modest_one_out` in `crates/sim/tests/stories/transit.rs`, which is marked. It makes twelve writes, since a small change of timing let its first three pass.
