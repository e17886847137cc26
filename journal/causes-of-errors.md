# Errors have typed causes

## The problem

Code read the English in errors' messages. The owner looked for "has its share of this shard" to decide whether a handler should wait for room, and had to reword any script's error that ended so.
A callee's draw was a hidden character before the message. The command line, the console and the Python client each looked for "its key keeps it". And "may this error pass?" was written eleven times, with five sets of codes.

## The design

An error has a `Cause`, and a flag for the draw. `Code::is_transient` is the one list of codes that may pass, and two others are derived from it: those that also promise that nothing was done, and those worth a fresh run.

| Question | Choice | Why not the other way |
|---|---|---|
| How is a cause stored? | After the message, if a bit of the code's byte says so | A new format would reach into snapshots, notes and backups, which all hold errors |
| How are the releases' errors read? | The decoder turns their words into causes | The live path would otherwise keep two ways to ask |
| How is a script kept from feigning those words? | An error whose message looks marked is written with an explicit cause | Marking every new error would change plain errors' bytes, and an older client could not read why it is refused |
| How does a cause survive a script's error table? | The handler remembers its last eight errors with causes, and an uncaught one that is equal gets its cause back | A field in the table would show in `pairs`, and so change old handlers' replays |

The kept error's words stay at the end of its message, since the HTTP API has promised them. Luau's own errors are only text, so `script` and the `check` command still read those, and the checkers of tests still match messages.
