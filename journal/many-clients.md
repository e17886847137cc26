# Many light clients

**Problem.** The same 20,000 writes a second cost 29 µs each from 2 clients, and 75 from 500. The aim was 1.5 times.

Each of the 500 sends 40 requests a second, so no two share a packet. A profile had 52% in the kernel and about a quarter in the grid, nearly all for packets to and from clients.
The switches sent 2.3 packets for each request, and by the code they received about as many.

| A packet carried | Why |
|---|---|
| A second copy of half the requests and answers | A client had links to two machines of the four, and reached the others by [both paths](grid-paths.md) |
| A client's acknowledgement, and its sign of life on the other link | They waited 20 and 50 ms for a request to ride on |
| A switch's acknowledgement | It left at the next check, on average 10 ms after the request, and so often just before the answer |
| Three copies of everything, for a fifth of the time | The heartbeat, every 10 s, made each channel use all its paths for 2 s |

## Options

| Option | Outcome |
|---|---|
| Merge clients' batches at the first switch, as first planned | Not built. Forwarded bundles already share the machines' packets, and the cost was in the clients' own. |
| One path, and the second on silence | Not built. A paused machine would then delay those who only pass through it. |
| Make clients wait longer between packets | Not built. At 40 requests a second, even 33 ms gathers little: the cost went from 95 to 81 µs on a busy host. |
| Link to *favourites*: up to eight machines that each get a twelfth of the client's frames | Chosen. On a direct link, one copy is enough, and nothing is passed on. |
| Let acknowledgements rest: 250 ms at a client, and 25 ms at a switch | Chosen |
| A routine heartbeat takes all paths for 64 ms | Chosen |

In the grid's own test, a request and its answer took 3.8 packets with the first two, and 2.1 with all three. The floor is 2.

A resting acknowledgement could hide a lost answer. But the answer carries the request's acknowledgement, so the client repeats its request after 100 ms as before, and that ends the switch's patience too.
Only a lost frame that answers nothing, such as a view, waits up to 250 ms longer, and only if both its paths or its direct link have failed. An acknowledgement of 4 KB or more never rests.
Clients begin to rest at the finish of the upgrade, since a switch of 0.3.0 would send everything again.

A first version opened a favourite's link in the middle of a large upload on a slow line, which put a third copy there. Favourites now change only while no link lags.

## Result

Four nodes on one 32-core virtual machine, the `quick` build, TLS off, and three alternating pairs of runs. The later build also has [the second reading](second-reading.md).
The host took CPU away in the second run of the later build, and the third of the earlier.

| Load | Before, µs a request | After | Switches' packets for each | Median, ms |
|---|---|---|---|---|
| Writes, 20,000 a second, 2 clients | 29, 29, 40 | 29, 59, 47 | 0.28; 0.31 | 6.8; 6.5 |
| The same, 500 clients | 75, 76, 103 | 64, 86, 65 | 2.33; 1.52 | 9.5; 6.7 |
| `world`, 40,000 a second, 200 clients | 47, 48, 67 | 44, 54, 42 | 1.43; 1.04 | 10.7; 7.4 |

