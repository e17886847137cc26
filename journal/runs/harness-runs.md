# Runs of the fault harness, up to release 62b93f0

Later runs are in [the checks of the promises](promise-checks.md). These were on AMD EPYC virtual machines. Commands are [the harness's](../../docs/testing.md#real-processes), and those that start a cluster also need `--dir`.

## Safety

These ran once each with shared switches, on three to five cores: the first two at commit `9a38bba`, and
the others at `32534ee`. No promise was broken.

| On one host | Requests | Faults | `local` with |
|---|---|---|---|
| Every kind of fault, on 9 machines | 286,762 | 67 | `--seed 9601 --nodes 18 --machines 9 --rounds 3 --pace-ms 60 --abandon --restores 1 -- --tls --cell-size 3 --snapshot-kib 64` |
| Faults of up to 12 s. All 101,217 ordinary requests from 3 s into them were served | 400,079 | 24 | `--seed 9602 --nodes 12 --machines 6 --pace-ms 60 --kinds kill,pause,isolate,kill-switch,pause-switch,kill-machine,pause-machine,join --hold-s 12 --rounds 3 -- --cell-size 2 --snapshot-kib 256` |
| Every kind, with 40 ms on each link | 127,867 | 45 | `--seed 9603 --nodes 12 --machines 6 --rounds 2 --pace-ms 40 --abandon --restores 1 -- --tls --cell-size 2 --rtt-ms 40 --snapshot-kib 32` |
| Every kind, with overload, in one row | 246,309 | 45 | `--seed 9604 --nodes 8 --machines 4 --rounds 2 --pace-ms 40 --furnaces 2 --abandon -- --snapshot-kib 16` |

Five more runs on `6ec6151` made 654,306 requests through 173 faults, beside a bank and a stall with 40 rivals over HTTP. No answer was wrong,
and nothing was paid or sold twice. One failed `carries-on`: 3 of 23,344 requests got `overloaded` during a cut, probably from a flood by the same creator.

The rest are from before the grid. They ran once each on the release build of commit `4810571`, with new seeds. No promise was broken. The runs on one
machine shared 8 cores, two or three at a time.

| On one machine | Requests | Faults | `local` with |
|---|---|---|---|
| Every kind of fault, on 5 nodes | 857,085 | 73 | `--seed 9501 --rounds 4 --abandon --restores 4 -- --snapshot-kib 64` |
| 3,090,094 purchases across servers, with 487,199 keyed resends and every request's fate known | 3,245,928 | 136, with 129 failovers seen | `--seed 9503 --mix purchases --kinds kill,pause,cut,isolate --rounds 34` |
| 260 handlers suspended when their owner was killed, at least 20 in each kind of call. All finished once | 194,804 | 20 | `--seed 9506 --kinds ambush --rounds 20` |

The ten machines had two cores and one founder each, in two sites. They used TLS, and their wall clocks were up to 4 hours
wrong. Between the sites were a round trip of 40 ms, and 1% each of loss, duplication and reordering. The faults were made
from outside, and a power cut drops unsynced writes.

| On ten machines | Requests | Faults | `load` with |
|---|---|---|---|
| Three cells, with over a million datagrams received. Five more nodes joined | 690,631 | 24: power cuts of one machine, a site and all; partitions; pauses; old, empty, corrupt, full and slow disks; clock jumps | `--seed 9511 --seconds 370` |
| One cell, beside the standard mix at 150,000 a second, which got no wrong answer | 271,740 | 9: power cuts, partitions, a pause, and old, empty and full disks | `--seed 9512 --seconds 200 --furnaces 3` |

With these small worlds, a node with an old, empty or corrupt disk was ready again within 1.5 s on one machine, and within
3 s on the ten. Of 358 backups in these runs, 7 failed with an error. The other 351 were whole.

`grow --nodes 8 --rate 5000 --seconds 200`, alone on the 8 cores, grew a cluster to 32 nodes in 21 s and then restarted each
in turn. The standard mix got no error.

## The simulator

`lanternfall sim --seed 8000000 --seeds 200000 --keep-going` on `9adaad4` was stopped after at least 40,000 of its seeds, and **6 failed**.
Two are refusals that the model did not expect. Four are not traced, and may be wrong answers. [The journal](open-seeds.md) lists them.

## One node fails under load

`outage --cpus 0-4 --rounds 4 [--kinds isolate,cut] [--objects 1000000]` runs five nodes on five cores at 70% of their peak
on the standard mix, and fails one for 3 s at a time. Beside that load go 1,000 probes a second, each a bounded read and
a saved write. A bystander is a probe that needs none of the failed node's objects. Its p99 over the fault is compared with the 3 s before.

These are all the runs of the release build of `4810571`, on two 8-core AMD EPYC virtual machines, with the harness on the other three cores.

| Fault | Objects a node | Load a second | Its objects answer again after | Bystanders' p99, worst change | Faults in which it more than doubled |
|---|---|---|---|---|---|
| Kill, pause: three runs | 20,000 | 162,981 | 356 to 486 ms | 12 to 23 ms | 0 of 24 |
| Kill, pause | 200,000 | 104,308 | 360 to 427 ms | 14 to 22 ms | 0 of 8 |
| Kill, pause | 200,000 | 162,981 | 380 to 468 ms | 14 to 26 ms | 0 of 8 |
| The same again, with `--peak` from that run | 200,000 | 162,981 | 394 to 677 ms | **22 to 50 ms** | **1 of 8** |
| Cut off | 20,000 | 162,981 | 358 to 437 ms | 14 to 24 ms | 0 of 8 |
| Cut off | 200,000 | 83,447 | 352 to 400 ms | 11 to 16 ms | 0 of 8 |
| Pause, of nine nodes that relay in three cells (a fixed rate) | 11,000 | 21,000 | 324 to 337 ms | 8.7 to 9.2 ms | 0 of 9 |

No probe that stood by got an error, and none waited more than 216 ms to read a failed node's object. The load got no error either,
except in the run in bold: 935 of its 16 million requests got `overloaded`, and the load does not record whose objects those needed.

The goal that bystanders' p99 at most doubles was met in 72 of 73 faults, often with little to spare. The same commit without link-time
optimisation missed it in 1 of 24, when the p99 went from 17 to 42 ms. In five of the 73 the p99 was already over 29 ms before the fault, which makes the goal easy.
The peak that the search finds varies between runs on one machine, here from 149,012 to 232,831 with 200,000 objects a node.

In the cut-off runs every link passes through a proxy. Half of those faults cut the probes' client off from the node too, and none cuts off the load's.
The last row is `outage --cpus 0-4 --nodes 9 --kinds pause --rounds 9 --peak 30000 -- --cell-size 3`.

## Overload

The goal is that at three times the peak 85% of it is answered, the replica hit rate holds, refusals come within 50 ms, no owner is deposed, and refusals end within 2 s.
These runs are of the standard mix with TLS and no link-time optimisation, by [`scripts/fleet`](../../docs/testing.md). A surge lasts 5 s and starts from 70% of the peak.
No answer was wrong, and no owner was deposed.

| Machines | Offered a second | Answered | Replica hit rate | `overloaded`: p99 | Refusals ended after |
|---|---|---|---|---|---|
| Four of one core, on one host's loopback, with 8 nodes and logs in memory, at `95cf3af` and for the surges `4e2c5c8`. 130,000 had no error, and 150,000 had some | 390,000, after a warm-up | 277,000; 243,000; 261,000 | 95, 99, 99% | 22, 24, 4 ms | |
| | 390,000, in a surge | 207,000; 254,000; 243,000 | 98 to 99% | 26, 4, 4 ms | Under 1 s each time |
| Eight separate ones of three cores, with 24 nodes, at `9f9f4f9`. 600,000 had no error, and no higher peak was sought | 1,500,000, after a warm-up | 1,396,000 | 98% | 30 ms | |
| | 1,500,000, in a surge from 350,000 | 1,357,000 | 98% | 3 ms | Under 1 s |

Busy machines batch more, so they answer far more than their peak. These loads were therefore only 1.1 to 1.9 times what was answered. **Three times the peak has not been run on
separate machines with today's code.** [Older code](../overload.md#refusing-in-the-client) refused within 45 to 58 ms there, and 132 to 163 ms in a surge. Answers under overload take up to a second.

Sixteen nodes and four switches on one core are a harder case. At `95cf3af`, a new driver offered them 180,000 a second for 8 s without warning, between two spells of 30,000.

| Three runs | |
|---|---|
| Answered a second | 30,400; 47,500; 59,400 |
| In the worst second, the second | **3,000; 12,000; 20,000** |
| Timed out | **8,591; 33;** 0 |
| Replica hit rate, with every avatar cold | 72, 83, 85% |
| Refused in the cold start at 30,000 before it, and in the spell after | **0.3, 3.2, 1.9%;** none |

On one machine, `overload` offers five nodes three times their peak for 30 s, and then a normal load. `--saturate` takes as the peak all
that they can answer, however late. These runs are of the release build of `4810571`, on one 8-core AMD EPYC virtual machine,
with the load driver on the cores that the nodes do not use. In that build only nodes refused requests, and the runs have not been repeated.

In all 13 runs the only error was `overloaded`, no answer was wrong and no owner was deposed. Rates are a second.

| Load | Peak, in each run | Answered, of that peak | `overloaded` within (p99) | Answers within (p99) | All nodes' memory under the load |
|---|---|---|---|---|---|
| Standard mix, peak within the latency limits | 95,367 | 199% | 254 ms | 331 ms | 826 to 890 MB |
| Standard mix | 230,294; 243,098; 210,336 | 92%, 90%, 86% | 56 to 57 ms | 341 to 351 ms | 954 to 1,111 MB |
| One hot stall | 74,231; 65,046; 66,717 | 87%, 102%, 111% | 20 to 21 ms | 124 to 127 ms | 632 to 702 MB |
| The same, with 40 ms between nodes | 55,243; 42,382; 50,999 | 89%, 105%, 116% | 22 to 24 ms | 459 to 530 ms | 740 to 936 MB |
| 20,000 creators on one node | Given as 90,000 | 94%, **55%**, 92% | 21 to 31 ms | 89 to 101 ms | 2,394 to 2,579 MB |

```sh
$harness overload --cpus 0-1
$harness overload --cpus 0-1 --peak 130000 --saturate
$harness overload --cpus 0-4 --workload workloads/hot-stall --objects 100001 --peak 50000 --saturate
$harness overload --cpus 0-4 --workload workloads/hot-stall --objects 100001 --peak 35000 --saturate -- --rtt-ms 40
$harness overload --cpus 0-4 --workload workloads/many-scripts --objects 120000 --peak 90000
```

- The goal of 80% was missed in one run with 20,000 creators, for a cause that is not known. The machine's speed drifts by
  a fifth within minutes, which also explains shares over 100%.
- The normal load, 70% of `--peak`, got no error in 12 runs. In one with 20,000 creators, 1% of it was refused.
- Memory grew by up to 12% from the 3rd second to the 30th, so these runs show no runaway but do not show it level.
- A handler whose own call to another shard is refused takes up to about 350 ms to say so. Just past the peak there are
  enough of those to set the p99, as in the first row.
- The command fails if refusals' p99 reaches 250 ms, as in the first row, or if the normal load's reaches 50 ms, as it
  always does with 40 ms between nodes.
- Overload through HTTP was not timed.
