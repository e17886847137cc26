# Figures up to release 62b93f0

All figures are measured unless they say otherwise. Logs are synced, every shard has four voters, and every answer is
checked. [Workloads](../../docs/testing.md) defines the loads, the number and its limits.

The figures are of release `62b93f0` and earlier builds. [The journal](cost-of-fixes.md) compares this version with that release. It differs from them in these ways:

- Followers confirm reads. So these take one more round trip between nodes: a read at the owner, an event that changes nothing, a peek over HTTP, a node's first fetch
  from a shard in some seconds, and a shard's changes just after a replica is read by anything but the first turn of an event from another machine.
- A Rust client's purchase takes four legs, where some of those builds took three. A deploy takes one more round trip.

## One machine

A 32-core AMD EPYC virtual machine with one ext4 disk ran the nodes and the driver. Its host has other tenants, and at times
withheld CPU. No run had a wrong answer, and all conserved their items.

### Against 76422ca

Release builds of `f2ac2c7` and `76422ca` took turns, three runs each, each with its own driver and a fresh cluster. `--batch-ms 0.99` makes
both drivers send alike. Each row replaces the arguments before `--nodes`.

```sh
scripts/measure world --rate 200000 --seconds 6 --nodes 8 --machines 4 --batch-ms 0.99
```

The host's speed changed twofold during these runs. It was slow in the first round, and starved `76422ca` in the second. **Only the third round
was quiet for both.** So the ratios are of the first round and the third, and not of medians. The p99 is the worst stream's, a dash means that over
1% of a stream failed, and **bold** marks a run outside the limits.

| Arguments | Version | Answers/s for each server core | p99, ms | Ratios | Goal |
|---|---|---|---|---|---|
| `world --rate 200000 --seconds 6` | f2ac2c7 | 30,754 / 40,448 / 62,504 | **61 / 279** / 28 | 1.07, 1.41 | 0.97, met |
| | 76422ca | 28,838 / 28,858 / 44,187 | **53 / 54** / 31 | | |
| `market --rate 80000 --seconds 5` | f2ac2c7 | 11,696 / 21,423 / 23,209 | **117 / 55** / 43 | 1.06, 1.32 | 0.97, met |
| | 76422ca | 11,046 / 12,522 / 17,527 | **101 / -** / 34 | | |
| `hot-stall --rtt-ms 40 --rate 20000 --seconds 5` | f2ac2c7 | 6,957 / 10,677 / 11,835 | 240 / 171 / 146 | 1.36, 1.49 | 0.97, met |
| | 76422ca | 5,104 / 5,861 / 7,966 | 243 / **-** / 142 | | |
| `limited-stall --rtt-ms 40 --rate 15000 --seconds 5` | f2ac2c7 | 4,725 / 8,356 / 9,219 | 177 / 167 / 166 | 1.25, 1.57 | 0.97, met |
| | 76422ca | 3,770 / 4,313 / 5,889 | 205 / **264** / 183 | | |
| `world --rate 300000 --seconds 6` | f2ac2c7 | 32,929 / 59,521 / 59,689 | **354 / 60 / 58** | 0.98, 1.15 | 2, **missed** |
| | 76422ca | 33,763 / 43,800 / 52,044 | **- / -** / 41 | | |
| `world --variant roaming --rate 200000 --seconds 5 --warm-up 8` | f2ac2c7 | 23,641 / 47,492 / 47,355 | **401** / 38 / 39 | 1.01, 1.21 | 2, **missed** |
| | 76422ca | 23,317 / 26,906 / 39,290 | **158 / -** / 35 | | |
| `market --rate 140000 --seconds 5` | f2ac2c7 | 15,044 / 25,089 / 25,591 | **- / 62 / 60** | 1.16, 1.11 | 2.5, **missed** |
| | 76422ca | 12,998 / 11,630 / 22,976 | **- / -** / 47 | | |
| `key-check --rate 1000000 --seconds 4` | f2ac2c7 | 145,928 / 227,421 / 235,589 | 18 / 11 / 11 | 1.15, 1.14 | 1.5, **missed** |
| | 76422ca | 126,969 / 125,792 / 205,937 | **55 / -** / 9 | | |

