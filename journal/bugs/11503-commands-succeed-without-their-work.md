# Bug 11503: `evict` and `export` succeeded without having done their work

**Fixed.** Three testers of 0.4.0 found it, as `evict-leaves-a-respawning-object`, `evict-succeeds-and-leaves-the-tenant` and `export-of-an-unknown-script-exits-with-0`.

**How it showed.** A tenant's object spawned its successor and destroyed itself every 10 ms. `evict` printed "evicted 0 objects", and exited with 0. `export --script Stall` printed nothing, and exited with 0.

**Cause.** `evict` listed ids, and then asked whose each was. An id that had gone counted as another creator's. `export` never counted what matched.

**Fix.** The owner lists one creator's objects in a region as of one moment, and only an empty list is success. Counting an id that has gone would not do: other creators' objects come and go too, and an object can hop to a page that has been read.
`export` exits with 1 if no object has the name that a filter gives.

**Cost.** Each page of 1,000 reads the shard's whole table of objects in one step. That was not measured.

**Tests.** `an_eviction_does_not_succeed_while_an_object_keeps_spawning_its_successor` in `crates/cli/tests/http/reverts.rs`, and the test of a quiet world's export in `mending.rs`.
