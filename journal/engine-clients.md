# Clients for game engines

No game engine had a client. A studio had to write an HTTP client, and ours take about 1,400 lines each for keys, resends and streams.
Unity, Unreal and Godot all load C libraries, so there is one C library over the Rust client, and two thin wrappers. No engine has run them.

## Where the logic lives

| Option | Verdict |
|---|---|
| An HTTP client in C# and another in C++ | Not built. Each would repeat the rules of doubt, which have had bugs in every client so far. |
| A C function for each call of the Rust client | Not built. Every new field would change the header and both wrappers. |
| The library links the gateway, and calls its router | Not built. The gateway's handlers need a node: its tokens, its uploads and its core. The library would also link Luau. |
| The routes' parsing and answers move to a crate with no I/O, `api` | Chosen. Sixteen routes are rows of one table, which the gateway and the library both serve. The other nine share their bodies, checks and events. |

`test_it_answers_as_the_http_api_does` sends the same requests both ways, and compares the answers.

## The two queues

A game's thread only copies its arguments into a batch. The library's thread parses, sends, and writes each answer as a line.

A watch has no queue in the library. Its stream is handed to the polling thread, which draws one event at a time from the Rust client.
A queue of lines would have needed its own rules for newest views and missed emits. The cost is that an event's JSON is written within `lf_poll`.

## Where it differs from the first design

| Design | Built | Why |
|---|---|---|
| An unpolled stream keeps the newest views and 4 MiB of emits | So does a watch of objects. A region's keeps 8 MiB, with older views among them, and still ends on the newest. | Those are the Rust client's bounds for regions, which gateways rely on too. |
| `cluster_json` | The file's text, or else its path | An engine often has the text in an asset, and a plain server has a file. |
| 100,000 unpolled answers | Requests under way count too | Otherwise nothing would bound the answers to come. |
| A frame's events wait for its positions' answer, over HTTP | They leave at once, and the library first makes the owner's checks of the positions | A later request would otherwise pass them. |

## The cost of a tick

The goal is under 2 ms in the client for a tick of 5,000 positions and 667 events. The figures are medians in ms, from two runs of 10 s each.
The host was overloaded throughout, and runs of one build differed by up to a third. [The page of older figures](runs/figures-to-02a30da1.md#a-c-game-server) has the final runs.

| Step | .NET | Mono | What showed it |
|---|---|---|---|
| Tokio's channels, with an allocation for each call and each line (89e25d5e) | 1.10 / 1.00 | 2.32 / 2.31 | |
| C# copies ASCII by hand | 1.07 / 1.06 | 1.95 / 2.20 | Under Mono a frame fell from 0.60 to 0.38. |
| The library's thread pauses for 1 ms amid a burst (8d323167) | 1.03 / 1.02 | 1.67 / 2.23 | A guess that waking it was the cost. It was wrong. |
| Calls and lines pass in batches that are swapped (1d15855f) | 1.04 / 1.02 | 2.02 / 1.93 | `malloc_consolidate` was a quarter of the .NET thread's samples, since each block was freed by the other thread. A poll fell from 0.28 to 0.14, but a frame rose as much, for a cause that was not found. |
| C# keeps unchanged ids, and makes one string of a line | 0.82 / 0.82 | 1.47 / 1.76 | The caches are cold after a tick's sleep, so reading 5,000 strings was the largest cost. |
| Forks are counted, in place of a `getpid` for each request (343c0df4) | 0.68 / 0.68 | 1.31 / 1.32 | The events' share fell from 0.47 to 0.32. |
| Without the pause (17b313d0) | 0.69 / 0.68 | 1.39 / 1.41 | With it, straight afterwards: 0.69 / 0.65 and 1.54 / 1.33. So it went. |
| The thread has `SCHED_BATCH`, so that it never takes a tick's core (c2fdd4cb) | 0.66 / 0.69 | 1.50 / 1.40 | Slow ticks on .NET fell from 16 / 23 to 8 / 5 in 300. A second pair gave 7 / 16 and 6 / 22, and one core gave 43 and 42. So it went. |

The profile is now flat. Under Mono the largest part is copying the paths and bodies.

Not every tick is under 2 ms. A spin of 1 ms took that long about half as often as a tick did, so the host explains much of it. Garbage collections explain up to a third.
Each request makes a task and a string, which the design asks for. A server that cannot bear those can call the C functions itself.

The first call under .NET took 6 to 8 ms, in both runs of the failover test. The constructor now sends two requests that the library refuses, so that their code is compiled. The next run had no such call.

### Mono's calls into its runtime

A later profile of the tick's thread showed that Mono enters its runtime twice for each array that it passes, and again to decode each answer. So a request's four strings now share one buffer and pass by reference, and short answers in ASCII are read by hand.
The two changes were timed together, in alternating runs of 20 s on four reserved cores, with a `quick` build.

| Runtime | Median before, ms | After | p99 before, ms | After |
|---|---|---|---|---|
| Mono | 1.77 / 1.70 | 1.23 / 0.91 | 2.61 / 2.69 | 2.18 / 1.90 |
| .NET, one pair | 0.73 | 0.78 | 1.12 | 1.32 |

.NET gained nothing, and was already under the goal in these runs. Three more runs of each gave a p99 of 1.06 to 1.49 ms for .NET, and 2.20 to 2.38 for Mono.
In those, 58 of the 59 ticks that took 2 ms had a garbage collection. Mono collects about every 15 ticks, for 0.8 ms, and .NET about every 300, for 3 to 9 ms. So only an interface with no task and no string for each request would meet the goal in every tick. It was not built.

## Testing the 5 ms

The design says that no call but a waiting poll takes 5 ms, through a kill and a pause. A busy machine can hold up any call for that long.
So the test prints each such call, and fails if one in a hundred is, or if any takes half of the pause. The benchmark gives the times.
