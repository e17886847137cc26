# Bug 355: creators' large values take the cores from other creators

**Fixed,** for creators. The operator has no share, as it has no quotas.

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

## Fix

Each creator's account in a shard now counts its traffic as well as its time (`owner/schedule/account.rs`): logged bytes, large values that it sends to followers, and 64 bytes for each message.
A client's request brings 1 KiB with it, since the throttle already holds those back.

The node's gauge of lateness sets one *share* for all creators (`intake.rs`). There is none while frames are on time. Once they are 15 ms late it halves every 50 ms, from 64 MiB to 64 KiB a second,
and it doubles in each calm second. So no rate has to be guessed for the hardware, and the heaviest creators meet it first. A queue that is a second ahead of the share leaves the rounds until it is not.
A guest pays for the turns that it starts at another creator's objects, and gets no room there while it is ahead.

That much passed the test, but by luck: with the flood begun at eight other moments, four timed out. A count of bytes by kind of message showed why.

| Leak | Cure |
|---|---|
| Letters that found no room went again every 50 ms, uncounted, and were up to two thirds of all bytes | A creator's channel goes again only as fast as the share allows |
| Twenty least shares were still more than the machines could carry | A rest is longer for each other creator who rests on the node |
| A window in which too few peers were heard counted as calm, so the share rose just when the node starved | Such a window changes nothing, and one very late window is enough for a cut |

The test then passed at 24 moments of 24. The modest creator's writes have 50 KB each, so it meets the share too: most took 30 to 600 ms, and the slowest of each run 1.5 to 5.6 s.
Letting the share grow back more slowly while many rest made all of them take seconds, and was dropped.

| Another way | Why not |
|---|---|
| A fixed rate | It would slow creators on large machines, and do nothing on small ones |
| Cutting at the throttle's 45 ms | A purchase crosses eight legs, so it would still take a third of a second |

A handler's later turns are charged to its object's creator, even if a guest started it.

## Test

`creators_whose_large_sends_fill_the_cores_time_no_modest_one_out` in `crates/sim/tests/stories/transit.rs`. It makes twelve writes, since a small change of timing let its first three pass.
