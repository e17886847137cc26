# Would fewer threads make a turn cheaper?

**Problem.** A node's turn costs about 800 µs however little it carries, against a floor of 170, and [tuning had failed](beat-by-the-waits.md). The floor's program has one thread, no switch, and a write that blocks.
So we supposed that its lead came from fewer wake-ups and system calls. **That guess was mostly wrong, and the turn's cost has not moved** where nodes share a machine.

Runs are of the standard mix on eight cores of a busy virtual machine, which drifts by 10%. "8/4" is 8 nodes on 4 machines. No answer was wrong.

## Where it goes

One profile each of 8/4, in µs for each node's turn, of which there were about 2,500 a second.

| Part | 6 events in a turn | 80 |
|---|---|---|
| The node's own code | 400 | 1,140 |
| The node's kernel time | 110 | 115 |
| The switch: kernel; own code | 100; 45 | 130; 80 |
| The kernel's worker for the write | 70 | 65 |
| Of the kernel's time, sending and taking wake-ups | 135 | 110 |

Six events need about 70 µs when caches are warm. Of the 400, the log's code has 77, the engine 60, the owners 105, and copies, allocation and decoding 120. Only copying and one table's loads pass 2%.
The floor is cheap because its whole turn is a few hundred lines with one log. Ours passes through many times as much code and through sixteen groups, and we take the time to be the fetching of those after each sleep.

## What was tried

| Design | Cores | Verdict |
|---|---|---|
| A machine's switch runs on its first node's thread, at 120,000/s | 3.57, 3.28, 3.39, against 3.50, 3.28, 3.55 | Removed. It gains nothing, and that node's pause or crash would stop its neighbours. It is `ce060d21`. |
| Each node is kept to a core, and the switch shares the first's, at 100,000/s | 2.48 against 2.70 | Not built. Two `host` commands would pick the same cores. |
| All of a machine's threads share one core | 2.40 against 2.70 | This bounds what any cheaper wake-up could gain, since it has no interrupt between cores and the second node finds its code warm. It would halve the peak. |
| **A lone node and its switch pass batches with no socket,** on 4/4 at 120,000/s | 1.95, 1.87, 2.08, against 2.09, 2.12, 2.14 | Kept. It saves four system calls and two rounds of polling in a beat. |
| The same at 1,000/s | 0.91, 1.09, against 1.10, 1.04 | |
| A node with a beat asks no chore for its deadline | Not timed; under 1% of a profile | Kept |

The two rows with pinned threads are medians of six spells each, which took turns within one run.

| Not built | The most that it could gain, by the profile at 200,000/s |
|---|---|
| Shared memory in place of a node's socket, and no copies in the switch | 4%. The reader must still be woken. |
| A write with no worker | 3.5%, and [a slow disk would block the core](writing-the-log.md) |
| One message for all the groups of a pair of nodes | [It is so already](cost-of-the-log.md) |

## What does work

Fewer nodes. At 120,000 a second, 4/4 took 1.87 to 2.08 cores and 8/4 took 3.28 to 3.55, with worst p99s of 31 to 38 ms against 44 to 62. One node has half the turns, groups and writes, and no switch to wake.
That is the structure that we were looking for, and an operator can already choose it.

A cluster at 1,000 events a second was to take a third of release 7cc21189's CPU. On 8/4 it takes 1.63 and 1.34 cores, against 1.58 and 1.15. Each event there has turns of its own on four nodes, and
[gathering them](beat-by-the-waits.md#light-loads) made waits ten times as long.
