# The beat

**Problem.** A busy machine had three timers that did not know of each other: the link's round, the switch's gather and the node's rest.
A purchase took 6 ms on idle machines and 32 on busy ones, and a load of 8,000 events a second took three cores. The defaults
suited eight cores, so one-core machines refused requests at a quarter of their share unless they were tuned with four flags.

**Choice.** One timer in the switch, which [runs freely](../docs/architecture.md#the-beat) with a period that the machine finds (`386fa90`).

All runs are of the standard mix unless they say otherwise, on AMD EPYC virtual machines. None had a wrong answer. Times are the worst
stream's, in ms. Each row is one run of 3 or 4 s.

## What prototypes had shown

They were throw-aways on `76422ca`, with fixed periods, on hosts about twice as fast as those below.

| Fleet and load | Timers | p50, p99 | Server µs an event |
|---|---|---|---|
| 16 machines in a grid of 4 × 4, 1.28 million/s | `76422ca`, with a large grid's round | 41, 56 | 18 |
| | A free beat of 3, 2 and 1.5 ms | 31, 45; 25, 37; 23, 35 | 13; 14; 17 |
| 16 machines, 128 nodes, 1.28 million/s | `76422ca` | 32, 42 | 26 |
| | A following beat of 5, 3 and 2 ms | 46, 63; 34, 47; 31, 43 | 13; 15; 19 |
| 64 machines, 512 nodes, 5 million/s | `76422ca` | 41, 71 | 29 |
| | A free beat of 2 ms | 37, 66 | 24 |

A gather of 5 ms in place of a beat saved only 16 to 18%. Beats that were locked to one machine's clock did no better than free ones.

## Free or following, and how long

A following beat waits a little for the last round of the machines that share its logs, so that a commit takes one period. It is `b9c9fb4`,
and `a9e50a5` removes it. Two fleets of 16 eight-core machines ran both at 1.28 million events a second, with TLS. The beat's builds lacked
link-time optimisation, which `76422ca` had, and they had the fault that `064644c` mends. So compare the beats only with each other.

| Beat | 64 nodes: p50, p99 | µs | 96 nodes: p50, p99 | µs | Packets/s |
|---|---|---|---|---|---|
| Free, 3 ms | 47, 103 | 31.1 | 44, 86 | 34.1 | 5,500 |
| **Free, 2 ms** | 39, 71 | 31.5 | 39, 56 and 38, 64 | 38.9 and 38.3 | 7,700 |
| Free, 1.5 ms | 43, 80 | 37.5 | 39, 72 | 41.1 | 9,200 |
| Following, 3 ms | 51, 86 | 29.0 | 47, 69 | 33.2 | 4,900 |
| Following, 2 ms | 47, 89 | 33.9 | 40, 64 | 37.4 | 7,100 |
| Free, and shorter as its nodes answer later | | | 43, 71 | 41.6 | 7,500 |
| Free, with a second round for late nodes: 3 and 2 ms | 45, 75; 43, 84 | 29.6; 34.4 | | | |
| Free, 2 ms, waiting for late nodes in every beat | | | 40, 67 | 39.4 | 7,500 |
| `76422ca` | 43, 143 | 29.4 | 40, 92 and 41, 88 | 32.3 and 32.9 | 10,000 |

Following had the longer median in all four pairs, and what CPU it saved came from beats that its waits had stretched by a tenth. Single p99s
are too noisy to rank. Free beats need no partners and no record on the wire, so they stay.

From 3 ms to 2, the median falls by 6 ms for about a tenth more CPU, and below 2 it falls no further. Four machines held the limit at 3 ms, and
there the CPU counts for more. So the least period goes by the size of the cluster, and a machine's packets do not grow with its load.

## One core

Ten machines of one core and two nodes each were pinned to cores of one host, with 10,000 events a second for each. The trial scaled what a turn and
a packet are taken to cost.

| Timers | Period | p50, p99 | µs |
|---|---|---|---|
| `76422ca` | | 97, 334 | 68.2 |
| Half the cost | 3.2 ms | 38, 154 | 48.3 |
| **As built** | 3.8 ms | 42, 117 | 44.8 |
| One and a half times | 5.7 ms | 59, 168 | 43.8 |

At 20,000 each, the beat answered all with no error, at 28 µs, and `76422ca` answered 171,000 of 200,000. The driver ran up to 0.7 s late then, so
those waits mean nothing. CPU changed far less with the period than waits did, so `cd38842` lets the beat's share grow twice as fast with idle time.

The costs are constants, and only the cores' count and idle time are measured. Timing the nodes' answers would see the real cost, but a slow disk or a
long script would then stretch every neighbour's beat.

## When to beat

| Measure | Verdict |
|---|---|
| All bytes, in and out | 250 writes of 4 KB a second passed for a crowd, and each took 10 ms. |
| **Bytes for the nodes, 500 of each frame at most** | Chosen, from 500 KB a second. A load of 8,000 a second on four machines beats throughout from 700 KB down, and only in part at 1 MB. |
| Stop if the load falls when the beat begins | Not built. Callers slow down as soon as any machine beats, so the next machine to begin sees no fall. |

**The price is paid by callers that wait for each answer.** To the machine they look like a light open load, which is where the beat saves most. Over HTTP
to four nodes, in runs of 2 s:

| Callers | Changes a second: `76422ca` | The beat | Key checks: `76422ca` | The beat |
|---|---|---|---|---|
| 4 | 1,466 | 1,787 | 11,528 | 10,336 |
| 16 | 4,262 | 2,472 | 22,278 | 13,884 |
| 64 | 9,898 | 6,020 | | |

## What went wrong

- **A late switch skipped its send.** If it woke after the next beat was due, it began that one and kept all output for another period. That was a
  sixth of the beats on full machines. It showed as fewer beats counted than packets on each link.
- **Scripts first got half a period after their input.** A busy node then answered after the packets had left. Their share now ends at a fixed point of the beat.
- **The beat seemed to save nothing.** It was compared with a build that had link-time optimisation. On these hosts a turn starts with cold caches, and
  without that optimisation the core thread took 5 to 35% longer.
- **Running other nodes' requests before reading clients' frames,** and answering as soon as the write ends, should have cut six of a purchase's seven hops.
  On one host the mix's median was 23.4 ms with it and 23.3 without, and a purchase's 23.4 and 24.1. It was dropped, untried on separate machines.

