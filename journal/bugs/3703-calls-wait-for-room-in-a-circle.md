# Bug 3703: calls that waited for room held each other up

**Fixed.** Found by the simulator, in about one seed of 3,000: 96000908 and 96002543 at 5715b57b. The fix of [bug 2400](2400-refused-call-is-passed.md) made it.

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

**The last circle.** Chains that together needed more than their creator's share still waited for each other, and some timed out after ten minutes. No one can reserve room for a chain, since its needs are not known before it runs.
But the chains can go one after another. While a share is nearly full, the deepest call in each shard has the *right of way* (`memory/right_of_way.rs`), and may use the part of the reserve that shares leave free.
If it waits in an object's line, the holders there borrow that right, and lend it to their own calls by a message (`front/lending.rs`). The timeout for a full share is gone.

| Tried or weighed | Why not |
|---|---|
| The right of way with no lending | The deepest call waited for a holder whose own call lacked room. The story of lending fails so. |
| Find the deepest by a scan of all handlers | Each turn in a full shard would pay for that, and a deep sleeper would keep the right for weeks. An index has only callees that are awake, and handlers that have lacked room. |
| Let it overdraw with no bound | Sixteen heaps of 32 MiB would end a node of 1 GiB |
| Pass the right on when its owner stands still | The whole crowd would then go on to the same line, and overdraw |

So one chain must itself fit in what is left of the reserve, as any one handler must. Loans to other shards begin with `upgrade finish`.

Word of a wait used to age by up to 500 ms at each call, so a caller five calls up timed out early. Once it is 250 ms old it now goes on within 40 ms, and ages by 20 more (`a_paid_call_waits_for_room_or_its_turn…`).

**Tests.** In `stories/room.rs`: three from `a_call_back_does_not_wait_behind…` on, `a_holder_does_not_wait…` and `callees_that_send_to_a_slow_object…`. `chains_of_calls_that_outgrow…` and the next one test the right of way.

**Cost.** A paid handler's letter now waits at its target, and not before it is written. A callee that has had no effect can hold its object while its letter waits behind a kept one.
A callee that waits has a row in the index. Other handlers pay one comparison in a turn after an effect.
