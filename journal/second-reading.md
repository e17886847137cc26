# The second reading, a full machine's beat, and `--prefer waits`

**Problem.** A purchase visits seven nodes. With a [beat](beat.md), each visit waits half a period, and then for that node's whole turn. A vote that had arrived 10 µs after the links were read waited for both.

## The second reading

A node now runs its new requests, waits for its write as before, and asks its switch for what other nodes have sent meanwhile. It takes a short second turn for that, and only then proposes its entries and answers.
So the number of packets, writes and rounds of the log stays the same.

- Only a switch on the node's own thread offers it. In a trial with separate switches, it cost 11% more CPU and gained nothing.
- A node that has missed a beat, or is a millisecond past the period, skips it. Otherwise a late node could keep its output for ever.
- The trial let one entry span both turns. An entry has one time, and a pause can fall between the turns, so each turn now closes its own.
- The trial also tried writing in the second turn, or in both. Each was slower than writing in the first.

## A full machine keeps its beat

The period shortens as nodes answer later, to protect the limit on waits. On a machine that is full, that only added turns and packets: a trial on nine machines saw the period fall to 1 ms, and then the beat stop.
Forcing the beat there saved 42% of the packets and 7% of the CPU. A machine now counts as full while most of its last 16 beats overran the usual period, and then keeps that period. That rule has not been measured on separate machines.

## `--prefer waits`

With it, traffic alone begins no beat, and a beat that the cores call for is as short as they allow.

## Result

`world` on four nodes of one 32-core virtual machine, with 200,000 objects, the `quick` build and synced logs. Three alternating pairs of 5 s, at 200,000 events a second. The host took CPU away in the earlier build's third run.

| | Slowest stream's median, ms | Worst p99 | µs an event | The same, over the driver's |
|---|---|---|---|---|
| Before | 24.2, 25.9, 32.4 | 33, 39, 52 | 9.7, 12.5, 15.4 | 1.28, 1.36, 1.39 |
| With the second reading | 21.4, 21.5, 21.1 | 31, 33, 31 | 12.1, 12.7, 12.1 | 1.33, 1.35, 1.39 |
| With `--prefer waits` too | 7.8, 8.0, 7.7 | 33, 28, 20 | 21.5, 21.7, 21.7 | 2.05, 1.90, 1.95 |

The host's speed drifted by half, so the last column is the fairer one for CPU: the driver's work did not change. The nodes were about 60% busy.
At 300,000 a second, neither build met the limit on waits in any run. The earlier one had errors in two runs, and the later in one.

## Against the goals

Three runs each on four nodes, after [the switch lost most of its copies](many-clients.md#nearer-the-floor). The nodes shared five cores of a machine that ran two other clusters. The driver's waits for its next sending and reading count, at about 1 ms together.

| Load | Goal: p50, p99 | Slowest stream's median, ms | Worst p99 |
|---|---|---|---|
| `world` at 200,000 a second, 52% busy | | 22.0, 23.3, 22.5 | 32, 32, 32 |
| At 300,000, 77 to 86% busy | 25 and 40, at 75% | 138, 39, 28 | 1,036, errors of 1.5%, 119 |
| At 200,000, with `--prefer waits` | 8 and 20 | 10.7, 11.1, 10.5 | 19, 22, 19 |
| `plain-loop`, 40 ms apart, with `--clocks-count-pauses` | 48 | 41.2, 41.2, 41.2 | 42, 42, 41 |

The first two goals are missed. With `--prefer waits` the nodes used 3.8 of their five cores, so they still beat at times for lack of cores.
