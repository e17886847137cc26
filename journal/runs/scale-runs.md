# What broke between 32 and 2,000 nodes

The runs were on rented virtual machines joined by tunnels, which use the machines' own cores. Each figure is from one
run of 5 to 40 s, with every answer checked. No run gave a wrong answer or lost an item.

## Before any machine

Reading the client with 2,000 nodes and 8,000 shards in mind found four costs that grow with the cluster. They were fixed
without being measured first.

| Cost | Fix |
|---|---|
| Every connection began with the whole map, about 300 KB at that size | Only a client's first connection asks for it (9f1d6b1) |
| A client that uses each shard seldom followed every answer with a packet to say that it had heard | Such reports wait 10 ms for each shard in the map, and most ride on a request (3347e59) |
| All of a client's handshakes shared one 3 s deadline | 64 at a time (5cdac60) |
| Hundreds of drivers would poll one node every 20 ms | The poll slows with their number |

## 32 and 128 nodes: the machines are full of packets

With two nodes on each one-core machine, 200 events a second for each node already kept the machine 92% busy. The nodes
themselves used a quarter of it. The rest went to the tunnels, the kernel and the host. Such a machine is full at about
3,300 packets a second each way.

| 128 nodes, standard mix | TCP | UDP |
|---|---|---|
| 200/s each, from cold links | p99 1,210 ms, 86 lost leases | p99 88 ms, none |
| 100/s each, warm | p99 49 ms | p99 33 ms |
| 500/s each | 7% errors | No errors, p99 185 ms |

That decided for datagrams ([peer-links.md](../peer-links.md)). Two more changes came from these runs.

- **Watermarks** every 50 ms were about half of all frames at light load. At 100 ms, frames fell from 717 to 503 a second,
  but the p99 age was 230 ms of a bound of 250, with no room for distance. They now go every 80 ms (74a6775).
- **Probes fed overload.** Once answers took over 100 ms, every waiting shard was probed at four members every 60 ms.
  Messages rose from 1,200 to 8,700 a second for each node, with fetches for replicas that had grown too old. Probes now
  have a budget (fa2b8f2).

A wrong guess: that drivers which scatter requests over all nodes were the limit. The variant `near` gives each driver the
regions of a few nodes. With UDP it moved p99 only from 185 to 170 ms, because the log and the streams send most packets.
That result is in doubt. From 0fa7bfa until a linter found the unused function, `near` drew the same traffic as the standard
mix, and it is unknown which version of the workload that run used.

## 512 nodes: a crowd keeps a slow node down

After the concert, later runs had 1 to 44% errors. One machine, the performer's, was receiving 20,000 packets a second and
sending 4,000, and stayed so for minutes. From the code: when its stream is late, every node with a watcher fetches
directly, fourteen times a second, and probes the shard's members. That makes the stream later still. Its neighbours'
logs also showed failed connections for large frames, which can only have been maps pushed at nodes that had fallen behind.

The fix (b46f28a) has four parts:

- A watch whose fetch comes back too late pauses for about a millisecond for each node in the cluster.
- A node repeats a probe only every half millisecond for each node. So that failover is no slower, a member remembers who
  asked, and tells them when it takes over.
- Only a relay probes for a relayed subscription.
- A node offers its map to one that is behind, which then asks one of them.

With the watchers in place, 200 events a second for each node then gave no errors, where it had given 3.5%. A pause of the
performer's machine for 3 s left no mark. The datagram transport and the network's warming changed between those runs too,
so the comparison is not clean.

Scripts' own reads are not paced like this. Thousands of nodes that all read one slow object can still swamp its owner.

## 1,000 machines: the network failed, and no load ran

Above 256 machines, that fleet opens a tunnel only when it is used, and closes it after 30 s. On 296 machines, a burst of new
tunnels twice left one driver unable to reach dozens of servers, and its run could not start. A datagram between every
pair each 20 s cured that.

On 1,000 machines the same warming meant half a million tunnels. The nodes started, and about 92% of the machines were
ready, most of those sampled within seconds. But about a quarter of all pairs then could not exchange packets, with the
machines mostly idle, and it was getting worse when we gave up two minutes later. The warming is the likely cause. We did not
try without it, and the standard mix would itself have used most pairs within a minute. Links shared through relays would
need only about 180 tunnels for each machine, which is the one argument for them that these runs found.

