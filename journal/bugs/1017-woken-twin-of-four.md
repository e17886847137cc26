# Bug 1017: a woken process was still a witness beside voters that never met its twin

**Fixed.** A tester of the fix of [bug 1002](1002-woken-twin-votes.md) showed three ways in on real processes. In each, a node stalled, its twin saved writes and ended, and the first process woke.

- Among four, one voter was away meanwhile, and another started on an old disk. The three elected an owner that lacked the writes.
- Among four, the voter that was away had been replaced, and the other two disks were barred. The two rescued the shard that they remembered.
- Among five, during a move, the leaver had never met the twin. It elected with the woken process and one more.

**Cause.** The woken process kept its proof until a peer that had met the twin told it otherwise. Peers forget that when they restart, and may never have met it.

**Fix.** Groups keep [a roll of their boots](../lapses.md), and a proof lapses after a second in which its process has heard no one. Every rescue also consults the map.

**Cost.** A shard waits for an absent member if a second was paused or cut off while a third restarted. There are five new messages.

**Tests.** `crates/log/tests/log/twins.rs` has a story for each way, and one with two twins. `wake_a_twin_late` in `aimed.rs` draws them at random.
