# Knowing a replica's age

**Problem.** Most events read an object on another node, and the script must be told how old its view may be. Wall clocks
can be hours wrong, most objects seldom change, and a node of 2,000 may hold replicas from every other.

The rejected options were compared on paper, and not built.

| Question | Rejected | Chosen |
|---|---|---|
| What shows that an unchanged replica is still young? | Fetching it again, which costs each one four round trips a second. Or a lease on each, which a write must wait out when a reader is cut off. | A *watermark* on an ordered stream vouches for all of one shard's replicas at once. |
| Whose clock? | The owner's wall clock | The reader's monotonic stamps, echoed by the sender. They assume only a bound on drift ([clocks.md](clocks.md)). |
| Who streams to whom? | Every owner to every reader. At 2,000 nodes, a watermark each 100 ms is 20,000 packets a second for each node. | Cells of about √N, with one relay in each for an owner, so a node has about 2√N streams |
| What if a relay dies? | Two relays at once, which doubles the standing traffic | Readers fetch directly until the next member has taken over. |
| How do versions never go back? | A version for each reader and object | One replica for the node, which only moves forward ([own-changes.md](own-changes.md)) |

**What it gave.** In the simulator, a node that watched 500 or 10,000 idle objects sent the same 470 frames a second. On
2,000 real nodes, an owner fed 50,000 watchers at 30 Hz with about 2,640 updates a second.

**What it costs.** Streams flow however light the load: about 800 frames a second from each of 2,000 nodes. Watermarks went
every 50 ms at first, and now go every 80 ms ([scale-runs.md](scale-runs.md)). A relay adds a hop: the simulated p99 age is
under 70 ms in one cell, and under 120 ms through relays.

**Wrong twice in the same way.** Each node chooses its own relay, so two nodes can choose each other. Their streams then keep
each other alive and carry no change. That happened when they disagreed about a shard's owner (`3f394ab`), and again when
one kept its choice through a change of the map (`d4d532a`). The choice now rests on the map alone, and is made again with
each map.

Each of these rules is needed. The [planted bugs](simulator.md#planted-bugs) that ignored a gap in a stream, ignored drift,
or sent watermarks without the lease were all caught by the simulator's `age` checker.
