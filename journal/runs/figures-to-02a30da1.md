# Figures up to commit 02a30da1

These figures are of 0.3.0 and of builds between it and 0.4.0. [The manual](../../docs/performance.md) has those of today's code.

Each section names the commit that it measured, and slashes separate runs. Logs were synced, each shard had four copies, and every answer was checked. No run had a wrong answer.
A run counts only if every stream's p99 is under 50 ms, or 250 ms with 40 ms between nodes, and errors are under 0.1%. **Bold** marks a miss.
Hosts differ twofold, so compare only figures that stand in one table.

## One machine

Four nodes of commit `02a30da1`, on the way to 0.4.0, ran on a quiet 32-core machine, an AMD EPYC virtual one. All their CPU counts. They took turns with 0.3.0, and both were built like this:

```sh
export CARGO_PROFILE_RELEASE_LTO=thin CARGO_PROFILE_RELEASE_CODEGEN_UNITS=16
scripts/measure world --rate 200000 --seconds 8 --profile release --nodes 4 --machines 4
```

| In place of the arguments before `--seconds` | Answers a second for each core | As a multiple of 0.3.0's | Median, ms | Worst stream's p99, ms |
|---|---|---|---|---|
| `world --rate 200000`, the standard mix | 82,629 / 88,845 / 74,180 | 1.05 / 1.26 / 1.37 | 11.3 / 10.8 / 12.0 | 37 / 33 / 43 |
| `market --rate 95000`, purchases | 69,208 / 63,784 / 53,577 | 1.66 / 1.81 / 1.65 | 21.2 / 21.6 / 22.5 | 31 / 31 / 33 |
| `town --rate 80000`, a second mix | 43,790 / 40,374 / 43,321 | 1.16 / 1.27 / 1.46 | 11.0 / 11.2 / 11.0 | 41 / 42 / 42 |

