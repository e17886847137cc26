# The switch in a large fleet

**Problem.** [On 184 machines](first-fleets.md), each switch's one thread was full at 47,000 events a second. It should carry 140,000, in a grid of 14 by 14 with 500 sessions.

A session sent each machine about 200 requests a second, so nearly every request and answer was a bundle of its own. The sessions were too light for shortcuts. Each bundle therefore took two paths of three wires, which explains the eight forwardings for each event.

## What the thread did

These are profiles of real fleets at about 105,000 events a second for each machine, before any change here.

| Part of the switch's thread | 49 machines, 504 sessions | 100 machines, 33 clients with shortcuts |
|---|---|---|
| The kernel | 27% | 35%, of which about three fifths were sends |
| The cipher | 4% | 7% |
| Copies | 8% | 12% |
| Finding each bundle's route and link | About 25% | About 10% |
| The allocator | 6% | 8% |

**Our first guess was system calls and TLS. With many sessions it was cache misses.** A forwarded bundle read a 64-byte route, searched three hash tables for its next link, and hashed 34 bytes to find its number there.
A switch has about 8,000 routes, and the nodes empty the caches between its beats.

## A measurement on one core

`crates/grid/examples/crowd.rs` runs 196 switches and their clients in simulated time, with traffic of the standard mix's shape. It counts 1.9 bundles sent and 6.4 forwarded for each event, where the fleet had 2.5 and 8.
All switches share a core, so each beat begins with a cold cache. It has no sockets and no TLS.

The figures are the switches' CPU in µs for each event, at 140,000 events a second for each machine. All builds ran side by side three times, on a busy 32-core virtual machine. They sent the same numbers of bundles and bytes.

| Build | 504 clients | 72 clients, with shortcuts |
|---|---|---|
| Before (`798ed2cb`) | 5.3, 5.7, 6.4 | 2.8, 3.3, 3.6 |
| Tickets | 3.3, 3.9, 4.9 | |
| Also a short head kept as one word, and queues loaded ahead (`275cc9e6`) | 2.9, 3.1, 3.2 | |
| Also the channels for nodes' frames loaded together, and a client's talks in one place (`42416ddc`) | **2.5, 2.6, 3.1** | **1.8, 2.0, 2.3** |

So the grid's own work takes 0.35 to 0.43 of a core at the goal's rate, where it took 0.74 to 0.90.

### The floor

These are estimates, with 20 ns for a miss that overlaps others, and copies at 5 GB/s.

| Work | Least | For each event, with 504 clients | µs |
|---|---|---|---|
| Forwarding a bundle | One line for its route, and a copy of 90 bytes: 40 ns | 6.4 | 0.26 |
| Sending one | Three lines, half of a channel, and the copy: 100 ns | 1.9 | 0.19 |
| Ending one | The same | 1.9 | 0.19 |
| A frame to or from a node | Two lines and a copy: 60 ns | 3.9 | 0.23 |
| **The grid** | | | **0.9** |
| A packet, sent and received | 13 µs [in the kernel](many-clients.md#nearer-the-floor) | 0.11 | 1.4 |

The grid is now at three times its floor. Its profile is flat, and mostly first touches of channels and buffers.

## The options

| Option | Outcome |
|---|---|
| **Tickets.** A route keeps its link and its number on the next link, in 16 bytes. | Chosen. A forwarded bundle's changes of `seq` and `ack` are the same on both links, so the writer needs no state for it. The wire is unchanged. |
| Heads that name their whole path, so that a hop needs no table | Not built. It needs a new wire and about 25 bytes more in each head, to save one line of the cache. |
| One unit for all that has the same next machine | Not built. A packet is that already. Bundles from different links must still be dealt out to different links. |
| Sending the second copy only when the first is late | Not built. [A paused machine](grid-paths.md) would delay those who pass through it. |
| **The nodes' allocator, and huge pages** | Chosen (`f2d1c375`). The switch's thread had had neither, by oversight. They were not timed by themselves, and `crowd` shows neither. |
| **Couriers:** other threads make the system calls that send | Chosen for a busy thread. See below. |
| Reading and TLS on other threads too | Not built. By the profiles it would take about a quarter more off the thread. But a beat's reads take only 0.2 ms, so a second thread must read all the time, and pay for a wake-up for every few packets. |

**A wrong step.** The first tickets kept a short head as a struct of bytes. Half of the loop's time was then one load, which joined several small stores and so waited for all earlier stores. Those were the misses in the links' queues.

## Couriers

A round of twelve packets or more is sealed by the switch, and sent by one thread for each four cores. A courier that finds a socket full hands it back, through the poller.

They cost CPU. Eight nodes on four machines served 200 clients at 40,000 events a second, with TLS, on eight quiet cores. Each switch used a quarter of a core. The runs alternated.

| | The switches' µs an event | As a share of the nodes' | p99, ms |
|---|---|---|---|
| No couriers | 25.3, 23.5, 23.4 | 0.63, 0.66, 0.65 | 29, 28, 28 |
| Couriers for every large round | 24.1, 26.2, 25.9 | 0.70, 0.70, 0.70 | 28, 29, 29 |

So they begin only once the switch's thread is 35% busy, and stop below 15%. A build in which every packet went to a courier held every promise through each kind of fault, on a grid of nine machines with TLS.

## Planted mistakes

| Mistake | Found by |
|---|---|
| Tickets stay good when a link's numbers are given afresh | `small_frames_keep_their_routes_while_large_ones_use_up_a_links_numbers` |
| Tickets stay good under a new shape of the grid | `routes_follow_a_new_shape_before_the_old_links_close` |
| A courier puts what it could not send behind what the switch has added meanwhile | The test with real threads missed it in one run of two. `what_the_owner_adds_during_a_couriers_send_follows_the_rest_of_that` was written for it. |
| A node never finds that it lacks a copy | `a_mended_machine_is_ready_only_once_no_shard_has_two_copies_on_another`, and a story of zones |

## What grows with the fleet at a node

| Found | Why | Change |
|---|---|---|
| Comparing strings was 4% of the nodes' time on 100 machines, and 0.1% on one host | With each new map, every node worked out the voters of 130 homes, to see whether it lacked a copy. That compared 17,000 empty names of zones, which is slow for the C library. Large fleets change their map often, and all nodes then stand still at once. | `8b861468` does it only for shards that are doubled up or depend on one zone |
| Watermarks were 1.5% | A node gets 12.5 a second from every other that it reads from, so 11,500 among 920 nodes. In `sim-scale`, each of 200 nodes receives 2,000 frames a second more than it sends, which fits that. | Their rows are loaded ahead. The gain was not measured. |
| A lone request's batch, session and frame are about 4% together | | None. By the runs at 4 and 9 million a second, one more event costs the nodes about 18 µs there too. So half of their 40 µs does not follow the load. |
