# Bug 1100: a failover, split or restore forgot a handler's stay, deadline and tries

**Fixed.** Testers of replay, presence and backups found it.

A game server's event waited for a lock while its avatar was handed over. After a failover it changed the avatar. A purchase applied seconds past its deadline, a start got one refusal from its key for a day, a sleeping timer counted its tries from 1 again, and a call with `hold = false` held its object.

**Cause.** A new owner built each handler from defaults, and filled in what the log had. Every later field of `Handler` was forgotten unless someone thought of it. Backups dropped a letter's `may_retry` and `is_exempt` in the same way.

**Fix.** Each logged turn has the handler's `Standing`, and each wait's receipt and options. `adopt_handler`, `Progress`'s encoding, `HandlerFrame::encode` and `Export::letter` name every field, so a new one does not compile until it has a place. A restore takes a letter's two flags from the handler that waits for it, which also mends older files.

A first version also made up a stop of the whole cluster for deadlines, as for sleeps. It was removed, since the promises say that deadlines count no such time.

**Cost.** About 15 bytes and two allocations for each logged turn, by counting the fields. It needs format 8, so a handler that was last logged before `upgrade finish` still has the defaults.

**Tests.** `crates/sim/tests/stories/interrupted.rs` runs each case undisturbed, through a failover and through a restore.
