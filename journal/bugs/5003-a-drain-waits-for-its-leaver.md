# Bug 5003: a drain waited for its own node to refill

**Fixed.** A tester of the log showed it on real processes, and on 0.2.0.

A sick node's folder was emptied, and the node was then drained. Its refill never ended ([bug 5002](5002-a-late-newcomer-is-never-seated.md)), so neither did the drain. A node that kept crashing on an empty folder did the same.

**Cause.** The director moves only settled shards, or those that wait for a node which is going. It counted a voter that refills as going only if it was down.

**Fix.** One rule serves newcomers and such voters: a node is going if it is down or draining.

**Cost.** None is known. The log still seats one newcomer at a time.

**Test.** `a_drain_does_not_wait_for_the_leaver_to_refill_its_disk` in `crates/world/src/directory/tests.rs`.
