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
| What keeps the order between requests? | The head of the answer, which says that all calls have started. A later call to one of those objects waits for it, or for their answers if it [goes to another node](bugs/7401-anothers-resend-reorders-overlapping-calls.md). | One request at a time would cost every call half a round trip. Numbered calls would need a session at the gateway. |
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

## What each change gained

All runs are of `scripts/measure-http --event count --seconds 4`, with four nodes on three cores and the client on a fourth. The host had two to four runnable threads for each core, and one configuration's runs differ by up to twofold.
So only large differences mean anything. The versions took turns.

| Sender | 0.3.0: events a second | Its servers' µs | With batches | Their servers' µs |
|---|---|---|---|---|
| Python's threads: 32, and then 256 | 1,008 / 1,243 / 1,489 | 624 / 487 / 474 | 4,375 / 6,035 / 6,067 | 113 / 70 / 93 |
| Python's tasks: 2,000 | | | 10,758 / 13,847 / 11,535 | 42 / 29 / 29 |
| TypeScript: 64 calls open, and then 2,000 | 1,828 / 2,295 / 2,317 | 388 / 312 / 320 | 15,963 / 22,838 / 32,099 | 45 / 31 / 24 |
| `wrk`: 1,024 connections, and then 16 with 250 calls each | 30,754 / 36,209 / 35,128 | 63 / 50 / 55 | 73,062 / 57,000 / 111,000 | 28 / 24 / 19 |

The last row is the route's own gain, since it keeps the servers busy both ways: a half to a third of the cost. More open calls did not help 0.3.0's TypeScript, which sent 1,099 a second with 1,000.

The bottleneck then moved into the clients. Each of these was measured against the step before it, twice.

| Change | Measured in | Before | After | Kept |
|---|---|---|---|---|
| TypeScript draws random bytes once for 4,096 keys. They were a fifth of its profile. | The client's µs | 47 / 50 | 36 / 37 | Yes |
| A Python thread hands over its wait by a lock and a queue, and not by `run_coroutine_threadsafe` | The client's µs | 180 / 196 | 142 / 134 | Yes |
| Python's calls share timers, which its profiler had shown as an eighth of a call | The client's µs | 65 / 55 | 72 / 59 | No. It is in 13a3a588. |
| The next batch leaves as soon as no request is open | The servers' µs at 10,000 a second | 67 / 73 | 67 / 64 | Yes, since it only removes a wait |
| The gap between requests is 5 ms, and not 2 | The same | 67 / 64 | 64 / 73 | Yes, though these runs show no gain |
| The gap is 10 ms | The same | 64 / 73 | 57 / 58 | No: it doubles the wait for a sixth of the cost |

**A wrong guess** was that batches alone would bring an event to 30 µs at any rate. At 12,000 a second the HTTP thread had 22% of the servers' CPU. The rest was the cores' and the disks', whose turns cost the same however little they carry, and a batch of 50 events gives each of 16 shards three.
That part falls only as the cluster gets busier, from this client or from others. When the servers are saturated the HTTP thread has 39%, and its largest item is copying the calls' futures, at 7% of all.

**Not reached.** Python's threads stay at about 6,000 a second, since each call wakes a thread and takes the interpreter's lock twice.

**Against 0.3.0's nodes,** each library ran the same load with up to 1,000 calls open. It fell back to single requests, and every event was counted once.