| Light loads | f2ac2c7 | 76422ca | Goal |
|---|---|---|---|
| `world --rate 8000 --objects 128000 --seconds 5`: server cores | 1.91 / 1.13 / 1.01 | 4.73 / 3.45 / 3.70 | A third. It was 0.40 in the first round, and 0.27 in the third |
| The same: the median, ms | 7.2 / 6.1 / 5.8 | 4.1 / 8.4 / 3.1 | |
| A lone purchase, ms: `market --rate 100 --objects 11000 --seconds 4`, on five nodes and machines | 3.9 / 2.6 / 2.5 | 4.8 / 6.4 / 2.4 | No slower. It is about level |

- **Better:** each of the first four loads costs less CPU, and a light load far less. The gain shrinks as nodes get busier.
- **Worse:** in the quiet round the mix's median was 2 to 3 ms longer. At 300,000 events and at 140,000 purchases a second, the p99 was about 60 ms, where `76422ca` held the limit.
- **Errors:** `f2ac2c7`'s were 0.2%, 0.3% and 1.4% in the first round's three heavy runs of `world` and `market`, and 0.05% in one other. `76422ca`'s were 1% and 11% in the first round,
  and up to 58% in the second.

### Against 0.1.0

Commit `be5d0e2` and 0.1.0 (`5364db3`) took turns on one machine, three runs each, each on a fresh cluster. The host withheld
0.6 to 1.3 cores on average. Rates were chosen near the limits, not searched for.

```sh
cargo build --release -p lanternfall
scripts/measure world --nodes 16 --rate 360000 --seconds 8 --machines 4 --program target/release/lanternfall
```

Each row gives its own arguments. All but the last add `--machines 4`, which 0.1.0 lacks: its nodes talk to each other directly,
and its `--rtt-ms` lies between every two nodes. Server cores include the switches, which took 0.9 to 1.5. The p99 is the worst
stream's, and **bold** marks a run outside the limits. Ratios are of the medians for each core.

| Arguments | Version | Answers/s for each server core | p50, ms | p99, ms | Server cores | Ratio |
|---|---|---|---|---|---|---|
| `world --nodes 16 --rate 360000 --seconds 8` | be5d0e2 | 41,552 / 39,059 / 38,173 | 13 / 14 / 15 | **97 / 60 / 88** | 8.7 / 9.2 / 9.4 | 1.08 |
| | 0.1.0 | 36,180 / 36,559 / 35,838 | 13 / 13 / 14 | **113 / 93 / 71** | 10.0 / 9.9 / 10.0 | |
| `world --nodes 8 --rate 300000 --seconds 8` | be5d0e2 | 53,984 / 48,840 / 47,579 | 12 / 13 / 13 | 44 / **52 / 50.3** | 5.6 / 6.1 / 6.3 | 0.95 |
| | 0.1.0 | 53,946 / 51,597 / 51,353 | 11 / 12 / 12 | **53 / 62** / 49 | 5.6 / 5.8 / 5.8 | |
| `world --variant roaming --nodes 16 --rate 250000 --seconds 6 --warm-up 10` | be5d0e2 | 29,949 / 26,545 / 26,477 | 12 / 15 / 14 | 34 / 48 / 41 | 8.4 / 9.4 / 9.4 | |
| `market --nodes 16 --rate 140000 --seconds 5` | be5d0e2 | 18,433 / 15,157 / 16,600 | 25 / 32 / 27 | 37 / **67** / 46 | 7.6 / 9.2 / 8.4 | 1.17 |
| | 0.1.0 | 14,578 / 13,947 / 14,161 | 27 / 31 / 29 | 36 / 45 / 39 | 9.6 / 10.0 / 9.9 | |
| `key-check --nodes 8 --rate 1000000 --seconds 4` | be5d0e2 | 177,034 / 206,035 / 200,776 | 10.8 / 9.4 / 9.1 | 28 / 16 / 14 | 5.7 / 4.9 / 5.0 | 0.77 |
| | 0.1.0 | 250,450 / 259,342 / 304,691 | 7.5 / 6.7 / 6.2 | **111, with 0.5% errors** / 13 / 11 | 4.0 / 3.9 / 3.3 | |
| `hot-stall --nodes 16 --rtt-ms 40 --rate 35000 --seconds 5` | be5d0e2 | 7,161 / 7,268 / 7,700 | 197 / 155 / 145 | 239 / 179 / 159 | 4.8 / 4.8 / 4.6 | 0.80 |
| | 0.1.0 | 9,914 / 9,140 / 9,104 | 151 / 151 / 154 | 162 / 160 / 173 | 3.5 / 3.8 / 3.8 | |
| `limited-stall`, with the same arguments | be5d0e2 | 7,813 / 7,583 / 8,497 | 244 / 234 / 204 | **6.4% errors / 7.6% errors / 288, with 0.4% errors** | 4.2 / 4.2 / 4.1 | |
| `market --nodes 5 --rate 100 --objects 11000 --seconds 4`, a lone purchase | be5d0e2 | | 3.1 / 2.5 / 2.5 | 4.9 / 3.2 / 3.6 | 0.72 / 0.59 / 0.59 | |
| | 0.1.0 | | 2.4 / 1.8 / 2.3 | 3.6 / 2.3 / 3.0 | 0.52 / 0.41 / 0.50 | |

