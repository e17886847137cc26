# Why bystanders felt a takeover

**Problem.** At 70% of peak load, scripts that need nothing of a failed node should see their p99 at most double. It more
than doubled in 9 of 24 faults. The real-clock limit on steps did not help. On `aaca152` the peak was also about twice as high on
the machines used, and the p99 more than doubled in 12 of 16. Later figures are in [the harness's runs](runs/harness-runs.md#one-node-fails-under-load).

All runs here are of `harness outage`, on two 8-core EPYC virtual machines, without link-time optimisation. One had 20,000
objects a node and 130,000 requests a second, and the other 200,000 and 104,000.

## Where the time went

A trial build timed every phase of every turn, and the turns were laid beside the probes' record.

There was no one stall. A takeover took 0.2 to 1.2 ms. Then clients resent 400 ms of requests, and each heir worked for 60 to
100 ms in back-to-back steps of 6 to 8 ms, of which 4 were scripts. Its usual step is under 1 ms. A saved write takes about six steps on
three nodes, and with one member down every survivor is needed, so one busy heir made most shards' writes take 35 to 60 ms.
No step was ever near that long.

**Wrong guesses:** work that grows with the shard at the takeover, replicas subscribing again, and unfair turns between
shards. The first two barely show in the trace, and the shards did take even turns. The returning node's catch-up falls
outside the fault, but its getting its shards back did not: see the pause below.

## What was tried

Each row adds to the last, unless it says otherwise. Counts are for both machines together.

| Change | p99 more than doubled | Worst | Requests of the load refused |
|---|---|---|---|
| None, with the trace | 7 of 8 | 3.3 times | 0 |
| Every shard has one turn, and then the step ends at 1 ms (`cfe1a60`) | 2 of 12 | 2.4 | 0 |
| Instead, 1 ms in all | 0 of 12 | 1.7 | 591 |
| 1 ms unless flooded, gradual copying, and clients told at once (`13a1ce5`) | 2 of 16 | 2.2 | 2,457 |
| No refusals just after a takeover, and a pause is not a slow disk | 1 of 16 | 2.1 | 0 |
| The backlog waits for other shards | 2 of 16 | 3.1 | 0 |
| That, and the allocator never returns memory | 0 of 16 | 1.5 | 0 |
| Instead, no huge pages | 0 of 16 | 1.6 | 0 |

The last four rows had 200,000 objects a node on both machines.

- **Short steps** did most of it. A turn for every shard still made steps of 3.5 ms. A fixed 1 ms would leave a flooded node
  reading input most of the time, so scripts get as long as input took in the last two steps. It is two because one page
  fault in the input bought scripts 4 ms more. The code is `node/time_shares.rs`.
- **Refusals** were the price: the backlog now took over 100 ms, which is the sign of overload. For a reign's first 400 ms, a
  queue takes up to 25,000 requests however long they wait.
- **Clients** learnt of a new owner only at their next probe, up to 60 ms later. Members now remember who asked. Objects
  answer about 50 ms sooner, and the backlog is that much smaller.
- **A pause** in the middle of a write counted as a stalled disk, so the node refused its shards for 6 to 24 s. They came back
  during the next fault, and that handover held some bystanders for 79 and 119 ms. It also let the harness strike a node that owned little.
- **The backlog gives way.** Handlers that waited for the failed node all resume together, in healthy shards too, and kept new
  requests there waiting for up to 26 ms. With the backlog behind them, the faults that were traced showed 11 ms at most. The p99 shows
  no gain above the noise, and the change is kept for that wait and for its story in `stories/takeover.rs`.

Old and new then ran alternately, three runs of eight faults each. The new build also has other work of the same hour.

| Objects a node, and load | `aaca152`: more than doubled | Worst | `550afbb` | Worst |
|---|---|---|---|---|
| 20,000 at 163,000 a second | 7, 7, 8 | 4.2 times | 0, 2, 0 | 2.3 times |
| 200,000 at 104,000 a second | 3, 6, 6 | 3.6 times | 1, 0, 0 | 3.6 times |

The last 3.6 was a stall of 71 ms, 0.7 s after the takeover, whose cause is not known.

## Short steps, but not always

**Another wrong guess** was that short steps cost nothing. A saturated hot stall answered 56,000, 70,000 and 74,000 a second before, and
47,000, 77,000 and 74,000 after, and that passed for no change. The cost showed just below saturation.

| Time for scripts in a step | `hot-stall --rtt-ms 40` near its limit: runs with refusals | `many-scripts` at 90,000: answered a second | Doors' p99 beside `hostile` |
|---|---|---|---|
| 1 ms (`550afbb`) | 6 of 12 | 58,000, 68,000, 69,000 | 12 to 31 ms |
| 2 ms | 4 of 12 | | |
| 4 ms | 2 of 12 | | |
| **4 ms, but 1 ms for a second after a takeover** (`4810571`) | | 55,000, 80,000, 87,000 | 28 to 50 ms |
| `aaca152`, with 4 ms | | 81,000, 92,000, 95,000, with medians of 107 to 797 ms | 22 to 43 ms |

A takeover's backlog comes to a node with time to spare, and any other means that it has none. So steps are short only for a second
after a node hears of a new owner. That gives up what hostile scripts' neighbours had gained. Long steps for a lone busy shard would have
kept it, but would not help a node whose shards are all busy; that was written and not measured.

## What is left

On these machines the first touch of a huge page takes about 4 ms, probably because the host backs it only then. A backlog
needs new memory, and the worst fault that was traced had about twenty such steps, one of 19 ms. `MIMALLOC_PURGE_DELAY=-1` and
`MIMALLOC_ALLOW_THP=0` each removed the misses above, though not in a trial on `cfe1a60` (3 of 24). Neither is the default. The first
keeps a node at its largest size for ever, and helps only from its second takeover. The second raised the load's median by 0.3 and 1.4 ms against the first.

## Long steps under hostile scripts

The same trace explained the long turns in [fair-shares.md](fair-shares.md). There were two causes.

**Storms** put up to 2 MB of entries into one step. Shards now take turns to apply theirs, for 4 ms. A fixed budget would let a backup fall
behind without end, since other nodes decide how much there is. So it grows by 50 µs for each step that leaves some, and scripts
meanwhile get their least. The simulator's entries seldom reach the budget, so 3,000 seeds were also run with it cut to about one entry a step.

**A spawn bomb** made a step with 17 KB of entries take 98 ms, which no budget between entries could cure. After a snapshot, a few
hundred writes touch all 64 parts of a table, so one entry copied a whole shard. Smaller parts would have to hold about 50 objects, and
cost every lookup a cache miss; that was not built. Writes to a shared part now go to an overlay, and each pays for copying 16 entries.

Five nodes on five cores served 5,000 door events a second, three runs on each machine, old and new alternately. Turns are in wall time.
No door got an error and no owner was deposed.

| Build | Beside `workloads/hostile`: doors' p99 | Longest turn | With a spawn bomb too, to 5 million objects: p99 | Longest turn |
|---|---|---|---|---|
| `aaca152` | 22 to 43 ms | 35 to 74 ms | 145 to 191 ms | 128 to 226 ms |
| `550afbb`, always in short steps | 12 to 31 ms | 29 to 46 ms | 32 to 45 ms | 33 to 50 ms |
| `4810571`, three runs in all, made later | 28 to 50 ms | 24 to 44 ms | 86 to 92 ms | 43, 63 and 113 ms |
| `4810571` with link-time optimisation, three runs | 39, 40 and **56 ms** | 22, 26 and 39 ms | | |

One run broke the doors' limit of 50 ms. **The goal of 20 ms for a turn is still missed.** In the longest turns that were traced, with short steps, the core ran for 6 to 29 ms. The rest of each it was off
its processor, which it shares with the disk threads. One entry is still applied whole. The turn of 113 ms was not traced.
