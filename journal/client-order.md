# The order of overlapping calls over HTTP

**The problem.** 0.4.0's clients let a call go once the head of the earlier batch had come, or after a fixed wait. A head proves only that the calls have left one gateway.
So [behind a balancer](bugs/11405-overlapping-calls-change-places.md), a tenth of one avatar's events changed places with no fault, and the manual said "usually".

| Option | Verdict |
|---|---|
| Wait for the earlier calls' answers | Right, but a handler that sleeps would hold back every later call to its object, and one that waits for such a call would never end. |
| Hold the head until every owner has the calls | One dead shard would delay all the batch's objects. |
| Carry copies of all unanswered calls in each later batch | It needs nothing of the node, but a slow cluster would get up to three times the load. |
| Number each client's calls, and sort them at the owner | A new format, and state for each HTTP caller at each owner. |
| **Wait for the answers, or for word that the owner has started the calls** | Chosen. |

A gateway learns of a start with no new message. An owner starts one session's requests to an object in order, so the answer to a later read proves it. The gateway asks only for calls that are still open after 50 ms, once for each object.
A lone call keeps its own route, which can say nothing before its answer. If later calls wait for it for 50 ms, they take a copy of it along, under its key.

**That was not enough.** A second tester showed that [an owner kept no order for any gateway's request](bugs/11431-gateways-calls-have-no-order-at-the-owner.md) once it had to wait. So requests now name their client, and owners give that name the lanes of a session.

All attempts now pass one queue, in which a call keeps its place through its resends. That replaced a queue for each node, and three rules about heads and other nodes.

**What is left.** A call that the owner turns away after it has left with later ones is resent behind them. Closing its key, as a frame does, would turn each overload into failures for callers who do not care about order.

## Rates

One process with 2,000 callers sent changes to 1,000 objects on four nodes (`scripts/measure-http --event count`), with the libraries of 0.4.0 and the new ones in turn.
These are the medians and ranges of five runs of 4 s. The nodes were a debug build, on a machine with two busy threads for each core, so the figures are rough.

| Library | Events a second, before | After | Its own µs for an event, before | After |
|---|---|---|---|---|
| Python, asyncio | 9,700 (2,900 to 10,900) | 6,700 (2,000 to 10,500) | 97 | 125 |
| TypeScript | 14,700 (12,500 to 20,700) | 11,400 (5,500 to 13,600) | 48 | 67 |

TypeScript was slower in all five pairs, and Python in four. So a client at full speed loses about a quarter. The Rust and C clients were not measured.
