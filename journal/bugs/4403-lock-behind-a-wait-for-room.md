# Bug 4403: a paid handler ended half-way behind a lock whose holder waited for room

**Fixed.** A tester of the promises found it.

**How it showed.** A shop took payment, took a lock, and called into a shard that stayed full for 36 s. The lock's holder waited for room, as it should. A later buyer's handler had also been paid, and got `timeout` at the lock after 30 s.

**Cause.** A paid handler's wait for a lock got more time only when the lock changed hands. Calls from other objects into the same line already had word of the holder's wait.

**Fix.** That same word now moves the lock's line (`front/queued.rs`). Two more cases of the kind came from reading the code:

- The holder itself waits behind another lock, or behind a hold. Word is passed on through those lines. It only starts at a wait for room or a call in a moving line, so handlers that wait for each other's locks still time out.
- A new owner did not know when the line had last moved. It now counts from its takeover.

**Tests.** `a_paid_handler_waits_for_a_lock_while_its_holder_waits_for_room` and the next, in `stories/room.rs`.

**Cost.** A paid handler's timeout at a lock can come later, by up to 30 s after a takeover.
