# A failed `_init`, and the beat of a timer

## `_init`

An object whose `_init` had failed answered from an empty state, with the error only in the log.

Failing the spawn would not do: `_init` may wait for minutes, and scripts spawn without waiting. Storing the error would
need a new record, and a lookup on every event. Instead the object simply stays parked with its `_init` timer set, which
failovers, splits and backups already keep. An event brings the timer forward and gets that try's error, so a fixed script works
at the very next event, and objects that work pay nothing.

**A wrong guess:** the first version refused parked sends too. A review on a real cluster showed that a paused node could
then lose a send, by making `_init` time out. Sends now wait through the failures that a fault can cause. They do not wait
through a script's own errors, because they would hold up their creator's other sends for good.

## Phase

The shard's clock counts only time that has surely passed, so that no sleep is short. A new owner counts from when it
applied the last entry, and it may apply that only after the election. On five real nodes, with the owner of a one-second timer
paused six times, the ticks moved by 304 ms at the first pause and by 1,768 ms in all.

| Option | Outcome |
|---|---|
| A better estimate from monotonic clocks | Not built. It would still lose a commit's delay and 2% of the outage each time, for good. |
| Advance the shard's clock by the wall clock | Not built. A wrong wall clock would end sleeps and keys early. |
| Log the loss that the wall clocks show, and move only repeating timers | Chosen |

The same run then moved the ticks by 10 ms in all, over a dozen takeovers. Each can lose up to a millisecond in rounding.

The price is that two owners' wall clocks, if they differ by under a minute, move a repeating timer by that difference. A
larger loss is taken for a wrong clock and ignored, so a daily reward cannot come hours early.
