# A node waits for its switch

**Problem.** One object with 10,000 timers of 10 ms, within every limit, silenced its node: other objects there timed out after 5 s. A node wrote to its switch
only what the socket held, 208 KiB, in each turn. The rest waited in one line with leases at its end, and at 64 MB the node dropped the switch. A node that always had a sync
to await also never polled, and a switch in its process then had no turn at all.

| Option | Outcome |
|---|---|
| A socket of 4 MB | It hid the fault. But many kernels allow only 416 KiB, and a longer line is still one line. |
| A socket for each class | Not built. It costs more system calls in every turn, and the timers' flood is in the leases' own class. |
| A thread that writes | Not built. It would pass bytes sooner, and still not bound what waits. |
| **A line for each class, and no turn begins while one is past its credit** | Chosen. The log's line has no credit, so a heartbeat waits for one turn's entries at most. Nothing is dropped, and nothing grows. |

So a node now stands still while its switch is paused. It could reach no one then anyway. Neither side rests while a batch is half way through the socket.

Five nodes on seven shared cores, one run each. Times are for writes to other objects of the timers' node.

| Switch | `76422ca`: p50, p99 | Unsaved | `1be8491` | Unsaved |
|---|---|---|---|---|
| In the node's process | Timeouts after 5 s | 16 MB | 31, 40 ms | 0.2 MB |
| In its own | 25, 64 ms | 0.8 MB | 22, 33 ms | 0.1 MB |

The timers ran 370,000 times a second, against 480,000 to 550,000 before. The later build has other changes to timers, and the host was busier, so that was not put down to either.

## First views

Snapshots already left only as their receiver acknowledged them. First views were pushed, 1 MB in each step, in the class of watermarks. Credit from the switch would not cover a slow
subscriber behind a quick switch. A limit on the subscriber's questions would not bound bytes, nor a crowd. So the owner follows each 64 KB with a mark that the subscriber answers,
and allows 256 KB unanswered for each and 1 MB for all. Small views seldom reach a mark, so the standard mix sends almost none.

## Clients that stop reading

Twenty clients followed 36 MB/s each, and were paused. The four switches peaked at 640 to 710 MB each, since channels and links had limits only for all stations together, of 512 and 256 MiB. Clients now have
budgets of their own, 80 MiB in channels and 40 MiB on links, and the switches peaked at 166 to 202 MB, all else included. A limit for each client would have to be tiny to bound 16,000, and would
reset one that reads a large answer. So those that have stopped acknowledging go first, and the largest of them first.

## A client that waits for credit

Seed 3128032 left a follower two versions behind. Its client had used all its credit for one node, the switch had acknowledged all of it, and then that machine lost power.
Every later frame waited for credit, so the channel sent nothing, and a switch tells of its restart only when it is contacted. The client could not reach that node until its next
heartbeat, up to 10 s later. While frames wait for credit, it now sends that machine an empty bundle every 100 ms. Letting small frames pass the credit would have broken their order.

## Ways in

The HTTP gateway links only to its own machine, so its bundles had one path, and waited a second for a paused hop. A second link would double the connections between machines for little traffic.
Its switch now forks each bundle instead, and the same request takes 2 ms.

A client compares the round trips on its two links, and leaves a machine that is twice as slow and 4 ms more for 1.5 s. Comparing cancels the client's own delays. It cannot see that both
machines are slow. Probing others in the background would, at the cost of connections from every client.
