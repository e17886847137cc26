# One live copy of a shard

**Problem.** Each effect was applied five times: by three followers, and twice by the owner. A profile of `5364db3` put 2.5 of the
standard mix's 16.9 µs there, and 12.7 of a purchase's 50. A node with 200,000 objects held 800,000, in 275 MB. The followers' copies
served only a takeover. Throw-away hacks, which broke failover, had promised 18% on the mix and 22 to 29% on purchases.

## What was built

| Commit | Followers | Owner |
|---|---|---|
| Before | Apply each entry | Two ledgers |
| `b740bf8`, since removed | Keep a ledger, apply 250 KB at a time, and make their own snapshots | Two ledgers |
| `bca789d` | Store the log and the owner's snapshots, and load to take over | Two ledgers |
| `4bbba49` | The same | One ledger, and earlier objects for each unsaved entry |

Five nodes and the driver shared four cores of a busy EPYC virtual machine. The builds took turns, three runs each: the mix at 80,000 a
second on a million objects for 25 s, and purchases at 30,000 for 20 s. They were measured before the grid was merged, and without
link-time optimisation, which only `5364db3` has. So compare with "Before". No run had an error or a wrong answer.

| Build | Mix, µs | Worst p99, ms | A node's memory, mean (largest) MB | Purchase, µs | p99, ms | The hacks' ratios |
|---|---|---|---|---|---|---|
| `5364db3` | 17.0, 17.4, 17.6 | 31, 31, 32 | 274 (287) | 53.8, 49.9, 46.7 | 28, 24, 24 | |
| Before | 19.4, 19.7, 19.9 | 32, 32, 34 | 276 (289) | 57.0, 57.4, 54.1 | 25, 24, 24 | |
| In bulk | 18.6, 18.3, 19.5: 0.94 | 33, 33, 34 | 283 (300) | 52.1, 51.3, 47.9: 0.90 | **145**, 26, 25 | 0.91; 0.83 to 0.96 |
| Bytes | 17.7, 18.0, 17.8: 0.90 | **61**, 39, 34 | 171 (214) | 45.3, 42.1, 46.1: 0.79 | 28, 24, 26 | 0.85 to 0.88; 0.76 to 0.82 |
| **Bytes and one ledger** | 17.0, 17.0, 17.6: 0.86 | 34, 37, 34 | 130 (168) | 42.8, 40.3, 43.6: 0.75 | 24, 23, 28 | 0.82; 0.71 to 0.78 |

The mix gained less than the hacks did. They neither shipped nor checked snapshots, and a node here had a lower rate, so more of its cost
is for each turn.

**Failover,** by `harness outage --kinds kill --peak 70000`, so at 49,000 events a second on the same four cores. Each figure is the time
until the killed node's objects answered again, in ms. The goals were 500 and 1,000.

| Build | 200,000 objects a node | Two million |
|---|---|---|
| `5364db3` | 357, 358, 373 | 367, 371, 346 |
| In bulk | **628**, 359, 388 | Not measured: the run outlasted its time limit |
| Bytes and one ledger | 346, 355, 350, 344 | 627, 711, 673 |
| The same with the grid (`64567df`, or its code just before it landed) | 339, 348, 337 | 668, 670, 647 |

- With 200,000 objects the load hides behind the election. With two million it costs 300 ms more than a live copy did, and a node
  holds about 600 MB. How full the logs were was not controlled, so a replay of the longest log may take longer.
- At two million, bystanders' p99 more than doubled in two of the six faults (10 to 30 ms, and 8 to 23). In the last row it was also 54 and
  100 ms *before* two faults, and 492 of the load's requests were refused for load. We suspect snapshots of 500,000 objects on four
  crowded cores, and have not traced it.
- The bulk run's 628 came while the machine was overloaded, with a p99 of 169 ms before the fault. Its driver counted 20 wrong answers
  and 20 `partial` errors, which the workload did not yet accept. We take them to be the same 20, but did not keep the record.

We kept bytes: twice the rival's gain in CPU, and 40% less memory where the rival saves none. The price is the slower failover of very large shards.

## Choices, by reasoning

