# Packets at scale, counted in the simulator

No fleet that could be rented was as large as the target, so `lanternfall sim-scale` counts what each machine must send.

## On the grid

**Every figure is simulated**, from one run each on the code of `23257bf`, with no error or wrong answer. Machines have two
nodes, links take 0.2 ms there and back, and there is a game server for every 16 nodes. Virtual time has no CPU in it.
Links and packets include those to clients, but not TCP's own acknowledgements, and a packet may be larger than an MTU.
Figures are for one second: the mean, and after it the busiest machine or node.

### The standard mix

| Machines | Rows of | Events/s for each node | Links | Packets | MB | Bundles forwarded | p99, ms |
|---|---|---|---|---|---|---|---|
| 16 | 16 | 500 | 15, 18 | 5,357, 9,887 | 1.2, 3.3 | 2,306, 18,455 | 21 |
| 64 | 8 | 500 | 15, 18 | 7,768, 10,238 | 2.2, 4.9 | 8,562, 31,233 | 26 |
| 256 | 16 | 500 | 31, 35 | 8,357, 10,516 | 2.7, 7.9 | 12,568, 54,397 | 34 |
| **1,000** | 10, in three dimensions | 500 | **28, 32** | **8,497, 10,507** | 4.0, 9.4 | 24,168, 68,297 | 42 |
| 16 | 16 | 10,000 | 15, 18 | 7,814, 9,986 | 9.4, 29 | 4,443, 35,548 | 32 |
| 64 | 8 | 10,000 | 15, 18 | 8,247, 9,990 | 18, 49 | 36,521, 141,077 | 39 |
| 128 | 12 | 10,000 | 22, 31 | 8,251, 10,004 | 22, 62 | 58,567, 236,191 | 46 |

The packets are the two budgets, 8,000 to machines and 2,500 to clients, whatever the load and size. The price is time: the
p99 here is all waiting for a link's turn and for a node's 2 ms steps. The hit rate was 97% and the p99 age under 90 ms throughout.

The run on 1,000 machines answered a million events a second, and took ten minutes of CPU and 14 GB. The world's full rate
there is too slow to simulate. The last three rows suggest that it would not stay under 50 ms. They also show that the machines
which clients happen to pick forward four to eight times the mean, since nothing spreads clients by load.

### The city

These are later runs, of `--city 100`: each node has a game server, and 100 scripts, timers, watches and events a second. None had an error or a wrong answer.

| Nodes; machines | Links | Packets | Bundles forwarded | A node's frames: sent; received | Its KB: sent; received |
|---|---|---|---|---|---|
| 16; 8 | 16, 18 | 2,530, 3,102 | 312, 502 | 1,067; 1,243 | 94; 104 |
| 64; 32 | 36, 42 | 3,475, 3,860 | 384, 725 | 1,170; 1,810 | 94; 117 |
| 128; 64 | 20, 27 | 3,677, 4,152 | 2,302, 3,326 | 1,168; 2,095 | 93; 125 |
| 256; 128 | 27, 38 | 4,030, 4,976 | 3,110, 4,303 | 1,159; 2,307 | 92; 131 |

What the mean node sends does not grow. The busiest node's doubles, from 163 KB to 340, which was not traced.
What a node receives grows too, probably by the watermarks of the further nodes that own its watched objects, as in the next table. Forwarding begins with the second row of machines.
In a profile, a node's share of the simulator's time doubled from 16 nodes to 128, nearly evenly over its functions. That fits one process outgrowing the caches, and no walk over the fleet stood out. Instructions were not counted.

### At rest

| Machines | No watches: frames that a node sends | Packets | 64 watches each: frames that a node gets | Packets | 1,000 watches each: frames | Packets |
|---|---|---|---|---|---|---|
| 16 | 81, 111 | 231, 263 | 319, 469 | 536, 592 | 467, 482 | 570, 629 |
| 64 | 81, 207 | 228, 325 | 604, 1,391 | 2,306, 2,611 | 1,666, 1,732 | 2,901, 3,052 |
| 256 | 80, 251 | 221, 378 | 789, 3,006 | 4,980, 6,492 | 5,447, 6,355 | 7,844, 7,956 |
| 1,000 | 80, 80 | 222, 279 | 856, 4,506 | 7,527, 7,762 | not run | not run |

A node with nothing to watch costs the same in any cluster: its logs' heartbeats. **A node that watches unchanging objects does
not.** It gets a watermark every 80 ms from each node that owns one of them, so its traffic grows with the cluster until there
are more owners than watches, and its machine ends up spending its whole budget of packets. What it sends stays at 93 frames.
Relays had hidden this: with them, a node of 64 sent 470 frames a second however much it watched. One watermark for each
machine would divide the count by the nodes on a machine. That is not built.

