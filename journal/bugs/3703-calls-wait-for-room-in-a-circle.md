# Bug 3703: calls that waited for room held each other up

**Partly fixed.** Found by the simulator, in about one seed of 3,000: 96000908 and 96002543 at 5715b57b. The fix of [bug 2400](2400-refused-call-is-passed.md) made it.

**How it showed.** The world had not come to rest two minutes after healing. Two shards kept telling each other that a call lacked room, which put off both timeouts. If no one else wanted those objects, that never ended.

**Cause.** A callee could wait for the call that had caused it. Reading the seeds and the code gave three such circles.

| Circle | Fix |
|---|---|
| Once a call had lacked room, its object's other letters to that target waited until it ended. So did those of its own call back. Both seeds had this one. | Only new work is refused there. The target keeps the order of the rest. |
| Calls, or sends that waited for their callees, filled their creator's queue of undelivered letters. The calls back, or the holders in their way, waited for that queue. Seed 94003360 had this one. | If the queue to a live shard stands still for 2 s, or has a call that lacks room, a callee or a wanted holder may pass its limit. Its creator's share bounds that. |
| Two objects each kept a call of the other. Each callee's call back was refused behind the other kept call, so both were kept again. | A patient callee's letter waits behind a kept one, as a paid handler's does. |

**Wrong guess.** That the seeds' tiny queues were full. They held three letters.

**Failed tries.**

| Try | What went wrong |
|---|---|
| Leave only the calls that lack room out of a callee's count | In seed 94003360 the queue held only sends, and the one that waited was a holder |
| Lift the limit for every callee | A tester found that sends to one slow object then closed their creator's other ways, and took the reserve from other creators |
| Ask only whether a creator's share is nearly full | That holds for every creator in a shard that others have filled. Calls back jammed there, and a lone caller timed out. It must now hold a quarter of the budget itself. |

**What is left.** Chains that together need more than their creator's share still wait for each other, which used to last for good. Now a caller times out after ten minutes if that share is nearly full of handlers and letters.
That does not look for a circle, so it can end one that would have finished. No fix can finish them all, since what a chain will need is not known before its first effect. The story needs chains of seven handlers.

Word of a wait used to age by up to 500 ms at each call, so a caller five calls up timed out early. Past three calls it now goes on within 40 ms, and ages by 20 more (`a_paid_call_waits_for_room_or_its_turn…`).

**Tests.** In `stories/room.rs`: three from `a_call_back_does_not_wait_behind…` on, `a_holder_does_not_wait…` and `callees_that_send_to_a_slow_object…`. `chains_of_calls_that_outgrow…` has the marked assertion.

**Cost.** A paid handler's letter now waits at its target, and not before it is written. A callee that has had no effect can hold its object while its letter waits behind a kept one.
