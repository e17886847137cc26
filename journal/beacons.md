# Costs that grew with the fleet

**Problem.** Bundles of streams rose from 659 a second among 16 machines to 8,804 among 240. Each watermark took two paths, and so did its acknowledgement.
A founding had every node write to every other: 256 machines took 54 s on one host, and 500 never founded.

## Watermarks as beacons

| Option | Outcome |
|---|---|
| Broadcast every node's watermark, gathered at each hop | Not built. Among 1,000 machines each would take about 50,000 a second, needed or not. |
| Gather a link's watermarks into one bundle | Not built. It lowers the count, but each hop still routes each of them. |
| **Neither keep nor acknowledge them, and take the two paths in turn** | Chosen (`531e936b`). A quarter of the bundles. |

The next watermark makes up for a lost one. What matters is that none passes an update. So a beacon rides on an acknowledgement, which names the channel's next number, and is dropped unless all before that
has come. It goes as an ordinary frame beside other frames, within 40 ms of a bundle, after trouble, over a direct link, and to a peer that has been silent for 2 s, so that a dead one is still given up.
A paused hop costs every second watermark, which the default bound allows. Bare acknowledgements also take one path while both work.

Ties are unchanged, and so is the guard against hidden pauses. One tie for each node was not built: in a large fleet a reader seldom uses two shards of one node.

| A machine's bundles a second, sent and forwarded | 64 machines | 1,000 | Ratio |
|---|---|---|---|
| The mix at 1,000 events a second each, before | 16,020 | Not run | |
| With beacons and [the longer beat](beat-by-the-waits.md) | 11,120 | 23,460 | 2.1 |
| The concert of 50,000 | 1,324 | 632 | 0.5 |

These are means, from `sim-scale` with two nodes a machine and no CPU charged. The goal was 2, and the third hop alone makes 1.5. The performer's own machine still sends 78,000 among 1,000, against 5,400. No failover was counted.

## Ties, ticks and gathering

A later attempt took these further. Figures are a simulated machine's, for one second, with two nodes on each.

| Change | Gain by itself |
|---|---|
| **A tie's renewal and its answer go as beacons.** One that is lost is repeated as a frame. | Bundles of the mix at 1,000 events a second among 64: 13,630 to 12,980 |
| **A packet of bare acknowledgements gets no answer.** | Packets at rest: 222 to 155, together with the next |
| A machine's nodes send heartbeats on one tick | Bundles at rest: 183 to 154. Taken out, since a ping beside endless loops then missed its bound by 1 ms. |
| **All nodes send watermarks at once,** by their wall clocks | Next to none. **Our wrong guess** was that the burst would begin a beat, and so gather itself. |
| **A hop with no beat keeps beacons for 2 ms.** | Packets with 64 unchanging watches on each node, among 64: 1,235 to 806 |

Together they took those packets from 1,335 to 806 among 64 machines, and from 2,388 to 1,237 among 256. A replica's p99 age stayed at 110 ms or under.

With the mix at 200 events a second for each, a machine sends and forwards 3,955 bundles among 64, and 5,668 among 1,000, which is 1.43 times. The heavier mix above, the concert and a failover were not run again among 1,000.

One tie for each node is still not built. At the world's load a node's 1,800 replicas would need about 1,190 ties in place of 1,610, which does not pay for a change to the guard.

## Shortcuts in planes

A busy client now links to a machine in every plane and every column. On 196 machines in seven planes, the two copies of a frame are passed on 3.6 times in place of 4.9.

## Founding

| Option | Outcome |
|---|---|
| Announce no first owner, and let nodes guess | Rejected. A guess is probed after 100 ms, and the first news of a reign has all that is on its way sent again. Stories that count messages failed. |
| **Founders presume each shard's first reign** | Chosen (`26474e7c`). Any other owner announces itself, and so does the director. |

With that, 256 real machines were ready 8.7 s after `up` began, on 24 shared cores. 500 were not ready after 50 s. They take 12 cores while they wait, and the logs were full of resends to machines that had no CPU.
Blank nodes now ask for revocations a third as often, and a slow start is polled more seldom. A second try got only about seven cores and failed too, so what those two gain is not known.

A third try, on about four cores, failed as well. Its logs showed the resends' cause. Each blank node asked six far machines in every round, and a channel to one that was not up sent three copies ten times a second, without end.
A dead machine drew the same from all the others. Blank nodes of a large fleet now ask one each, and a channel that has only a loss to tell a far machine tries once a second. A machine at rest takes 0.015 to 0.023 of a core, so four cores could never have served 500.

On about ten cores of a busy host, **500 machines were ready 29 s after `up` began,** for 275 core-seconds. The code from before these changes then founded too, in 38 s and 428 core-seconds. Each ran once.
