# Where a request waits on the grid

**Problem.** The grid's first run carried 1.28 million events a second on 16 machines, four times what 5364db3 could. But the
worst stream's p99 was 79 ms, against a limit of 50.

All figures are of the standard mix on two million objects at 1.28 million a second, with TLS, on 16 virtual machines of 8 cores
and 128 nodes. The drivers ran on four or five more. Each row is one run of 8 to 10 s, built without link-time optimisation, and
timed by the first driver. No answer was wrong. Fleets differ a good deal, so compare only within a table.

## Commits in a row

The streams differ by how many commits they wait for: a read none, a door one, a trade two, and a remote write three. At 4b14e1b:

| Gather, ms | Packets/s | Also | Read p50, p99 | Door | Trade | Remote write | Server µs an event |
|---|---|---|---|---|---|---|---|
| 0.5 | 10,200 | | –, 33 | –, 56 | –, 85 | –, 105 | 46.7 |
| 1 | 10,100 | A profiler on one machine | –, 30 | –, 50 | –, 79 | –, 93 | 43.5 |
| 2 | 9,900 | | –, 32 | –, 45 | –, 68 | –, 79 | 39.5 |
| 2 | 10,000 | Each core thread kept to one core | 13, 25 | 23, 40 | 41, 66 | 51, 79 | 39.0 |
| 1 | 11,600 | Each node kept to one core | 12, 23 | 19, 33 | 33, 52 | 41, 62 | 42.4 |
| 4 | 11,200 | | 14, 25 | 25, 38 | 47, 64 | 58, 77 | 31.9 |

A commit costs 7 to 11 ms, and at 20,000 events a second it costs 2.5. A shorter gather lowers the median and raises the tail,
because it brings more wake-ups and syncs: the core threads spent 0.6 to 1.7 cores' worth of time waiting for a core, on machines
that were half idle. The switch took 0.3 of a core, the tunnels about 0.8, and the log's threads with the kernel's workers 1.1.

## The tail is not the nodes' turns

At 1533d2a, on another fleet, with a gather of 1 ms and each turn timed:

| | Read p50, p99 | Door | Trade | Remote write | Server µs an event |
|---|---|---|---|---|---|
| As it was | 15, 32 | 24, 50 | 41, 85 | 50, 99 | 42.0 |
| Each node kept to one core | 14, 38 | 23, 56 | 38, 90 | 46, 106 | 39.7 |
| And the sync inside the turn, as a throw-away | 13, 33 | 22, 50 | 39, 77 | 48, 91 | 34.8 |
| A gather of 1.5 ms, and 6,400 packets/s | 18, 49 | 28, 68 | 48, 102 | 58, 118 | 38.6 |

The guess was that snapshots or collections made long turns. They did not: a node took 1,700 turns a second, nine in ten under
0.5 ms, and the few long ones used a third of their time as CPU. They were on machines whose hosts withheld up to 2.7 of their 8
cores. A bare UDP round trip beside the load took 1.5 to 2.8 ms at the median, and 7 to 16 ms at p99.

So a remote write's six round trips take 12 ms before the product does anything, and it meets a starved machine more often than
once in a hundred. On these machines only fewer legs and fewer wake-ups help.

## Not built

| Idea | Why not |
|---|---|
| Links send just when the nodes' turns end, so that a message waits only for its receiver | By arithmetic it equals a gather of 1 ms in latency. A follower's acknowledgement is ready only after its sync, and would miss that round. |
| A shorter gap for the log's six links, paid for by the others | A trade would gain 1.5 ms on its commits and lose 2.4 on its other legs. |
| Keeping nodes to cores by default | It saved 4 to 5% of CPU in three pairs of runs, but the tail fell in two and rose in one. Two `host` commands on one machine would also share cores. |

## With two commits, on busier hosts

32534ee let a remote write answer after two commits, which made it as quick as a trade: on one fleet, back to back, its median fell
from 102 ms to 82. But that fleet and the next had bare round trips of 3 to 9 ms under load, so every figure was twice those above,
for the older build too. [Performance](../docs/performance.md#separate-machines) has the runs. Halving the packets (a gather of 3 ms
and 5,000 a second) left the round trip at 4 ms and more, and the worst p99 at 274.

Two faults showed only here, and are not yet explained:

- **A machine's return is worse than its loss.** Up to 15% of requests were refused by nodes that saw late frames. That is near the
  share of the three machines that had taken over, so the likeliest cause is that sending its members their snapshots and log, all at once,
  starves them. A channel that has timed out also sends everything on a detour for 2 s, across bystanders' links.
- **At three times what four machines can answer, they answer half.** The nodes were at 0.8 of a core each, refusing 2 million requests a
  second one by one. A refusal must cost less, or be made by the client.
