# The grid

**Problem.** At 5364db3, 128 nodes on 16 machines served less than 16 nodes on one. Each pair of processes paid for its
own packets, and a virtual machine runs out of packets long before it runs out of CPU. The standard mix, with TLS, one
run of 8 s at each rate:

| Fleet | Offered | Answered | Worst stream's p99, ms | Answers/s for each server core |
|---|---|---|---|---|
| 4 machines, 16 nodes | 100,000 | all | 55 | 16,100 |
| | 400,000 | all | 92 | 37,300 |
| 16 machines, 128 nodes | 80,000 | all | 43 | 4,000 |
| | 160,000 | all | 53 | 6,500 |
| | 320,000 | all | 93 | 10,200 |
| | 640,000 | 634,000 | 1,441 | 15,000 |
| | 1,280,000 | 309,000 | 72% errors | 5,200 |

Each machine sent about 20,000 frames a second. In the last row the replica hit rate fell from 97% to 6%.

[peer-links.md](peer-links.md) had tried shared links and found no gain. That was the wrong conclusion from a true
measurement: it shared links between nodes and not machines, at 100 events a second for each node, and left out the log,
the streams and the clients, which were most of the packets.

## What a trial showed first

A C program routed 96-byte messages over standing TCP links, with no TLS, while other threads burned 35% of each core.
A *trip* is a request and its reply, and a *chain* is a purchase's four legs. One run of 5 s for each figure.

On 64 one-core machines, a UDP packet of 4,000 bytes cost about what one of 100 did (43% of the core against 38%, at 4,000
a second), and about 10,000 a second filled the machine. With 16 machines all linked, the trips' p99 in ms was:

| Packets/s each way | 1 core | 2 cores | 4 cores | 8 cores |
|---|---|---|---|---|
| 1,500 | 22 | 22 | 22 | 23 |
| 3,000 | 30 | 15 | 13 | 13 |
| 6,000 | 60 | 17 | 9 | 10 |
| up to 13,000 | 76 | 35 | 10 | 10 |
| up to 25,000 | 81 | 48 | 12 | 13 |

So a machine should send about 2,500 packets a second for each core, and 12,000 at most. Then 256 four-core machines
carried 26.6 million trips a second:

| Shape | Gap, ms | Paths | Packets/s | Trip p50, p99, p99.9 | Chain p50, p99, p99.9 |
|---|---|---|---|---|---|
| Every pair linked | 25 | 1 | 12,000 | 33, 59, 78 | 64, 105, 129 |
| 16 × 16 | 5 | 1 | 7,700 | 15, 31, 52 | 29, 52, 84 |
| 16 × 16 | 3 | 1 | 11,900 | 12, 33, 67 | 22, 54, 93 |
| 16 × 16 | 3 | 2 | 11,900 | 11, 31, 72 | 21, 52, 105 |
| 8 × 8 × 4 | 1.75 | 2 | 11,400 | 11, 29, 60 | 21, 48, 93 |
| 16 × 16, a machine on the way paused for 1 s | 3 | 1 | 11,900 | 11, 32, 345 | 22, 54, over 500 |
| The same | 3 | 2 | 11,800 | 11, 30, 96 | 21, 51, 144 |

## The choices in building it

These were argued, not measured, unless they have figures. [grid-paths.md](grid-paths.md) and
[grid-pacing.md](grid-pacing.md) have the two that were built both ways.

| Question | Choice | Why, and what lost |
|---|---|---|
| Who numbers and resends? | A channel for each pair of machines and class | At 2,000 nodes nearly every frame is alone, so numbering between nodes would add an acknowledgement to each. A pair of machines has 64 times the traffic, and acknowledgements ride on it. Numbering on each link cannot get round a paused hop, which has already acknowledged. |
| What is a client? | A station with two links, and channels of its own | As a mere end on one switch, it would have to reset and resend everything to leave a paused machine, after a timer that a busy virtual machine trips falsely. |
| How does an update fan out? | The owner names the nodes; each hop splits the list | Switches keep no subscriptions, so a restart or a new shape has nothing to rebuild. Under 512 bytes, a copy in each machine's bundle is smaller than an entry in the list, so only larger frames share a bundle. |
| How are ages kept true? | Each hop converts a bundle's stamp to its own clock | Links already echo stamps in every packet. Echoes between nodes would be 2,000 messages a second for each, just to keep the drift allowance small. |
| What paces a link? | One budget of packets for the machine, with 10 ms saved up | A fixed gap must be tuned to the number of links, and makes a lone purchase wait, since it uses one link twice within a millisecond. Clients have a budget of their own, or thousands of them could stretch the log's gap past its lease. |
| What names a machine? | The address that its nodes share | The stored map keeps its format, and a world of 5364db3 runs as one switch for each node. |

## What its fault test found

`crates/grid/tests` runs switches and clients through pauses, cuts, restarts and new shapes, and checks the contract on
every frame. The first version failed within five seeds, and took these fixes to pass 1,600.

| Seen | Cause | Fix |
|---|---|---|
| A channel waited 3 s to resend | An outage had been taken as a sample of the round trip | A sample is cut to the present patience |
| Frames stalled just after a new shape | One side closed a link that the other still wanted, and bundles then bounced between two hops | Both sides want the same links; a bundle that meets a missing link changes its order of dimensions |
| A new shape cost a timeout | Links were closed while in use | Traffic leaves a link 3 s before it closes, and a closed link's channels resend at once |
| Frames vanished with no reset | A switch restarted, and only one class spoke to it afterwards | An epoch belongs to the switch, and a new one in any class stirs the others |
| Paths in an uneven third dimension had over five hops | A step that wrapped round a short row was taken again later | Such a step is put off |
