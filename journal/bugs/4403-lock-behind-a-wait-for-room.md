# Bug 4403: a paid handler ends half-way behind a lock whose holder waits for room

**Open.** A tester of the promises found it.

**How it showed.** A shop took payment, took a lock, and called into a shard that stayed full for 36 s. The lock's holder waited for room, as it should. A later buyer's handler had also been paid, and got `timeout` at the lock after 30 s. It is listed. One behind a hold goes on waiting.

**Cause.** A paid handler's wait for a lock gets more time only when the lock changes hands (`later_deadline` in `running/queued_calls.rs`). It does not ask why the holder keeps it.

**Tried.** No fix was tried.

**Test.** `a_paid_handler_waits_for_a_lock_while_its_holder_waits_for_room` in `crates/sim/tests/stories/room.rs` is marked.