| Question | Rejected | Chosen |
|---|---|---|
| Where are the entries since the snapshot? | In memory, which is up to 8 MiB for each of 16 shards. Or found by scanning the shared log, which is 16 times the work, inside a failover | On disk, with 32 bytes in memory for each record: its place and a checksum |
| How does a follower see a split? | A new kind of entry in the log's format, which old logs would lack | The entry's first byte. The old value now means "may hold a split", so old logs need no migration |
| Who decodes a snapshot before it is trusted? | Every member, which would bring back a third of the cost | Its maker. The others check the checksum |
| How is a snapshot made from a ledger that runs ahead? | Undoing the unsaved effects, in every table | The clone waits until its entries are saved |
| Where are the saved views? | One record for each effect. A hot object at 40 ms has thousands unsaved, and a read would walk them | One table for each unsaved entry. An object with nothing unsaved needs no lookup in them |

## What the tests found

- **A snapshot that waits for a commit that waits for the snapshot.** With one member down and another too far behind, nothing commits
  until that one has a copy, and the owner's clone waited for its entries to commit. Nine of the log's 150 seeds hung, and 8 of the
  simulator's 2,000. After 300 ms the owner now makes the snapshot from its files.
- **The same again, in a split.** A splitting owner has no ledger to give, and made no snapshot. One seed left a shard down for good. It now
  uses its files too (`9a41b1d`).
- **A load that never caught up.** If snapshots come faster than a load runs, each load finds its files replaced. A member now saves
  none while it loads, up to a limit.
- **A fault in the test.** The log's simulator learnt of a fork from its followers' events. Without those, it began the next storm before a
  fork was whole, and so spoilt two of its disks at once. It now asks the nodes.
- **A timer changed the ledger without an effect,** when an alarm that had been put off rang. That is now an effect.

No follower would now notice an owner's ledger that differed from its log, and the next snapshot would spread the difference. So the
simulator rebuilds the ledger from the owner's files at every snapshot, and compares them. It has found no difference.

## Changes in large fields

One number changed inside a table logged that whole top-level field. A patch of over 128 bytes is now compared with the old state member by
member, and logged as edits of bytes (`aa70ff8`). Paths from the script engine were rejected without being built: they would cover neither a
client's write nor a list that shifts, and replaying one must parse the state, where an edit only copies it.

For 2,000 events that each raised one of 2,500 scores, the nodes wrote 320 KB an event on `5364db3` and 0.6 KB on `64567df`. An event took
4.3 to 4.5 ms and then 3.0. CPU did not fall (2.6 to 3.0 ms, then 3.1 to 3.2 without link-time optimisation), probably because the engine
still decodes and encodes the whole table.

## Fewer turns

Behind the grid's switch, the mix cost 25.6 µs on five nodes, where `5364db3` took 18.2. The switch gathered input, but every timer and
the end of every sync still took a turn, and most began another sync. The variants were switches in a trial build, and were not committed.
These are runs of 8 s at 80,000 a second, in µs, with the worst stream's p99 in ms. Rows in one column ran within minutes of each other.

| While a node is busy | 8 nodes as 4 machines | 5 nodes, each with its switch inside |
|---|---|---|
| Nothing waits | 30.0 (35), 30.2 (53), 28.5 (89), 30.2 (33) | 26.0 (30), 25.7 (27), 25.5 (27) |
| Timers wait for the next input | 29.6 (34) | |
| So does the end of a sync | 26.8 (42), 27.9 (38) | 22.1 (33) |
| The turn's output waits for its sync, and leaves with the acknowledgements | 29.2 (43), 29.4 (54) | 23.5 (34) |
| The end of a sync is acknowledged when it comes, without a step | 28.6 (32) | 23.6 (26), 24.2 (27), 23.7 (27), 23.7 (28) |
| **The same, and a quick sync is waited for** (`64567df`) | 29.0 (41) | 22.6 (27), 21.8 (27), 22.3 (28) |

Letting the sync's end wait is cheapest, by up to 2 µs, but adds to every commit, and commits in a row are what break the latency limit
between machines. So we took the last. Syncing on the core's own thread was not built here: a stalled disk would then stop heartbeats and leases.

