# `_init`, `_upgrade` and timers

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

The same six pauses then moved the ticks by 10 ms in all, and by 7 ms in a second run. Each takeover can lose up to a millisecond in rounding.

The price is that two owners' wall clocks, if they differ by under a minute, move a repeating timer by that difference. A
larger loss is taken for a wrong clock and ignored, so a daily reward cannot come hours early.

## Timers with ids

A timer's id is part of its name, after a `/` that no handler's name can hold. So the log, snapshots and suspended handlers
kept their formats, and "one tick at a time" holds for each id with no further code.

An object's timers were a list. With 10,000, each change would move up to 880 KB, and a turn may make 1,000 changes. A tree
for every object would take about 1.2 KB for a door's one timer. So eight or fewer are a list, and more are a tree. These
sizes are worked out, not measured.

## Timers with arguments

`world.after(60000, "_pay", avatar)` replaced the last avatar's timer, and nothing said so. A warning could not tell that from a
door that puts off its closing, but the arguments can: a door has none. So a timer with arguments and no id is its own.

The owner names it `_pay#` and the shard's revision when it is set. The script's call is unchanged, so suspended handlers still
replay, and no record has changed. The number has a fixed width, so timers that are due together fire in order, and `cancel` finds
them as one range. A random id from the script was not built: it would have changed the notes, and the order.

## Watches

A pet whose watch called a kennel and then destroyed itself was adopted once for each step of its owner. Claims alone would
not do: runs that sleep or that claim nothing could still end out of order. A watch now shares the table that gives
`world.every` one tick at a time. `_watch_lost` counts as a run, or an older view could undo what it had set.

## Upgrades

`_upgrade` is `_init`'s mechanism under another timer, so parking, retries, failovers and backups came with it. Running it
for every object at deploy was not built: it would cost a write for each of millions of idle objects.

| Where an object's version is kept | Why not |
|---|---|
| A hidden field of its state | `self.state = {}` would wipe it, and every reader would have to hide it |
| A field of the object's record | Every object would pay for it, and old snapshots could not be read as they are |
| A table of its own, for versions above 1 | Chosen. An object whose script is at version 1 pays one comparison for each event. |

A rollback does not lower the version. Otherwise a deploy, a rollback and a second deploy would run "multiply by 100" twice.
[upgrades.md](upgrades.md) has what an upgrade waits for, and what happens when it fails.
