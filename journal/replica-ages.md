# Knowing a replica's age

**Problem.** Most events read an object on another node, and the script must be told how old its view may be. Wall clocks
can be hours wrong, most objects seldom change, and a node of 2,000 may hold replicas from every other.

These options were compared on paper, and not built.

| Question | Rejected | Chosen |
|---|---|---|
| What shows that an unchanged replica is still young? | Fetching it again, which costs each one four round trips a second. Or a lease on each, which a write must wait out when a reader is cut off. | A *watermark* on an ordered stream vouches for all of one shard's replicas at once. |
| Whose clock? | The owner's wall clock | The reader's monotonic stamps, echoed by the sender. They assume only a bound on drift ([clocks.md](clocks.md)). |
| How do versions never go back? | A version for each reader and object | One replica for the node, which only moves forward ([own-changes.md](own-changes.md)) |

Who streams to whom was built both ways.

## First: cells and relays

While each pair of nodes paid for its own packets, a watermark from every owner would have been 20,000 packets a second at
2,000 nodes. So nodes formed cells of about √N, and an owner streamed to one *relay* in each, which served its cell from
its own replica. Each stream had sequence numbers, echoed stamps and keep-alives. An owner fed 50,000 watchers on 2,000 real
nodes with about 2,640 updates a second. **The last commit with relays is `50ebe29`**, where they already ride the grid.

**Wrong twice in the same way.** Each node chose its own relay, so two nodes could choose each other. Their streams then kept
each other alive and carried no change. That happened when they disagreed about a shard's owner (`3f394ab`), and again when
one kept its choice through a change of the map (`d4d532a`).

## Now: the grid is the tree

The grid bounds packets, keeps order or reports a reset, converts stamps at each hop, and copies a multicast at the last
moment. That is all that a relay did, so since `5beba42` nodes subscribe at the owner. One simulated run of each, on 64
machines as 8 × 8:

| | Relays (`50ebe29`) | The grid (`36e81ad`) |
|---|---|---|
| **The mix**, 256 nodes at 500 events/s: p99 age | under 190 ms | under 90 ms |
| The same with a 20 ms round trip on each link | under 230 ms | under 130 ms |
| Hit rate | 96.8% | 97.5% |
| Replicas on a node | 156 | 86 |
| Frames that a node sends, and receives, each second | 2,199 and 2,244 | 1,891 and 2,724 |
| A machine's packets, and megabytes, each second | 9,013 and 3.3 | 8,796 and 3.9 |
| **A concert** of 5,000 lights on 256 nodes at 30 Hz: the owner's updates each second | 1,170 | 30 |
| Frames from the busiest node each second | 2,129 | 506 |
| **One machine paused**, while 126 other nodes each read 42 objects: reads that waited, of 31,500 | 82 | 0 (at `7b1b02a`) |
| The oldest replica that was served then | under 230 ms | under 90 ms |

**What it costs.** A node gets 12.5 watermarks a second from every node that it holds a replica of, up to 25,000 at 2,000
nodes, where relays sent about 2√N streams. The machines send 17% more bytes above. A watermark for a whole machine would
divide that by its nodes. It was not built, because the switch would then have to speak for nodes' leases.

A watermark of four shards first cost a node 150 ns, from the switch's batch to the table, with 2,000 owners and without link-time
optimisation. Most went on building a 200-byte message and queueing it. Read straight from the frame, it cost 66 ns.

## What keeps a multicast watermark true

It is the same for every receiver, so it cannot number anyone's stream. Three rules replace the numbers.

| Danger | Rule | Rejected |
|---|---|---|
| An update is lost | A reset voids every replica from that node, until it has had a first view again. | Sending only the gap, which needs the numbers back |
| A first view from before the reset arrives after it, and hides the gap | It must echo the subscriber's *epoch*, which each reset changes. | Comparing its stamp with the time of the reset. Stamps err early, so true first views would be refused too. |
| The owner hears of the reset later, and drops the subscriptions that have just been made again | It never drops one without saying so in the stream. | Keeping them at a reset. A dead subscriber would then never be freed without keep-alives. |

A void leaves the last watermark standing for the replicas that it covered. So a handover does not make every reader fetch
at once: reads go on hitting while they subscribe again.

Each rule was removed in turn, and 200 seeds run:

| Planted bug | Seeds that `age` failed |
|---|---|
| A watermark may leave before the updates that it covers | 78 |
| A frame is aged from its arrival | 67 |
| A new reign voids nothing | 14 |
| The owner drops a subscriber in silence | 2 |
| A reset voids nothing | 1 |
| Watermarks name shards with no lease | 1 |
| A first view counts whatever its epoch | 0 |

A lost update resets both ends, and either end's rule then hides the lack of the other's. So the silent drop, the reset and the
epoch each have a story in `stories/replicas.rs` that fails without its rule. The first drafts of two of them did not.
Only seeds catch the missing lease.

## A crowd at one object

Updates are multicast, but the list of subscribers is still written and sorted for each. So an object rests 10 µs for each
subscriber after an update, which at 2,000 nodes allows 50 a second. Fetches cannot be shared, since each echoes its asker's
stamp. Once one has waited 100 ms, a node's next for that object waits for its answer, so a crowd asks no faster than the
owner serves. Neither number was tuned, and neither has been tried with thousands of real nodes.
