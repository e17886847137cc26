# The event loop and its pace

[The beat](beat.md) has since replaced this pace and its flag.

**Problem.** A turn of the core costs a packet to each peer, a sync and several wake-ups, however little it carries. A node
that starts a turn whenever anything arrives spends most of its CPU on those: at 10,000 purchases a second on five nodes,
each sent 8,900 frames a second and used 86% of a core. Yet a lone purchase must not wait at all.

**Choice.** A busy node sleeps until 2 ms after its last turn began. It sleeps rather than polls, so arrivals wake nothing,
and side threads signal it only while it is polling. The gap grows from nothing at 100 KB/s of input to its full length at
500 KB/s.

Load is judged by bytes because pacing does not change them. It does lower CPU use and the count of frames, so a pace steered by
those would undo its own cause. They were not built.

## How long a gap

Five nodes with TLS, 5 s runs at commit 9b1fb78, on 22 cores at a load average of about 30. The mix was run twice.

| Gap, ms | Mix, 50,000/s: % of a core for each node | Frames/s | p99, ms | Purchases, 10,000/s: % of a core | Frames/s | p50, p99, ms |
|---|---|---|---|---|---|---|
| 0 | 73, 68 | 4,593, 3,197 | 40, 42 | 86 | 8,918 | 10, 34 |
| 1 | 58, 65 | 2,687, 2,815 | 47, 27 | 65 | 3,263 | 13, 33 |
| **2** | 39, 45 | 1,944, 1,618 | 28, 53 | 45 | 1,618 | 29, 48 |
| 4 | 37, 39 | 1,071, 974 | 56, 119 | 37 | 971 | 41, 84 |

On 16 nodes and a machine of their own (0fa7bfa, one 4 s run each), 4 ms answered 32,281 events of the mix for each core
second against 27,069 at 2 ms, but took the p99 of purchases from 40 to 54 ms. A purchase crosses about ten turns, so 2 ms is
the longest gap within the limit of 50. `--gather-ms` changes it.

At 50 purchases a second the gap is never used: the median was 5.8 ms with it off and 5.7 ms with it on, on the same loaded
machine. Between light and busy lies a costly stretch. At 200 purchases a second for each of 16 nodes, input is barely over the
threshold, and a node sent 2,600 frames a second.

An idle node used 0.55% of a core in a cluster of 5, and 0.70% in one of 128. No thread polls.

## What went wrong

- The first measurements of 128 processes showed the cluster collapsing on 1.3 cores. Linux was sharing the CPU between
  sessions, and all 128 were in one.
- No script compiled in the first real cluster. The allocator reserves 1 GiB of addresses, which alone broke the compiler
  child's limit on memory.
- A clean stop first waited only until the node owned nothing, which was true 0.3 ms after the signal, while the next owners
  still needed its vote. It now waits until each of its groups has another owner.
- The first way of ordering the hosts file picked each next node greedily, and put two copies on one machine with five hosts
  of three nodes. Spacing each machine's nodes evenly is exact for equal machines, and a pass of swaps mends unequal ones.