### Side by side

Packets a second for each machine of two nodes, as the mean and the most:

| Machines | Links | `--idle 0` | `--idle 64` | `--mix 500` | `--mix 10000` |
|---|---|---|---|---|---|
| 16 | 15 | 231, 263 | 536, 592 | 5,357, 9,887 | 7,814, 9,986 |
| 64 | 15 | 228, 325 | 2,306, 2,611 | 7,768, 10,238 | 8,247, 9,990 |
| 256 | 31 | 221, 378 | 4,980, 6,492 | 8,357, 10,516 | not run |
| 1,000 | 28 | 222, 279 | 7,527, 7,762 | 8,497, 10,507 | not run |

### Changes at scale

One run of `sim-scale --nodes 2000 --machines 125 --mix 20 --seconds 1 --changes` on `fafb410` had no error.

| Change | Maps | Longest wait, ms | Most KB that a node sent in 100 ms | KB/s that the mean node received |
|---|---|---|---|---|
| None | 0 | 27 | 35 | 15.4 |
| The first revocation, which also logs the map once | 0 | 27 | 573 | 15.5 |
| A join, in 5 s | 6 | 28 | 85 | 15.7 |
| A drain, in 4.5 s | 6 | 27 | 79 | 16.1 |
| The director's machine loses power | 0 | 280 | 34 | 16.1 |

## Before the grid

The run with 2,000 nodes and `--mix 500 --seconds 1` took 22 minutes and 10 GB on a busy machine.

**Every figure below is simulated**, from one run each on commit `bf66562`, with no error or wrong answer. Virtual time
has no CPU in it, so they say what a node must send, not whether it can. They count frames, without a transport's
acknowledgements. A node has four shards, and cells have √N nodes past 32.

### The standard mix

Nodes step every 2 ms, as a busy server does, and there is one game server for every 16 nodes. Frames that one node sends
each second:

| Nodes | Events/s for each node | To peers | Log only | Replica streams | Requests | Busiest node | To clients |
|---|---|---|---|---|---|---|---|
| 16 | 500 | 1,696 | 1,300 | 297 | 98 | 2,135 | 263 |
| 128 | 500 | 1,937 | 1,405 | 416 | 115 | 2,978 | 357 |
| 512 | 500 | 2,434 | 1,462 | 856 | 115 | 3,373 | 374 |
| 2,000 | 500 | 3,067 | 1,485 | 1,464 | 117 | 4,419 | 378 |
| 16 | 2,500 | 3,278 | 2,496 | 308 | 472 | 3,581 | 484 |
| 128 | 2,500 | 3,752 | 2,716 | 462 | 573 | 4,373 | 1,508 |
| 512 | 2,500 | 4,318 | 2,755 | 975 | 587 | 5,116 | 1,794 |
| 16 | 10,000 | 4,062 | 2,295 | 272 | 1,495 | 4,177 | 499 |
| 128 | 10,000 | 5,500 | 2,765 | 525 | 2,208 | 6,135 | 3,431 |

Only the streams grow much with the cluster, as √N. The log's share levels off with load, at one frame for each neighbour
and step. The replica hit rate is 97 to 98% throughout. The p99 age of a replica is under 70 ms in one cell and under
120 ms through relays; at 40 ms (128 nodes, 2,500 events/s) it is under 200 ms, and the requests' p99 is 180 ms.

The world's full rate on 2,000 nodes is too slow to simulate. Adding the columns up suggests about 7,000 frames a second
to peers there: 2,900 for the log, 1,800 for streams and 2,300 for requests.

### The concert

50,000 lights on 2,000 nodes watch a performer who moves at 30 Hz, which runs 1.5 million handlers a second.

| Round trip | Owner's updates/s | p99 age | p99 from a move to a client hearing a light | Frames/s: mean, busiest node |
|---|---|---|---|---|
| 0.2 ms | 2,640 | under 20 ms | 2 ms | 141, 4,957 |
| 40 ms | 2,640 | under 110 ms | 81 ms | 139, 4,955 |

### Idle subscriptions

On 64 nodes that each watch 500, 2,000 or 10,000 objects that never change, a node sends 470 frames a second in all three
cases. The bytes in the first two counted seconds do rise, from 44 to 79 KB/s, but that is a burst after the watches are
set: on 16 nodes with 8,000 watches each, the mean is 56 KB/s over 2 s and 21 KB/s over 20 s.
