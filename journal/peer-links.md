# How nodes reach each other

**Replaced by [the grid](grid.md).**

[The grid](grid.md) has since replaced these links.

**Problem.** One of 2,000 nodes has 1,999 peers, and small machines run out of packets before they run out of anything
else. The starting design left two questions open: should requests go straight to their owner or share a few links, and
should links be TCP or UDP?

**Choice.** Straight to the owner. A light link uses sealed datagrams with no handshake, and a heavy one uses TLS over
TCP. A cluster of one cell uses only TLS.

Commit e837ae7 has all the rivals behind `LANTERNFALL_LINKS`, and 9b1fb78 has `scripts/compare-links` as it was run.

## The rivals

| Name | What it does |
|---|---|
| Direct TCP | One TLS connection for each pair, dialled when first needed |
| Shared, *h* ms | A frame for another cell goes to the sender's relay there, which passes it on. On each hop it waits up to *h* for company. Raft neighbours are reached directly, and a relay that is silent for 200 ms is passed over. |
| UDP | Every frame under 60 KB is one encrypted datagram |
| UDP, far only | The same, but Raft neighbours stay on TCP |

## 128 processes on one machine

Packets between nodes were counted by the kernel, bare acknowledgements included, at an MTU of 1,500 and with data in
memory. Each figure is one 8 s run, and pairs are before and after relays were paired by rank (061262a). The 22 cores were
shared with builds, at load averages of 60 to 190, so latencies meant nothing and CPU is good to perhaps a fifth. No answer was wrong.

| Links | Mix, 100/s a node: packets/s | CPU, % of a core | Purchases, 50/s a node: packets/s | CPU |
|---|---|---|---|---|
| Direct TCP | 1,049, 1,049 | 6.2, 7.8 | 1,213, 1,255 | 7.8, 8.7 |
| Shared, 5 ms | 1,058, 930 | 6.4, 7.2 | 1,336, 1,300 | 7.8, 9.1 |
| Shared, 20 ms | 1,038, 935 | 5.9, 7.2 | 1,239, 1,128 | 7.9, 8.4 |
| UDP | 727, 707 | 5.1, 5.9 | 999, 1,043 | 7.3, 7.8 |
| UDP, far only | 811 | 6.0 | 1,083 | 7.5 |

**Shared links were the wrong guess.** The design expected them to decide whether 2,000 nodes could be reached. They
saved 11% at best and cost 10% at worst. Forwarding sends each frame twice, and wins that back only if a hold gathers more
than two frames. At the world's full rate, 1,200 requests a second over 90 links is 27 frames a second on each, counting
both hops. Holds would have to approach 50 ms, four times in a round trip, against a limit of 50 ms for the whole event.
Most frames are Raft's and the streams', which forwarding does not touch. Forwarding for clients was not built, since the
same arithmetic applies to it.

**UDP saves the bare acknowledgements**, 17 to 33% of all packets. TCP holds one back for only 40 ms, and most links are
quieter than that.

## 128 nodes on 64 one-core machines

The standard mix, one run each, starting from cold links. These machines are full at about 4,000 packets a second.

| Events/s for each node | Direct TCP | UDP |
|---|---|---|
| 200 | p50 40 ms, p99 1,210 ms, 86 owners deposed | p50 16 ms, p99 88 ms, none deposed |
| 500 | p50 255 ms, 7% errors | p50 38 ms, p99 185 ms, no errors |

This decided it. On loopback UDP looked like a modest gain that might not be worth a second transport. On real machines
the thousands of TLS handshakes that a first burst of load sets off were enough to cost healthy owners their leases. At 512 nodes,
direct TCP never finished filling the world. That network's tunnels were also cold and failing then, so TCP may not have been the
cause ([scale-runs.md](runs/scale-runs.md)). Shared links were not tried on separate machines.

## With 1% of packets lost

16 processes, three 10 s runs of each, at load averages of 60 to 130. The p99 in milliseconds:

| Workload | TCP | UDP |
|---|---|---|
| 3,200 purchases/s | 54, 61, 75 | 166, 168, 170 |
| 16,000 events/s of the mix | 186, 37, 62 | 51, 50, 42 |

A busy TCP link mends a loss as soon as the next packet shows the gap. A lost datagram waits for the core's own resend.

## Why both

UDP alone has no congestion control, cannot carry a snapshot, does worse under loss on busy links, and is often
firewalled. So each peer gets an allowance of 128 KiB/s, and a link that exceeds it moves to TCP as a whole, because
splitting by frame size would reorder replica streams. It also moves if its pings go unanswered. In the run above, this
mixture (603bb90) held 529 TCP connections where direct TCP held 7,102, and sent 870 packets a second against 1,150, with the
driver's counted in both.

Keys exported from a TLS session would give datagrams forward secrecy, but would bring back the handshake for each pair.
Keys come from the cluster's secret instead. QUIC was not built: it too needs a handshake for each pair, and acknowledges.

## After a partition

TCP doubles its pause after each loss. Five nodes ran in network namespaces, with TLS; one was cut off, and we timed its
first bounded read of another node's object after the cut healed. One trial for each length of cut:

| Cut, s | 2 | 4 | 4.2 | 8 | 8.3 | 15 | 15.2 |
|---|---|---|---|---|---|---|---|
| Left to TCP, s | 1.45 | 3.09 | 2.49 | 6.24 | 5.86 | 13.05 | 12.19 |
| Redialled after 1 s unacknowledged, s | 0.29 | 0.38 | 0.16 | 0.10 | 0.22 | 0.10 | 0.17 |

`TCP_USER_TIMEOUT` does this in one call, so links need no heartbeat of their own. A dial is given up after 500 ms, sooner
than the kernel would try again.
