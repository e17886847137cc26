# Running a creator's tests

## Problem

A creator needs to see what a script does when another object is slow or out of reach, in milliseconds and with no
cluster. The answer has to be the one that a real cluster would give.

## Options

| Option | Outcome |
|---|---|
| A stand-in `world` table written in Luau | Not built. It would repeat the rules for turns, offers, ages and timeouts, and drift from them. |
| The real core in the simulator, cutting off the object's owner | Not built. The shard fails over and the object answers again, so the script sees a delay and no error. |
| The same, cutting off all four of the shard's voters | Not built. In five nodes that also stops the script under test. |
| The same, with the troubled region on four nodes of its own | Chosen. |

The shard map is fixed when the simulated cluster is founded, and a test names a region only when it calls `sim.cut` or
`sim.slow`. So the runner stops the test there, founds a world with that region apart, and runs it again from the top.
Runs are deterministic and their output is kept until the end, so the creator sees one run. A test that troubles `k`
regions starts `k + 1` times.

## Figures

One run of `lanternfall test examples`, in a development build on a busy 32-core machine:

| Tests | Each took |
|---|---|
| Under a second of virtual time, with no fault | 3 to 13 ms |
| With a region cut or slowed, or a crash | 20 to 48 ms |
| 61 s of virtual time | 114 ms |

An idle hour of virtual time took 4.0 s, because the simulator runs every heartbeat. That is the price of using the real
core: a test of a daily timer should shorten its period.

## What went wrong

`check` and `test` first compiled on the main thread. The compiler can overflow that stack within the limit on a source's
size, which is why servers compile in a child process, so both commands now run on a large one.

The auction's test cut a bidder off as soon as her bid was answered, and then read her coins. On most seeds the trade's
verdict was still on its way, so the coins stayed reserved and the read timed out, as the rules allow. The first guess, that
the directory was moving the region, was wrong. Any creator would meet this race, so the runner now lets 2 ms pass after
each answer.
