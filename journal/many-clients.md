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

**500 clients still cost 2.2 times what 2 do.** Each request now takes about 1.2 packets to its client and as many from it. On this host a send costs about 11 µs, since on loopback it also runs the receiver's side and wakes it,
and a read costs 5. With the grid's and the session's own work, one packet each way is about 25 µs more than a request in a batch, or 1.9 times. So 1.5 times needs requests that share packets, or a cheaper kernel path.
Among thousands of machines, a client's favourites are the owners of its own regions, and its other requests take two paths as before.
