# Packets at scale, counted in the simulator

No fleet that could be rented was as large as the target, so `lanternfall sim-scale` counted what each node must send.
The run with 2,000 nodes and `--mix 500 --seconds 1` took 22 minutes and 10 GB on a busy machine.

**Every figure below is simulated**, from one run each on commit `bf66562`, with no error or wrong answer. Virtual time
has no CPU in it, so they say what a node must send, not whether it can. They count frames, without a transport's
acknowledgements. A node has four shards, and cells have √N nodes past 32.

## The standard mix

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

## The concert

50,000 lights on 2,000 nodes watch a performer who moves at 30 Hz, which runs 1.5 million handlers a second.

| Round trip | Owner's updates/s | p99 age | p99 from a move to a client hearing a light | Frames/s: mean, busiest node |
|---|---|---|---|---|
| 0.2 ms | 2,640 | under 20 ms | 2 ms | 141, 4,957 |
| 40 ms | 2,640 | under 110 ms | 81 ms | 139, 4,955 |

## Idle subscriptions

On 64 nodes that each watch 500, 2,000 or 10,000 objects that never change, a node sends 470 frames a second in all three
cases. The bytes in the first two counted seconds do rise, from 44 to 79 KB/s, but that is a burst after the watches are
set: on 16 nodes with 8,000 watches each, the mean is 56 KB/s over 2 s and 21 KB/s over 20 s.
