# Bug 4402: a paid call failed if its callee's start had found no room elsewhere

**Fixed.** Found by a tester who checked a record of paid orders.

**How it showed.** A paid handler called an object whose `_init` calls into a full shard. It got `limit` at once, and ended half-way. It waited if the `_init` itself lacked the room.

**Cause.** A refusal keeps its cause only if someone could wait it out. That counted a callee's caller, but not those who wait for a start.

**Fix.** A start's refusals keep their cause too (`running/receipts.rs`).

**Test.** `a_call_waits_if_its_callees_init_has_found_no_room_elsewhere`, in `stories/room.rs`.
