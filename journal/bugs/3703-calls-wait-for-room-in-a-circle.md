# Bug 3703: calls that waited for room held each other up

**Fixed.** Found by the simulator, in about one seed of 3,000: 96000908 and 96002543 at 5715b57b. The fix of [bug 2400](2400-refused-call-is-passed.md) made it.

**How it showed.** The world had not come to rest two minutes after healing. Two shards kept telling each other that a call lacked room, which put off both timeouts. If no one else wanted those objects, that never ended.

**Cause.** A callee could wait for the call that had caused it. Reading the seeds and the code gave three such circles.

| Circle | Fix |
|---|---|
| Once a call had lacked room, its object's other letters to that target waited until it ended. So did those of its own call back. Both seeds had this one. | Only new work is refused there. The target keeps the order of the rest. |
| Calls, or sends that waited for their callees, filled their creator's queue of undelivered letters. The calls back, or the holders in their way, waited for that queue. Seed 94003360 had this one. | Towards a shard that is up, only the budget limits the letters of a callee, or of a holder that others wait for. |
| Two objects each kept a call of the other. Each callee's call back was refused behind the other kept call, so both were kept again. | A patient callee's letter waits behind a kept one, as a paid handler's does. |

**Wrong guess.** That the seeds' tiny queues were full. They held three letters.

**Failed tries.** Leaving the calls that lack room out of a callee's count, and lifting the limit only while there are some. In that seed the queue held only sends, and the one that waited was a holder.

**Tests.** Four stories in `stories/room.rs`, from `a_call_back_does_not_wait_behind_the_call_that_made_it_and_once_lacked_room` on. All hung before, as did `chains_of_calls_that_fill_the_reserve_and_all_need_more_hold_it_for_ten_minutes_at_most`.

**Cost.** Callees can queue more letters for a slow shard. Chains of calls that together need more than a shard's whole reserve still wait for each other. That used to last for good if no one wanted their objects. Now callers time out after ten minutes while the reserve is spent, and are listed. The story needs chains of seven handlers for that. A paid handler's letter now waits at its target, and not before it is written. A callee that has had no effect can hold its object while its letter waits behind a kept one.
