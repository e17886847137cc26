# Batches over HTTP, and one Python client for threads and asyncio

## The problem

One Python process sent 1,100 events a second, and TypeScript 2,500. Each event was an HTTP request, which cost Python 490 µs and the servers about 100. The same event inside a frame cost a fifth of that, but only a region's game server can send frames.

## The route

| Question | Chosen | Otherwise |
|---|---|---|
| What is a line? | A route's own method, path and body | A list of operations would be a second description of each call, in the node and in both clients |
| When is it answered? | Each line as it ends | One answer for all would make every call wait for the slowest handler, or for a failed shard, which breaks promise 5 |
| Who resends? | Each call's own loop, for which a batch is only one way to make an attempt | A queue that resends whole batches would need its own copy of the rules about doubt |
| How does a lone call go? | By its own route | Always batching is less code, but a proxy's log would name no object, and 0.3.0 could not serve it |
| What keeps the order between requests? | The head of the answer, which says that all calls have started. A later call to one of those objects waits for it. | One request at a time would cost every call half a round trip. Numbered calls would need a session at the gateway. |
| Does an avatar's event wait for its last? | Only if both are in one batch | With no such rule, `enter` would not see the `buy` before it. With it everywhere, a handler that waits for its avatar's next event would hang whenever the client is busy ([bug 2503](bugs/README.md)). |
| What if a node has no batches? | The calls go again alone, under the same keys and in doubt, and batches are tried again in 30 s | Asking for the version first would not help behind a balancer |

A resend keeps no order. Calls that fail together pause equally long, so they mostly come back in order, but one that is turned away can land behind a later one. A frame closes such an event's key for good, which would turn overlapping calls' passing refusals into final ones.

## Python

The logic is written once, as coroutines. `Client` runs each of them in its caller's thread, and hands only the waits to one event loop in the background.

| Otherwise | Why not |
|---|---|
| Run the whole call on the background loop | `load` would read its caller's iterator there. One that uses the client would deadlock, and SQLite's would raise. |
| Keep `http.client`, and give asyncio a pool of threads | Each stream would hold a thread, and threads and tasks would each need their own way to gather a batch |
| Use a library such as `aiohttp` | The client has no dependencies, and its users' programs often pin their own |

The price is 150 lines of HTTP/1.1. A fork leaves the parent's loop untouched, and that loop uses `poll`, since a child would share an `epoll` with its parent.
