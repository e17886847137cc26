# Timers that make up a stop

## The problem

A shard's clock counts only time that has surely passed, and no process can count a stop of the whole cluster. A report about another system suggested the input: two timers due
after 80 s, and a stop of 70 s. Both ran after 151 s. So an hour's maintenance moved every auction's close and every daily reset by an hour. They now run after 80 s.

[timers.md](timers.md) had rejected the wall clock, since a wrong one would end sleeps and keys early. Both halves of that still hold, for one clock and for keys.

## What moves

| Option | Outcome |
|---|---|
| The shard's clock leaps | Rejected. Keys would expire and deadlines pass before anyone could retry. |
| Each timer's due time is moved back, as ticks are after a failover | Rejected. In a shard younger than the stop the times fall below zero, which loses their order and a missed tick's beat. |
| A second clock that runs fast until it has caught up | Rejected. A timer that was set meanwhile would fire early. |
| A second clock that leaps once, before the new owner serves | Chosen. It is one logged number, whatever the count of timers. |

Sleeps share one ordered set with the deadlines of other waits, so they stay on the shard's clock and the leap moves each. Those that are then overdue end in order, a millisecond apart.
Timers that were missed by over a second fire in order at 5,000 a second for each shard. Later timers wait behind them, since a gate must not shut before it has opened.

## Whose clocks

Every frame of the log carries its sender's wall clock, in six bytes, so a new owner has its voters' readings when it is elected and asks no one.

**A wrong guess:** it seemed enough to have three members agree on the time after the stop. But the time before it was the last owner's alone. If that clock was an hour behind,
three right clocks agree that an extra hour has passed. So an owner also keeps in its log what three members agreed on, and writes it again only when it has moved by 50 ms or more.

No tolerance defines agreement. The start is the third-lowest reading, and the end the third-highest. With four readings, one wrong clock changes nothing. With three, or with two wrong,
the stop can only seem shorter. The three must span two machines, since members on one share a clock. So a cluster on a single machine makes nothing up.

**Another:** repeating timers kept their beat by the two owners' clocks, for up to a minute. An owner that was 30 s off brought a tick 30 s forward, which is one wrong clock firing early. A first fix took
any figure between the members' earliest and latest, and with two wrong clocks that range was hours wide. It is now under a second, and at most 0.3 s beyond what the members allow.

**A third:** owners compared the clocks once a second, and a restore's end leaves a shard with no agreed time. A stop within that second was not made up, so timers
came 8 s late after a stop of 8 s. An owner that has none now looks at the end of every turn, and logs it with the entry that ends the restore.

## What it costs

- A stop is made up short by up to 0.3 s and the clocks' differences. A loss under half a second, as in a failover, is not made up, except in the beat.
- If a new owner has only three readings and one is wrong, that stop is not made up later.
- The stop for the upgrade from 7cc21189 is not made up, since that release logged no agreed time.
- Snapshots have format 5.

## Tests

`crates/sim/tests/stories/stops.rs`. One storm in six begins with a stop of 2 to 128 s and a wrong clock, which `check/stops.rs` judges. The storm then runs with the two clocks apart, so code that confuses them fails the other checkers.
Storms no longer make three members' clocks wrong in the same direction.
