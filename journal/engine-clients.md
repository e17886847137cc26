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

A game's thread only copies its arguments. The library's thread parses, sends, and writes each answer as a line.

A watch has no queue in the library. Its stream is handed to the polling thread, which draws one event at a time from the Rust client.
A queue of lines would have needed its own rules for newest views and missed emits. The cost is that an event's JSON is written within `lf_poll`.

## Where it differs from the first design

| Design | Built | Why |
|---|---|---|
| An unpolled stream keeps the newest views and 4 MiB of emits | So does a watch of objects. A region's keeps 8 MiB, with older views among them, and still ends on the newest. | Those are the Rust client's bounds for regions, which gateways rely on too. |
| `cluster_json` | The file's text, or else its path | An engine often has the text in an asset, and a plain server has a file. |
| 100,000 unpolled answers | Requests under way count too | Otherwise nothing would bound the answers to come. |
| A frame's events wait for its positions' answer, over HTTP | They leave at once, and the library first makes the owner's checks of the positions | A later request would otherwise pass them. |

## Testing the 5 ms

The design says that no call but a waiting poll takes 5 ms, through a kill and a pause. A busy machine can hold up any call for that long.
So the test prints each such call, and fails if one in a hundred is, or if any takes half of the pause. The benchmark gives the times.