**500 clients still cost 2.2 times what 2 do,** and [less since](#nearer-the-floor). Each request now takes about 1.2 packets to its client and as many from it. On this host a send costs about 11 µs, since on loopback it also runs the receiver's side and wakes it,
and a read costs 5. With the grid's and the session's own work, one packet each way is about 25 µs more than a request in a batch, or 1.9 times. So 1.5 times needs requests that share packets, or a cheaper kernel path.
Among thousands of machines, a client's favourites are the owners of its own regions, and its other requests take two paths as before.

## Nearer the floor

### What a request cost

The same 20,000 writes a second from 500 clients. The counts are for one request, and the times are what it cost the servers beyond a request from 2 clients, by a profile.

| | Before | Now | Floor |
|---|---|---|---|
| Packets to the client, each one system call | 1.32 | 0.98 | 1, less what a beat gathers |
| Reports, each a packet in, an acknowledgement out and a record in the log | 0.6, by calculation | None | None |
| The kernel, µs | About 20 | 13 | 12 to 13 |
| The switch, the grid and admission, µs | 7.7, with no reports | 4.2 | About 1, if every miss overlapped |

The kernel's floor comes from a trial in C: 200 connections, 100 bytes each way, a beat of 3 ms, and 2 MB of other memory touched between the calls. Nearly all of it is misses of the cache, in the two sockets and their buffers.
On loopback a send also runs the receiver's side. These are two or three runs each.

| Trial | A read, µs | A send |
|---|---|---|
| `epoll`, `recv` and `send` | 3.6 to 3.9 | 9.1 to 9.8 |
| The same with Reno in place of BBR | 3.6 to 3.9 | 8.7 to 9.4 |
| One `io_uring` call for all reads, and one for all sends | 3.8 to 3.9 | 8.6 |
| Multishot reads, with registered sockets and buffers | 4.2 to 4.7 | 9.7 to 10.2 |
| UDP on one socket, with `recvmmsg` and `sendmmsg` | 1.6 to 1.7 | 6.8 to 7.4 |

### Options

| Option | Outcome |
|---|---|
| Many sockets in one system call | Not built. The call is not the cost. |
| UDP | Not built. It would save about 4 µs, and need its own encryption, congestion control and rules in firewalls. |
| One link for each client, with batches merged at that switch | Not built. The city's client sends every 5 ms, so halving its packets takes 10 ms more in each direction, and a paused machine would delay those who pass through it. With two links, it saves a tenth of the packets. |
| A session that is in use keeps a shard's report for 5 s, and not 0.2 | Chosen. Most reports then ride on the next request. |
| Load links, channels and sessions into the cache, 32 at a time | Chosen, past 48 channels or sessions (`station/warming.rs`) |
| Checks look at a dense array of times, and visit only the links and channels that are due | Chosen. The walks had cost 1 µs a request. |
| Packets and batches go to their sockets from their queues, and a bundle is sealed with no copy | Chosen. A byte is copied three times on its way out, where it was seven, and twice on its way in, where it was four. |

The planted mistake was to leave a channel's time for its next check unchanged when a bundle arrives. Ten or more of the grid's tests find it. A debug build also checks each skipped channel against its true times.

### Result

Four nodes, the `quick` build and synced logs, on a 32-core virtual machine that ran three such clusters at once. These are three alternating runs of `946211c4` and of that commit with the chosen options.
The middle column has the new client and [driver](load-driver.md#a-cheaper-driver) with the earlier servers.

| µs a request | Before | New clients | New servers too |
|---|---|---|---|
| Writes, 2 clients | 28.1, 30.0, 30.1 | | 27.9, 27.3, 26.0 |
| Writes, 500 clients | 53.8, 59.8, 54.1 | 48.2, 54.4, 45.6 | 44.9, 49.4, 43.5 |
| `world`, 200,000 a second | 11.4, 13.0, 11.3 | | 10.2, 10.7, 10.5 |
| `city`, frozen, 40,000 a second | 89.6, 92.2, 88.1 | | 96.9, 91.5, 91.0 |

**500 clients cost 1.6 to 1.8 times what 2 do, so the aim is still missed.** The kernel's floor alone makes it 1.5 on this host.

**The city shows no gain.** Its nodes were full in all six runs, with errors of 0.4, 6.4 and 5.1% before, and 10.6, 5.3 and 5.3% after. Four pairs of smaller cities on a disturbed host all had more errors after than before, and no cause was found.
Four calm pairs, at 14,000 events a second with logs in memory, had the same errors and waits on both sides. They cost 117 to 127 µs an event before, and 119 to 127 after.
The city's clients had few reports to save.
A profile at half that rate has the switch, admission and copies at 15.7 µs an event, where they were 18.2. In `world`, copies fell from 1.14 µs to 0.85.