Runs that show no errors had none, to 0.001%, and answered within 1% of their rate. `limited-stall` answered 32,891, 32,110 and 35,098 a second.
`world` has a million objects. Its replica hit rate is 97.4% on 16 nodes, 97.6% on 8, and 68% with `roaming`.

- **Better than 0.1.0:** on 16 nodes, a core serves 8% more of the standard mix and 17% more purchases.
- **Worse:** a core serves 23% fewer key checks, whose median is 3 ms longer, and 20% fewer purchases from a hot stall. A lone
  purchase takes 0.2 to 0.7 ms longer. `market`'s p99 was higher in each round, and broke the limit once. The mix on 8 nodes
  is 5% lower, though the ranges overlap.
- **Goals missed:** the mix does not reach 100,000 a core, and neither version held the limits at 360,000 a second. A lone purchase
  takes over 2 ms. A stall that counts its stock does not sustain 35,000 purchases a second.

`cold` and `concert` were not repeated on this commit. The [journal](baseline.md#4810571-against-the-baseline) has their last figures on one machine.

### Against other systems

The other systems were tuned, and loaded by a closed loop whose CPU is not counted. None runs strangers' scripts in a
sandbox, and none was set up to fail over.

They took turns with `95cf3af` on the same 12 cores of an AMD EPYC virtual machine, drivers included, for three rounds of 5 s each.
Other work kept the other 20 cores and the disk busy, so **no system kept its purchases' p99 under 50 ms**. Ratios are of the medians.

```sh
scripts/measure market --nodes 8 --machines 4 --rate 140000 --seconds 5
scripts/measure key-check --nodes 4 --machines 4 --rate 900000 --seconds 5
```

| System and set-up | A second | For each server core | p99, ms | Lanternfall over it |
|---|---|---|---|---|
| Lanternfall, `market` | 139,165 / 139,079 / 138,315 | 19,520 / 19,991 / 18,861 | **254 / 185 / 287** | |
| Valkey 9.1, the saga below, with 16 clients that each keep two batches of 100 under way | 62,000 / 66,280 / 50,560 | 15,005 / 14,868 / 12,938 | **159 / 74 / 91** | 1.3 for each core |
| PostgreSQL 18.6, as below | 192,200 / 211,000 / 201,400 | 25,654 / 27,086 / 25,994 | **63 / 55 / 56** | 0.69 in total, 0.75 for each core |
| Lanternfall, `key-check` | 891,024 / 899,826 / 902,397 | 264,923 / 262,017 / 255,086 | **1.1% errors / 139 / 114** | |
| Valkey 9.1, key checks as below | 270,643 / 258,752 / 251,699 | 269,565 / 256,190 / 250,696 | 2.5 / 3.0 / 3.0 | 1.0 for each core |

**The goal of twice each of these is missed,** and Lanternfall's p99 was the worst in every round. A run of `market` at 200,000 a second had 19% errors,
and one of `key-check` at 1,200,000 had 18%. The saga's batches are small here, to favour its latency. Larger ones cost it less CPU.

The older `4810571` was timed on a quieter machine, with the saga flat out. In the first of those three rounds the host withheld much CPU.

| System and set-up | A second | For each server core | p99, ms | Lanternfall over it |
|---|---|---|---|---|
| Lanternfall, `market` | 140,000 | 13,354 / 18,135 / 16,646 | **56** / 30 / 33 | |
| Valkey 9.1, purchases as a three-step saga across 4 shards with 3 synced copies. Half-done transfers are visible | 137,600 / 201,200 / 228,800 | 29,289 / 39,826 / 46,982 | 355 / 288 / 267 | 0.42 for each core |
| PostgreSQL 18.6, purchases in one database with 3 synced copies, 1,000 to a call | 247,200 / 333,800 / 274,000 | 30,110 / 40,727 / 33,325 | 46 / 33 / 45 | 0.51 in total, 0.50 for each core |
| Lanternfall, `key-check` | 1,200,000 | 195,018 / 255,013 / 255,640 | 11 / 10 / 10 | |
| Valkey 9.1, a script's key check on local data, pipelined | 290,022 / 324,480 / 296,550 | 288,867 / 322,545 / 294,197 | 2.9 / 2.0 / 2.8 | 0.87 for each core |

### Other runs

Each row is `scripts/measure` with these arguments. The first table is of `4810571` on 16 nodes. Its last row ran beside the
baseline, and the others in the same three rounds as its comparison with other systems.

| Arguments | Answers/s for each server core | p99, ms | Notes |
|---|---|---|---|
| `world --rate 360000 --seconds 10` | 38,830 / 38,399 / 44,654 | **184 / 136** / 45 | With [three more runs](baseline.md#4810571-against-the-baseline), three of six held the limits |
| `world --rate 480000 --seconds 8` | 39,019 / 46,625 / 42,153 | **181 / 58 / 105** | 0.12% errors in the third |
| `world --rate 250000 --seconds 10` | 29,475 / 38,470 / 38,453 | **80** / 34 / 34 | |
| The same with `--tls` | 30,605 / 37,603 / 34,921 | 41 / 34 / 36 | TLS costs up to 9% |
| `market --rate 220000 --seconds 5` | 14,702 / 19,612 / 17,601 | **-** / 43 / **52** | 4.1% errors in the first |
| `hot-stall --rtt-ms 40 --rate 50000 --seconds 5` | 10,727 / 14,657 / 13,531 | **-** / 175 / 181 | 16% errors in the first. Goal: 50,000, met in two of three |
| `market --rate 100 --objects 11000 --seconds 4` | | 3.1 / 2.7 / 2.8 | The median is 2.4 / 2.1 / 2.2 ms. Goal: under 2 |

The next rows were not repeated on that commit. They are from `711c2e0`, on a host that often withheld CPU, or from `62e61eb` if marked †.

| Arguments | Answers/s for each server core | p99, ms | Notes |
|---|---|---|---|
| `world --nodes 16 --rate 360000 --seconds 300` | 32,710 | **178** | One run, in which the host withheld about three cores. 0.01% errors, 3.4 GiB. The longest wait in each 30 s rose from 112 to 534 ms, which later runs on smaller machines did not show. Goal: steady at 100,000 a core, with p99.9 under 100 ms; it was 173 |
| `world --nodes 8 --rate 250000 --seconds 8` | 49,902 / 44,342 / 39,703 | 44 / **63 / 121** | Fewer, busier nodes batch better |
| `many-scripts --rate 5000 --seconds 30` † | 5,295 | 13 | p99.9 is 16 ms. Goal: under 100 |
| `plain-loop --rtt-ms 40 --rate 200 --objects 100000 --seconds 3` | | 42 | Ten cold reads in a loop. Goal: under 100 |
| `world --nodes 16 --rate 8000 --objects 128000 --seconds 8` | 2,400 | 14 | 500 events a second for each node |
| `world --nodes 128 --rate 64000 --objects 1024000 --seconds 8` | 3,856 | **478** | The same load for each node costs 0.62 times as much for each event. Goal: at most 1.5. But 128 processes on 32 cores batch by waiting for a core, which flatters this |
| `world --rate 0 --warm-up 8 --seconds 8` | | | An idle node with 200,000 objects of its own uses 0.5% of a core. Goal: under 1% |

Beside the hostile creator of `workloads/hostile`, `4810571` ran on five nodes and five cores of an 8-core machine. The doors'
p99 was 39, 40 and **56** ms, against a goal of 50. The core was held for 22, 26 and 39 ms at most, against a goal of 20.

### HTTP

Events answered for each second of server CPU, with `wrk` keeping 1,024 keyless requests open to four nodes on two cores, in plain
text over loopback. Each range is three runs of 8 s, and no answer was wrong or lost. Run
`scripts/measure-http --server-cores 0-1 --driver-cores 2`, with `--event count` for the change.

| Event | 76422ca | Worst p99 | 0.1.0 |
|---|---|---|---|
| A key check, which changes nothing | 69,600 to 72,200 | 13 ms | 30,900 to 32,400 |
| A change, with its key on four nodes | 35,600 to 40,300 | 36 ms | 27,900 to 29,800 |

The goal of 60,000 changes is **not met**. In the [three rounds above](#against-76422ca), with `--seconds 5`, `f2ac2c7` served 15,500, 25,000 and 26,000 for
each core, and `76422ca` 11,000, 11,500 and 25,500. So in the quiet round they were level.

## Memory and failover

Five nodes on four cores of a shared Xeon virtual machine, at commit `64567df`, three runs each.

| What | Measured | 5364db3 | Goal |
|---|---|---|---|
| A killed owner's objects answer again, with 200,000 objects a node | 337 to 348 ms | 357 to 373 ms | 500 ms |
| The same with two million | 647 to 670 ms | 346 to 371 ms | 1 s |

With two million objects, bystanders' p99 more than doubled in two of six failovers.
[The journal](../one-live-copy.md) has the commands.

A node with 200,000 objects should stay under 200 MB for an hour. Four such nodes, each taking 10,000 events of the mix a second on an overloaded
machine, held 151 to 159 MB after 25 minutes near `0101425`, with a peak of 174. **That build has not run for an hour.** `749d731`, which returned freed
memory later, held 173 to 185 MB at the end of one, and peaked at **201**. [The journal](node-memory.md) has both runs.

## On a busy machine

The figures from here on are from five nodes on a 32-core Xeon virtual machine whose other cores, memory and disk were in heavy
use. Tails are worse than they would be on a quiet one. Failover and overload are in [Promises](../../docs/performance.md).

### At 40 ms between nodes

| What | `scripts/measure … --rtt-ms 40` | p50 | p99 | Goal |
|---|---|---|---|---|
| A plain loop over ten cold objects | `plain-loop --rate 500 --objects 300000` | 41 ms | 44 to 45 ms | 100 ms |
| `read_all` of ten cold objects | The same, with `read_all` in the script | 42 ms | 45 ms | 60 ms |
| A purchase, at `0b4d7d4`. The client is 40 ms away too | `market --rate 10000 --objects 22000` | 141 ms | 167 ms | Three legs and two commits: 140 ms |
| A script's write or call, likewise | `world --rate 40000 --objects 50000` | 140 ms | 170 ms | The same |

No prefetch is wasted when a loop reads its whole list, and 51% are when it stops at a random place. After an announce, the
first loop over ten objects takes 0.3 ms.

### Many scripts

`scripts/measure many-scripts --rate 5000` puts 20,000 scripts and 100,000 suspended handlers on one node, which then holds 1.1 GB.
The goal of a p99.9 under 100 ms, which one run on the quiet machine met, is missed here. Every handler finds its code and data cold, and costs about 100 µs.

| Wake-ups a second, at `bd5c717` | p99 | p99.9 |
|---|---|---|
| 4,700: three runs, of which one had 1.7% errors | 74 and 145 ms | 114 and 239 ms |
| 300 (`--variant slow`), for 40 s and for 160 s | 15 and 18 ms | 26 and 131 ms |

### Each feature

Median milliseconds of up to 100 requests, sent one at a time, from one run at `292cebf` with no link-time optimisation. Five nodes had
eight cores of a busy 32-core machine. Python's times include a trip through two pipes.
`cargo run --release -p lanternfall-bench --example features -- cluster.json` also prints the worst times.

| Feature | N | Library | HTTP | Python | Library, 10 N | HTTP, 10 N | Python, 10 N |
|---|---|---|---|---|---|---|---|
| Event that echoes N fields | 100 | 0.57 | 0.87 | 1.19 | 0.97 | 1.84 | 4.30 |
| Event that changes a state of N fields | 100 | 1.32 | 1.91 | 1.99 | 1.31 | 1.42 | 2.00 |
| Fresh read of N fields | 100 | 0.41 | 0.64 | 0.79 | 0.63 | 1.01 | 1.66 |
| Replica read of N fields | 100 | 0.27 | 0.35 | 0.71 | 0.47 | 0.71 | 1.64 |
| Write of N fields | 100 | 1.57 | 1.93 | 2.08 | 1.80 | 2.22 | 4.53 |
| `read_all` of N cold objects | 10 | 3.58 | 3.45 | 2.39 | 5.18 | 4.67 | 4.96 |
| Loop over N cold objects | 10 | 3.53 | 3.56 | 2.34 | 8.36 | 8.17 | 8.43 |
| Loop over N announced objects | 10 | 0.48 | 0.49 | 0.92 | 0.59 | 0.94 | 1.29 |
| N calls in `world.all` | 10 | 5.89 | 4.91 | 6.45 | 8.56 | 8.29 | 8.85 |
| N writes in `world.all` | 10 | 5.72 | 5.88 | 6.17 | 7.98 | 8.02 | 8.10 |
| N trades in `world.all` | 10 | 6.23 | 6.81 | 7.53 | 10.97 | 13.12 | 13.33 |
| N spawns | 10 | 0.94 | 1.62 | 1.91 | 1.61 | 2.90 | 3.36 |
| N sends, each answered by a send | 100 | 11.43 | 11.77 | 11.89 | 14.51 | 15.10 | 16.54 |
| The same through N timers | 100 | 12.74 | 12.87 | 12.69 | 15.32 | 16.18 | 18.33 |
| A write wakes N watches, which each send | 100 | 8.95 | 10.52 | 10.04 | 12.19 | 12.77 | 11.79 |
| Start to follow N objects | 100 | 0.59 | 3.63 | 3.77 | 2.95 | 11.58 | 30.24 |
| N emits reach a follower | 100 | 1.41 | 1.83 | 5.63 | 2.51 | 6.29 | 25.04 |
| Transfer of N kinds of item | 10 | 3.34 | 4.25 | 5.15 | 4.02 | 4.36 | 5.15 |
| History, after N transfers | 100 | 0.45 | 0.53 | 0.74 | 0.27 | 0.47 | 0.89 |
| List a region of N objects | 10000 | 10.19 | 9.79 | 15.36 | 151.43 | 156.70 | 262.40 |
| List 100 objects beside N others | 100000 | 6.39 | 7.72 | 13.99 | 8.48 | 16.03 | 39.32 |
| Bulk load of N objects | 10000 | 31.31 | 46.57 | 98.19 | 362.39 | 538.10 | 1080.98 |
| Deploy a new script of N functions | 100 | 3.23 | 3.86 | 4.77 | 12.18 | 12.71 | 11.52 |
| Deploy it again, changed | 100 | 102.31 | 102.61 | 104.00 | 109.44 | 110.64 | 108.56 |

The first page of a listing scans its shard, so it takes longer as the run fills the cluster.
A redeploy's answer is held for 100 ms, so that the new code has reached its objects.

## Separate machines

These are virtual machines joined by tunnels that use their own cores. Their hosts have other tenants. Under load a bare round trip took
2 to 9 ms at the median and 7 to 29 at p99, and some machines were denied up to 2.9 of their 8 cores, so latencies differ twofold from one
fleet to the next. A purchase or a remote write waits for five round trips, and sets the worst stream's p99. **No run above 100,000 events
a second has kept that p99 under 50 ms.**

Every run is the standard mix with TLS, on two million objects (one million on four machines) unless it says otherwise, from a build without link-time optimisation.
The drivers ran on other machines. No answer was wrong, and all items were conserved. [Operations](../../docs/operations.md#several-machines) says how
to start the hosts.

```sh
lanternfall bench workloads/world --cluster cluster.json --objects 2000000 --rate 1280000 --seconds 30 --part 1/6 --json > part-1.json
lanternfall bench merge --brief part-*.json
```

### Throughput

A † marks hosts that were started with `--gather-ms 1 --packets-per-s 9000`, and a ‡ with `--gather-ms 1`. Only those builds have these options.

| Fleet | Commit | Offered a second | Run | Answered | Errors | A read's p50, p99, ms | The worst stream's | Server µs an event | A switch's packets/s |
|---|---|---|---|---|---|---|---|---|---|
| 4 machines of 8 cores, 16 nodes | 4e1d4ac | 100,000 | 8 s | all | 0 | 10, 17 | 31, 43 | 70 | 5,200 |
| | | 400,000 | 6 s | all | 0 | 14, 28 | 52, **80** | 30 | 5,500 |
| | | 800,000 | 8 s | 715,000 | **10%** | | | 22 | 5,100 |
| 16 machines of 8 cores, 128 nodes † | 4e1d4ac | 320,000 | 8 s | all | 0 | 15, 31 | 49, **81** | 137 | 10,200 |
| | | 1,280,000 | 8 s | all | 0.004% | 22, 68 | 82, **175** | 46 | 10,800 |
| | | 3,000,000 | 8 s | 2,503,000 | **17%** | | | 29 | 8,400 |
| A second such fleet †, three runs in a row | 4e1d4ac | 1,280,000 | 30 s | 1,278,000 | **0.12%** | 24, 69 | 86, **201** | 45 | 10,800 |
| | | | | 1,273,000 | **0.59%** | 23, 483 | 90, **1,575** | 45 | 10,300 |
| | | | | 1,264,000 | **1.3%** | | | 45 | 9,700 |
| 64 machines of 4 cores, 128 nodes ‡ | 008ae4a | 1,280,000 | 8 s | all | 0 | 13, 28 | 43, **83** | 54 | 9,100 |
| The same, 192 nodes ‡ | 008ae4a | 1,920,000 | 12 s | all | 0 | 16, 51 | 51, **91** | 47 | 9,100 |

- On 16 machines 5364db3 answered 309,000 of 1,280,000. It held the limits at 80,000, a rate at which the grid has not been run.
- On a quieter fleet of 16, an earlier build answered all of 1,280,000 with a worst p99 of 62 ms. [The journal](../grid-pacing.md) follows the waits.
- Nearly all errors are `overloaded`: a node refuses requests while its peers' frames are late, as they are on a starved machine. At 3,000,000, 32 shards changed owner.
- The kernel counts up to 3,000 more packets than the switch does. The machines that were sampled sent at most 11,000 a second at the default budget, and 14,200 with †. The goal is 12,000.
- CPU is mostly paid for each turn and not for each event, so a lightly loaded machine still uses two or three cores.

### A machine fails and returns

A fleet of 64 eight-core machines, with 512 nodes and four million objects, took 3,500,000 events a second from ten drivers, at `f67641c`. That is 70% of the
5,000,000 that earlier such fleets answered. A bystander is a request that names no object of the failed machine. Its p99 is the worst stream's in each second, and was usually 92 ms.
Faults came from outside, in a [kept world](../../docs/testing.md):

```sh
kit/fleet drive --me HOST --hosts m{0..73} --drivers 10 --data DATA --out OUT --builds new \
    --steps 'world objects=4000000 warm-up=4 rate=3500000 seconds=42 victim=m20'
```

The goal is that no request fails, none waits over 700 ms, and bystanders' p99 stays within twice its usual value. These are all the runs, each from
the fault until about 8 s after the return. **Bold** marks a miss.

| Fault | Failed requests | Longest wait, ms | Bystanders' worst p99, ms |
|---|---|---|---|
| A pause of 4 s | 0 | 518 | 100 |
| Cut off for 5 s | 0 | 588 | 99 |
| No power for 5 s | 0 | 668 | 169 |
| The director's machine loses power a second after a drain begins, twice | 0 / 0 | 504 / 474 | 104 / 107 |
| Seven neighbours restart, 2 s apart | **8,154** | 594 | **340**, of all requests |

- One or two runs of each on one fleet show little, since fleets differ twofold. Two fleets on [older code](../returning-machine.md#three-runs-of-each-fault) met the goal in 11 of 28.
- The restarts came faster than shards return, and one machine held 53 shards, where its share is 32. That build's `/readyz` did not wait for the shards. **No rolling restart has been run on separate machines with one that does.**
- On 16 machines with a million objects at 1,300,000 a second, just before `3600c5c`, five faults made requests wait 528 to 647 ms. Two of the three cuts had **39 and 500** refused, by a rule that that commit changed.

On four machines of one core each, a failure takes a quarter of the capacity. With 12 nodes on loopback at 80,000 a second, at `95cf3af`, a pause of 4 s failed 0, 0 and
**21,660** requests, with waits of up to 774, 762 and 1,909 ms. The bad run's errors were nearly all during the pause, when one of the three other machines also counted as slow and lent shards.

### A slow machine

One machine loses two thirds of its cores. The goal is that errors end within 10 s, and that from 30 s on the worst stream's p99 is within 1.5 times its usual value.
**It has not been shown.** These two runs are from before the beat, and the fleet script's `fault=slow` makes them.

| Fleet, and events a second | Build | Errors | They ended after | Bystanders' p99, ms: usual; worst late in the run |
|---|---|---|---|---|
| 16 machines, 6 cores to 2; 1,000,000 | `540bd48` | 4,556 | **13 s.** They began after 9 | 73; 109 from 30 s on |
| 8 machines with 400,000 objects, 3 cores to 1; 350,000 | `9f9f4f9` | 3,718 | 4 s | 41; 43 from 10 s on, but the run ended at 23 s |

### Bad networks

One run each at 4e1d4ac. [Promises](../../docs/performance.md) has the figures for overload.

| Condition | Fleet and rate | Result |
|---|---|---|
| 1% of packets lost † | 16 machines, 640,000 | Worst p99 153 ms, and 0.04% errors |
| Two zones 40 ms apart † | 16 machines, 640,000 | A read takes 52 ms at the median and 102 at p99. Worst p99 **283** ms, and 0.003% errors |
| An MTU of 1,500 | 4 machines, 100,000 | Worst p99 **81** ms and no error. At 300,000, 1.1% errors |

The grid has not been run on more than 64 real machines. [The simulator](../../docs/testing.md) counts its links and packets on 1,000.

## Failures and overload

`$harness` is the fault harness. These ran on AMD EPYC virtual machines.

### One node fails under load

```sh
$harness outage --dir /tmp/outage --cpus 0-4 --rounds 4 [--kinds isolate,cut] [--objects 1000000]
```

This runs five nodes on five cores at 70% of their peak on the standard mix, and fails one for 3 s at a time. Beside that load go 1,000
probes a second, each a bounded read and a saved write. A bystander is a probe that needs none of the failed node's objects.

| In 73 faults at `4810571` | Goal | Measured |
|---|---|---|
| The failed node's objects answer again | Within 1 s | 324 to 677 ms |
| Bystanders' errors | None | None. In one run, 935 of the load's 16 million requests got `overloaded` |
| Bystanders' p99, against the 3 s before | At most doubles | Met in 72, often with little to spare. The worst went from 22 to 50 ms |

### Overload

A shard that is behind tells each client a rate, and the client refuses the rest at once. A busy owner keeps its shards: a node
whose input is over 20 ms late asks its peers to wait ten times the excess before they replace it, and 3 s at most. So an owner that
dies while it is overloaded is replaced that much later. The extra wait halves in each calm second.

The goal is that at three times the peak 85% of it is answered, the replica hit rate holds, refusals come within 50 ms, no owner is deposed,
and refusals end within 2 s. `$harness overload --dir /tmp/overload --cpus 0-1` offers five nodes three times their peak for 30 s, and then a normal load.
`--saturate` takes as the peak all that they can answer, however late. The command fails if refusals' p99 reaches 250 ms, or the normal
load's 50 ms, as it always does with 40 ms between nodes.

| The standard mix, by [`scripts/fleet`](../../docs/testing.md) | Offered a second | Answered | Replica hit rate | `overloaded`: p99 |
|---|---|---|---|---|
| Four machines of one core on one host, whose peak is 130,000 | 390,000 | 207,000 to 277,000 | 95 to 99% | 4 to 26 ms |
| Eight separate ones of three cores, with no error at 600,000 | 1,500,000 | 1,357,000 to 1,396,000 | 98% | 3 to 30 ms |

No answer was wrong, no owner was deposed, and refusals ended within 1 s of a surge.

- Busy machines batch more, so those loads were only 1.1 to 1.9 times what was answered. Three times the peak has not been run on separate machines.
- Answers under overload take up to a second. A handler whose own call to another shard is refused takes up to about 350 ms to say so.
- Sixteen nodes on one core, offered six times their load without warning, answered as few as 3,000 in their worst second, and some requests timed out.
- With 20,000 creators on one node, one run of three answered only 55% of the peak, for a cause that is not known.
- Memory grew by up to 12% in 30 s of overload, so the runs show no runaway but do not show it level.
- Overload through HTTP has not been timed.

`crates/sim/tests/stories/overload.rs` holds the rules in the simulator: what is refused, that slow machines lose no owner, and that
greedy creators get no modest one refused. [Limits](../../docs/limits.md#queues) lists them.
