# Bug 560: a handler lets its rivals in while it has a timer to set

**Partly fixed.** Found by an independent tester. Release 62b93f0 has it too.

**How it showed.** `reserve` set `holder`, made a call, and then set the timer `_expire`. During the call, `confirm` read `holder`, took the coins and cancelled `_expire`. The timer was set after that and cleared `holder`, so the buyer paid for no seat.
Sends do the same. Two handlers that each set a price, call and send the price to a sign can leave the sign with the older one.

**Cause.** Both searches of the code ahead take timers, watches, sends, emits and spawns for no use of the object. The handler seems done at its call, and drops its claim.

**Fix.** A handler that is done, but may yet set a timer or a watch, keeps its uses as `Part::Kept`. Only a bystander's turn that cancels a timer or ends a watch waits for those, if it clashes with one.
No call that holds up a claim waits, so no circle forms. Handlers that keep their uses do not wait for each other, but newcomers stand behind a waiting cancel.

**Cost.** Such a cancel waits for one call, also if it is for another timer, and so do the newcomers behind it. The holder's logged claim is larger, and has a part that an earlier release cannot read.

**What is left.** Sends, emits and spawns. Also a cancel by a handler that holds a claim, is called by a holder, or itself has only a timer left to set, and a rival that sets the same timer.

## What was tried

The figures are from the simulator unless they name real nodes. In a *ring*, objects each change a field, call the next one to change the same field, and then set a timer or send. 62b93f0 finishes all of those.

| Try | Result |
|---|---|
| Timers and watches ahead are work left, and [are parts of a claim](bug-561-timers-are-in-no-claim.md). This landed as 685a220d, and was undone | It mended the seat. But rings could no longer be parted: 39 of 40 events got `conflict` after their effect. On real nodes a stall that sets a timer after a write served 7 of 200 buyers. An independent tester found both, as bugs 573 and 574 |
| The same for sends, emits and spawns | It mended the sign, and broke rings alike. 200 events that count, call for 40 ms and send took 8.2 s, against 0.45 s |
| Such a holder may still let go for a tracer | Single rings ended. In crowded ones up to all 200 events timed out after their effect |
| Such a holder is done, but bystanders wait for all that it has used | It mended the seat and the sign, and every ring ended. "Count, call, send" and "count, call, set a timer" still went one at a time, so it was not kept |

The last is a fix, at that cost, except against a rival that holds a claim or is called by a holder. No cheaper one is known for sends, since the code ahead does not show whether their order matters.

**Test.** `crates/cli/tests/bugs/560-timers-in-claims.test.luau`, of which 24 cases failed before the fix. It also requires that rings end side by side. The sign and a cancel in a call are marked.

**Independent review.** On 3f9489f9 the seat was right in 20 of 20 runs. But "trade, write, set a timer" served 7 of 200 at 40 ms, and of two objects that count, call each other and set a timer, 8 of 10 handlers ended half-way. With the fix undone, on 4e8a73c1, 14 such crowds were served in full and ten kinds of circle all finished.

**Independent review.** With the second fix, on 5595b83c, the seat was right in 20 of 20 runs, and those crowds and circles all finished. But where half of the events count, call and set a timer, and half count and cancel another timer, 56 of 200 were served at 40 ms. With a trade for the count and one cancel in ten, 49 were. 84252f0a served all.