A profile showed the kernel walking a cached page's buffers at each commit. Zeroing a segment in writes of 16 KiB, not 1 MiB, took the sync
thread from 4.1 and 4.2 µs an event to 3.6 and 3.8. `O_DIRECT` was rejected, since loads want the log in the page cache.

**With everything, and the grid, this machine is still behind `5364db3`.** Both builds had link-time optimisation, and took turns on five nodes.

| Build | Mix at 80,000, µs | p99, ms | Memory, mean (largest) MB | Purchases at 30,000, µs | Median, ms |
|---|---|---|---|---|---|
| `5364db3` | 18.5, 18.6, 18.1 | 33, 34, 32 | 273 (288) | 51.1, 50.3, 51.2 | 17.4 |
| `64567df` | 22.1, 21.9, 22.1 | 31, 41, 41 | 154 (188) | 52.8, 55.1, 51.8 | 15.4 |

A node's thread is still woken about 2,300 times a second, against 500, now mostly for its switch's rounds.

## What is left

- An owner that is silent for 160 ms makes the next in line load its shards, even if it comes back. On an overloaded machine that adds to the load.
- Loads were timed with the files in the page cache. From a cold disk a load makes one read for each record, and was not measured.
- Snapshots now cross the network, about as many bytes as the log itself. That was not measured between machines.

## Memory and disk when every member kept a ledger

Commit `4810571`, on AMD EPYC virtual machines. Five nodes hold a million objects, so each owns 200,000 and backs 600,000.

### Memory and restart

Three runs with all five nodes on one 8-core machine, built without link-time optimisation.

| What | Measured | Goal |
|---|---|---|
| A node after 30 s of `world` at 50,000 a second | 248 to 257 MiB | 300 MB (286 MiB): met |
| A node after 30 minutes at 100,000 a second, from the runs below | 312 to 325 MiB on average, and 339 at most | Missed, by up to 18% |
| A node with no objects | 27 MiB | |
| So for each copy of an object after 30 s, with the log's cache and the replicas counted in | 290 to 301 bytes | |
| From `kill -9` to ready, for one node or all five, with the files in the page cache | 0.85 to 1.1 s | 5 s |

### Thirty minutes

`lanternfall bench workloads/world --objects 1000000 --rate 100000 --seconds 1800` ran once on each of two clusters. In one, the
nodes and the driver shared six cores and one disk. In the other, each node had a 2-core machine and a disk of its own, joined by
tunnels. Each gave 180 million answers with no error, no wrong answer and no failover, and conserved its items.

| | One machine | Five machines |
|---|---|---|
| p50, p99, p99.9 and the longest wait, ms | 9, 28, 35, 114 | 12, 38, 54, 165 |
| The worst stream's p99 (a script's remote write or call), ms | 38 | **58**; the next is 47 |
| Seconds with a snapshot on some node, and without | 1,654 and 146 | 1,661 and 139 |
| Their mean p99, ms | 28.3 and 28.2 | 38.1 and 38.7 |
| Their worst stream's mean p99, ms | 34.8 and 34.4 | 53.4 and 55.7 |

| Minutes | One machine: a node's memory, mean and most, MiB | Its folder | Longest wait, ms | Five machines: memory | Folder | Longest wait |
|---|---|---|---|---|---|---|
| 0 to 3 | 273, 292 | 181, 208 | 108 | 284, 304 | 183, 207 | 157 |
| 6 to 9 | 303, 312 | 232, 237 | 76 | 318, 330 | 233, 241 | 156 |
| 15 to 18 | 307, 321 | 233, 238 | 80 | 322, 334 | 234, 241 | 142 |
| 27 to 30 | 312, 326 | 233, 238 | 73 | 325, 339 | 238, 241 | 165 |

Memory and disk rise for six minutes, while each shard's 2 MiB history of transfers fills. The folder's peak is then level.
Memory still creeps by 2 to 3% over the last 21 minutes; the cause is not known, and no longer run has been made.

Snapshots do not show in the p99 of these runs. They do on a machine that is short of CPU: with 16 nodes and the driver using 6.5 of
8 cores, their seconds had a p99 8 to 17 ms higher (`cdded9e`; see [the journal](snapshot-pacing.md)).