None of those runs had an error. The newer build's driver drove both, so [the driver's own change](../load-driver.md#a-cheaper-driver) is on both sides.
0.3.0 was slower in the second and third pairs of every load, which flatters those multiples. In `world`, the two builds' ranges overlap.

[The city](../../docs/benchmarks.md#the-city), with its many scripts, timers, watches and clients, costs far more, and misses the limit on waits. Every error of the newer build was `overloaded`.

| `city --variant frozen --rate 40000`, for 10 s | `02a30da1` | 0.3.0 |
|---|---|---|
| Errors | 0.0003% / **0.24%** / 0.0998% | **6.5%** / **36%** / **44%** |
| Answers a second for each core | 13,680 / 11,717 / 12,825 | 8,729 / 6,616 / 5,940 |
| As a multiple of 0.3.0's | 1.57 / 1.77 / 2.16 | |
| Median, ms | 14.8 / 16.3 / 15.0 | 95 / 133 / 177 |
| p99 of `read`, ms | 26 / **135** / **111** | - |
| p99 of `call-and-read`, ms | **115** / **528** / **381** | - |
| p99 of `two-calls`, ms | **156** / **659** / **446** | - |
| p99 of `two-deep`, the worst stream, ms | **377** / - / **1,090** | - |

A dash means that over 1% of the stream failed, so it has no p99. The city's full shape was not part of these runs: at the earlier commit `e5706467`, on another such machine, **43%** of its 40,000 events a second failed.
[The journal](../against-0.3.0.md#again-at-02a30da1) has every run of both builds.

### At the peak

`--search` finds the highest rate within the limits. It ran once for each build on another such machine, with four nodes and `quick` builds. The newer build is shortly after `2188ac17`.

| Load | Answers a second | For each core | As a multiple of 0.3.0's, for each core |
|---|---|---|---|
| `world` | 257,300 | 90,627 | 1.41 |
| `market` | 176,000 | 65,652 | 2.14 |
| `town` | 79,700 | 40,835 | 1.45 |

Eight nodes take 1.4 to 1.6 times the CPU of four for the same load. [The journal](../cost-of-a-beat.md) says where the time goes.

### Eight nodes

Eight nodes and four switches ran on another such machine, with thin link-time optimisation. `world` and `market` on eight nodes are of commit `aa70cd7d`, shortly before 0.3.0. The other rows are of the earlier `391c5ba4`, on a different host.

```sh
scripts/measure world --profile release --rate 200000 --seconds 5 --nodes 8 --machines 4
```

| In place of the arguments before `--seconds` | Answers a second for each core | Median, ms | Worst stream's p99, ms |
|---|---|---|---|
| `world --rate 200000`, the standard mix | 54,858 / 52,969 / 51,605 | 12.0 / 12.2 / 12.4 | 32 / 35 / 35 |
| The same with `--nodes 4` | 80,415 / 85,831 / 70,352 | 11.9 / 11.7 / 12.6 | 40 / 41 / 45 |
| `market --rate 80000`, purchases | 22,926 / 22,016 / 21,221 | 24.7 / 24.8 / 25.2 | 44 / 49 / **51** |
| `arena --rate 80000`, a mix that no speed work was tuned on | 21,103 / 22,846 / 22,066 | 12.5 / 12.1 / 12.3 | **54** / 49.7 / **51** |
| `key-check --rate 400000` | 205,942 / 202,596 / 178,251 | 9.6 / 10.1 / 10.7 | 14 / 14 / 14 |

The journal has the runs of [0.2.0](../cost-of-the-fixes.md) and of [`7cc21189`](../three-mixes.md#against-the-release) that took turns with these.

## Goods and game servers

These are of builds close to `391c5ba4`. `forge` ran on eight nodes as above. The others ran on a busy host, without link-time optimisation.

| Load | Result |
|---|---|
| `forge`: one smith mints and sells to three parties, with 40 ms between nodes | 20,000 a second at 1.55 times a purchase's CPU, with a p99 of 204 / **266** / 185 / 242 ms. A starved host gave up to **29%** errors. |
| [Frames](../frames.md) by the binary protocol, with a sensor for every ten avatars | 3.1 to 3.5 million positions a second for each core, or 2.5 in regions of 100 |
| `world.near` among 5,000 avatars | 2.7 to 4.9 µs |
| [An announcement](../messages.md) to 50,000 listeners | 4.2 µs for each |

## A C# game server

A C# server sent a frame of 5,000 positions at 30 Hz and 20,000 events a second, and timed all that each tick spent in [the client](../../docs/engine-clients.md). Every event was answered, and counted once.
It had four cores of a quiet machine, and commit `e5706467`, built as [above](#one-machine). The runtimes took turns, for three runs of 20 s after 2 s of warm-up.
As a control, each tick also spun for 1 ms, which shows how often the machine itself stalled.

```sh
cargo build --release -p lanternfall -p lanternfall-c
scripts/test-engines build && scripts/test-engines measure target/release --cpus 16-19
```

| Runtime | Median tick, ms | p99, ms | Longest, ms | Ticks of 600 that took 2 ms | Those with a garbage collection | Controls that took 2 ms |
|---|---|---|---|---|---|---|
| .NET 10 | 0.65 / 0.62 / 0.52 | **2.04** / **2.09** / 1.89 | **3.5** / **7.4** / **3.7** | 9 / 8 / 5 | 2 / 2 / 2 | 1 / 3 / 0 |
| Mono 6.12 | 1.60 / 0.98 / 1.24 | **2.97** / **2.68** / **2.77** | **3.5** / **3.4** / **4.2** | 51 / 19 / 24 | 15 / 5 / 11 | 7 / 13 / 11 |

The goal is 2 ms for each tick.

## Over HTTP

Four nodes had eight cores of the quiet machine, and the client had eight others. A library ran as one process. Each event changes one of 1,000 doors, under a key. For the libraries, a few doors are far busier than the rest, and the doors' counts are checked afterwards.
Each row ran three times for 4 s, in turn with the others, with commit `e5706467`, built as [above](#one-machine). These runs measure rate and cost, and do not keep the limit on waits.

```sh
scripts/measure-http --event count --seconds 4 --server-cores 0-7 --driver-cores 16-23 --client asyncio --connections 2000
```

| In place of the last two options | Events a second | The servers' µs for each | The client's µs for each | p99, ms |
|---|---|---|---|---|
| `--client asyncio --connections 2000` | 14,358 / **7,250** / 17,500 | 25 / **41** / 26 | 69 / 137 / 57 | 243 / 491 / 217 |
| `--client typescript --connections 2000` | 56,872 / 33,201 / 48,789 | 22 / 29.9 / 26 | 22 / 38 / 26 | 72 / 180 / 94 |
| `--batch 250 --connections 4`, from `wrk` | 302,812 / 277,938 / 277,625 | 20 / 22 / 22 | 2.0 / 2.4 / 2.3 | 24 / 26 / 26 |

The goals are 10,000 a second from one process, and 30 µs. The 2,000 calls that are always open queue in their own process, which explains the libraries' p99.
On an overloaded host, Python's `Client` with 256 threads reached only **4,400** to **6,100** a second.
A node's turn costs the same however little it carries, so small batches cost more. On that host, at a steady 10,000 a second with nothing else on the cluster, an event cost **64** and **73** µs. [The journal](../batches.md#what-each-change-gained) has the runs of 0.3.0.

## The floor

A program that does only the unavoidable work ran the same scripts, with sockets, replicas, two-phase commit and four synced copies. It has no elections, resends or quotas. Lanternfall was at commit `7cc21189`.

| µs of server CPU, on 8 nodes | Lanternfall | The floor |
|---|---|---|
| An event of the standard mix | 21 | 4 to 5 |
| A purchase | 47 | 9 to 13 |
| A node's turn, however little it carries | 750 | 170 |

Nearly half of the cost is paid for each turn, so fewer and busier nodes serve more for each core. [The journal](../cost-and-floor.md) has the profile.

## Other systems

The three took turns on two busy EPYC cores, drivers included, for three rounds of 8 s. Lanternfall's four nodes were near overload, so latencies do not compare. They ran commit `7cc21189`.

| For each core and second | Purchases | Key checks | Copies, and those synced | Scripts |
|---|---|---|---|---|
| Lanternfall: `market` and `key-check` | 22,797 / 21,754 / 22,266 | 211,110 / 231,790 / 236,815 | Four and three, sharded | Sandboxed, across servers |
| SpacetimeDB 2.10.1 | 41,089 / 34,272 / 35,064 | 132,741 / 109,550 / 105,319 | One, with no failover | Sandboxed, on local rows |
| TigerBeetle 0.17.9 | 55,035 / 59,538 / 52,923 | 619,059 / 537,303 / 572,308 | Three and two, unsharded | None |

Lanternfall had **6.7%** errors in its third run of purchases, and **12%** and **7%** in its first two of key checks.

A later [guided build](../../docs/testing.md), of `f5377c3e`, took turns with them on an overloaded host. It made 57,210 / 53,087 / 56,416 purchases for each core, with a p99 of **over 100 ms** and **2.6%** errors in the third run.
TigerBeetle made 38,144 / 41,041 / 37,536 there, and SpacetimeDB 39,752 / 26,179 / 26,739. [The journal](../cost-of-a-beat.md#the-guided-build-and-other-systems) has the conditions.

## Failures

Nodes of commit `7cc21189` shared eight cores of a busy host. Bystanders need no object of the failed machine, and their calm p99 is in brackets.
The [fault harness's](../../docs/testing.md#real-processes) `outage` and `overload` commands make runs of this kind.

| Case | Errors | Longest wait, ms | Bystanders' p99, ms |
|---|---|---|---|
| One zone of four is killed | None | 342 | 30 (27) |
| A disk stalls for 35 s | None | 553 | 63 (40) |
| A machine is mute or deaf | None | 474 | 13 (10) |
| From 8 nodes to 16 and back | None | 287 | 80 (25) |
| Twice the capacity | 47% `overloaded` | 696 | |

| Eight nodes | 1 million objects | 10 million |
|---|---|---|
| A node's memory, and its peak in a cold start | 96 and 109 MB | 335 and 743 MB |
| A cold start, until requests succeed | 0.6 s | 3.6 s |

In one run with no load, ten million objects took 6.8 s to [back up](../logged-cut.md), and 18 s to restore.
With ten million objects on eight shared cores, an [archive](../../docs/archive.md)'s increment after a change of 1% took 2.9% of a whole backup's bytes, and 5% of its time. Four parts took a backup 2.4 to 3.1 times as fast as one. With an increment each minute, an archiver added 3% to the servers' CPU under `market`. `audit --item` read 100 million rows in 16 s.
`scripts/measure-archive` makes [those figures](../archive.md#measured).

Placing a [thing](../../docs/things.md) costs the servers 1.8 times as much CPU as a purchase, and packing it 1.6 times. A rank among a million scores takes 7 µs. `scripts/measure-things` makes [those figures](../things.md#cost).