## 2,000 nodes on 250 machines

With eight nodes on each machine of four cores, nothing new broke. The limit is again packets: streams send about 800
frames a second from each node however light the load, and each logged change sends six more. The standard mix held its
limits at 100,000 events a second, answered 400,000 with a p99 of 61 ms, and failed at 800,000. The nodes used 237 of the
1,080 cores at 400,000, while their machines were about two-thirds busy.

Worth trying next: one link for each pair of machines instead of each pair of nodes, and appending to the fourth member
only once a tick.

## The last figures before the grid

AMD EPYC virtual machines, joined by tunnels that use their own cores. Speeds differ by up to two times between machines.
Each figure is one run of 5 to 10 s, with TLS for clients and 2,500 objects a node, from `lanternfall host`, `bench --part`
and `bench merge`. The builds are of `b46f28a`'s changes, without link-time optimisation. No run had a wrong answer, and all
conserved their items.

Up to 512 nodes, each one-core machine ran two. **2,000 nodes with 5 million objects ran on 250 machines** of 4 to 6 cores, and
were ready in under a minute. An attempt on 1,000 machines ran no load, because a quarter of the pairs could not exchange packets.

### The standard mix

| Nodes | Events a second | p99 of all, and of the worst stream, ms | Errors | Nodes' cores | Drivers' cores |
|---|---|---|---|---|---|
| 128 | 6,400 | 24, 49 | 0 | 9.9 | 1.9 |
| 512 | 12,800 | 24, 47 | 0.005% | 33 | 4.6 |
| 512 | 102,400 | **132, 222** | 0 | 56 | 9.5 |
| 2,000 | 100,000 | 30, 49 | 0 | 126 | 9.3 |
| 2,000 | 200,000 | 36, **55** | 0 | 186 | 12.9 |
| 2,000 | 400,000 | **61, 97** | 0 | 237 | 17.8 |
| 2,000 | 800,000 | | **6.3%** | 227 | 31.9 |

The highest rate within the limits is 100,000 a second, against a goal of 20 million and a floor of 5 million. Packets are the
bottleneck: a one-core machine is full at about 3,300 a second each way. At 2,000 nodes, streams cost each node about 800
frames a second at any load, and each logged change costs six more.

![CPU and packets for each node, from 16 to 2,000 nodes](scale.svg)

At 50 events a second, a node used 8.8, 7.7, 8.2 and 6.3% of a core at 32, 128, 512 and 2,000 nodes. The last is from other
machines. The [journal](simulated-scale.md) has the simulated counts.

### The concert, purchases and faults, at 2,000 nodes

| Run | Result | Goal |
|---|---|---|
| 50,000 watchers at 30 Hz | 1.48 million handlers a second, p99 age at most 30 ms; the owner sent about 2,640 updates a second | 1.5 million, 100 ms, 3,000 |
| The same with a relay paused for 5 s | No error | No error |
| The same at 40 ms | p99 age at most 150 ms; **3,100 to 3,360** updates a second | 200 ms, 3,000 |
| `market` at 50,000 a second | p99 49 ms, no error | |
| `market` at 200,000 a second | 182,000 answered and **9% errors**, about the hottest stall's share | 200,000 |
| The mix at 100,000 a second, with three machines paused and then three cut off | No error; the slowest request took 464 ms | 1 s |

### From these to 400 million objects

This is arithmetic, not measurement. Each of 2,000 nodes would own 200,000 objects and take 10,000 events a second.

- **Memory** is what one such node was measured to need under long load, about 325 MiB, or 635 GiB in all.
- **CPU** depends on batching. At the 32,000 to 40,000 events a second that a core serves among 16 nodes, a node needs a third
  of a core. But among 2,000 nodes little shares a packet: going from 200,000 to 400,000 events a second cost 255 µs for each
  further event. At that price a node needs 2.5 cores, and its core is one thread.
- The simulator suggests 7,000 frames a second from each node at the full rate. That is twice what these machines carry. Whether
  real network cards, which cost far less for each packet, close the gap is untested.
