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

## Shortcuts in planes

A busy client now links to a machine in every plane and every column. On 196 machines in seven planes, the two copies of a frame are passed on 3.6 times in place of 4.9.

## Founding

| Option | Outcome |
|---|---|
| Announce no first owner, and let nodes guess | Rejected. A guess is probed after 100 ms, and the first news of a reign has all that is on its way sent again. Stories that count messages failed. |
| **Founders presume each shard's first reign** | Chosen (`26474e7c`). Any other owner announces itself, and so does the director. |

With that, 256 real machines were ready 8.7 s after `up` began, on 24 shared cores. 500 were not ready after 50 s. They take 12 cores while they wait, and the logs were full of resends to machines that had no CPU.
Blank nodes now ask for revocations a third as often, and a slow start is polled more seldom. A second try got only about seven cores and failed too, so what those two gain is not known.
