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

**The price was paid by callers that wait for each answer.** To the machine they look like a light open load, which is where the beat saves most. Over HTTP
to four nodes, in runs of 2 s:

| Callers | Changes a second: `76422ca` | The beat | Key checks: `76422ca` | The beat |
|---|---|---|---|---|
| 4 | 1,466 | 1,787 | 11,528 | 10,336 |
| 16 | 4,262 | 2,472 | 22,278 | 13,884 |
| 64 | 9,898 | 6,020 | | |

So a machine whose own gateways are busy now takes four times the traffic before it beats. In a later pair, without link-time optimisation for the beat, 16 and 64
callers made 8,126 and 14,288 changes a second against 3,490 and 9,476, and 16 made 33,960 key checks against 22,303. With 1,024 callers it made 71,763 changes against
86,958, and 64,568 before this rule. Callers that use the Rust client in that way, or only one machine's gateway, should still be slowed, and were not measured.

## What went wrong

- **A late switch skipped its send.** If it woke after the next beat was due, it began that one and kept all output for another period. That was a
  sixth of the beats on full machines. It showed as fewer beats counted than packets on each link.
- **Scripts first got half a period after their input.** A busy node then answered after the packets had left. Their share now ends at a fixed point of the beat.
- **The beat seemed to save nothing.** It was compared with a build that had link-time optimisation. On these hosts a turn starts with cold caches, and
  without that optimisation the core thread took 5 to 35% longer.
- **Running other nodes' requests before reading clients' frames,** and answering as soon as the write ends, should have cut six of a purchase's seven hops.
  On one host the mix's median was 23.4 ms with it and 23.3 without, and a purchase's 23.4 and 24.1. It was dropped, untried on separate machines.

## Against `76422ca`

Both builds had link-time optimisation, and took turns twice on 12 cores of a host whose other cores were busy. Eight nodes ran as four machines, with
`--batch-ms 0.99` except at light load. `cd38842` also has other work of the same time, on the log's writes, the tables and the wire.

| Load | `76422ca`: µs an event | `cd38842` | Events for each core | Goal | p99: `76422ca`; `cd38842` |
|---|---|---|---|---|---|
| Mix, 200,000/s | 27.4, 27.0 | 21.8, 22.7 | 1.2 times | 2 | 82, 35; 41, 43 |
| `roaming`, 120,000/s | 43.6, 49.7 | 41.9, 41.7 | 1.1 | 2 | 38, 87; 41, 45 |
| Purchases, 80,000/s | 75.5, 80.9 | 59.0, 69.3 | 1.2 | 2.5 | 76, 143; 75, 68 |
| Key checks, 600,000/s | 6.6, 7.2 | 5.8, 6.5 | 1.1 | 1.5 | 10, 14; 12, 17 |
| Mix, 8,000/s | 4.2, 4.1 cores | 1.6, 1.4 cores | 0.36 of the CPU | 0.33 | 14, 16; 52, 25 |
| A lone purchase on five nodes, median | 3.5, 3.5 ms | 3.8, 3.9 ms | | No slower | 7, 8; 11, 7 |

**Every goal is missed.** In a quieter minute, an earlier build served 1.5 and 1.7 times as much of the mix, and 1.4 times the purchases. A machine sends a third
of the packets, and medians are 1 to 4 ms longer, or 8 at light load. The lone purchase met no beat. Builds from just before and after the beat took alike, 4.7 to 5.3 ms against 4.8 to 9.0, and why it is slower was not traced.

Under load a profile is flat, and mostly cache misses in the work for each event, which no timer changes. Waits did not fall because a hop still costs half a period
and then the slowest node's turn, which is about what the three timers added up to. Keeping each node's threads to one core saved 17% more at light load and 7% at
140,000 a second. It was not built, since snapshots and HTTP would share that core, and two `host` commands would pick the same cores.

**Not measured:** any fleet since `064644c`, and so 3 million a second on 16 machines, 5 million on 64, and 64 separate one-core machines. Before it, 16 machines
answered 2.4 million with at most 0.01% errors at a p99 of 148 to 174 ms, and 64 answered 5 million at about 108. `76422ca` had 0.7 and 5% errors at 2.4 million, but
a median of 52 ms against the beat's 70.
