# Bug 520: a Rust client that outlived a restore never reached the restored world

Found by an independent tester.

**How it showed.** A world that had had a rolling restart was founded again on the same addresses, and restored with `--keep-tokens`. A client that had run all along then saw none of 20 changes in 30 s, and got no error.

**Cause.** Reigns and map versions start again in a new world, so the client took the new owners for old ones. Only nodes and switches knew of worlds ([bug 4](04-earlier-worlds-folder.md)).

**Fix.** A switch's welcome names its world, and it closes its clients' links when it enters another (`server`'s `switch/clients.rs`). A client keeps to the first world that it is told of (`client`'s `client/link.rs`).
It makes no link into another, and once it has no link left, its calls and follows end with `denied`, which says to connect a new client.

Starting afresh by itself was rejected. The program has seen changes that the backup may lack, and must know that.

**Test.** `a_client_that_outlives_its_world_is_told_so_and_sends_nothing_to_the_next` in `crates/cli/tests/worlds.rs`, with switches that restart and that run on. It failed before the fix.
In the first case, the old client now ends with that error.

**Cost.** A welcome is a few bytes longer. A client makes no further link to a machine whose nodes all still doubt their maps. A program must connect anew after a restore, even where its old client would have gone on by luck.

**Limit.** Two worlds that releases founded have one id, but this program founds no such world.

**Independent review.** On real processes, the first case ended with `denied`. A client's watch also ran through 12 outages of its own world, with blackouts or two emptied disks, eight of them in worlds that 62b93f0 had founded.
It was never turned away, and saw all 40 later changes each time.
