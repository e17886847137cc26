# Bug 560: a handler lets its rivals in while it has a timer to set

**Fixed** by [the gate](../gate.md). Found by an independent tester. Release 62b93f0 has it too.

**How it showed.** `reserve` set `holder`, made a call, and then set the timer `_expire`. During the call, `confirm` read `holder`, took the coins and cancelled `_expire`. The timer was set after that and cleared `holder`, so the buyer paid for no seat.
Sends do the same. Two handlers that each set a price, call and send the price to a sign can leave the sign with the older one.

**Cause.** Both searches of the code ahead take timers, watches, sends, emits and spawns for no use of the object. The handler seems done at its call, and drops its claim.

## What was tried

The figures are from the simulator unless they name real nodes. In a *ring*, objects each change a field, call the next one to change the same field, and then set a timer or send. 62b93f0 finishes all of those.

| Try | Result |
|---|---|
| Timers and watches ahead are work left, and [are parts of a claim](561-timers-are-in-no-claim.md). This landed as 685a220d, and was undone | It mended the seat. But rings could no longer be parted: 39 of 40 events got `conflict` after their effect. On real nodes a stall that sets a timer after a write served 7 of 200 buyers. An independent tester found both, as bugs 573 and 574 |
| The same for sends, emits and spawns | It mended the sign, and broke rings alike. 200 events that count, call for 40 ms and send took 8.2 s, against 0.45 s |
| Such a holder may still let go for a tracer | Single rings ended. In crowded ones up to all 200 events timed out after their effect |
| Such a holder is done, but bystanders wait for all that it has used | It mended the seat and the sign, and every ring ended. "Count, call, send" and "count, call, set a timer" still went one at a time, so it was not kept |
| The same, but only a turn that cancels a timer or ends a watch waits. This landed as 980253c7, and was undone | It mended the seat. Two independent testers found three regressions on real nodes. Joins and leaves that count, and set or cancel timers of their own, were served 56 of 200. A cancel that a lock's holder had called closed a circle, so 10 of 10 joins timed out after their effect. And joins that claim holders had called starved a cancel |

Every way of making the rival wait has either failed handlers half-way or made ordinary crowds go one at a time. One way is left, for timers alone: a cancel could wait only for a holder whose code ahead names that very timer and id, and never under a lock. The search does not know ids today.
None is known for sends, since the code ahead does not show whether their order matters.

**Test.** `crates/cli/tests/bugs/timers-and-sends-of-holders.test.luau`, which also requires that rings end side by side.

**Independent review.** On 3f9489f9 the seat was right in 20 of 20 runs. But "trade, write, set a timer" served 7 of 200 at 40 ms, and of two objects that count, call each other and set a timer, 8 of 10 handlers ended half-way. With the fix undone, on 4e8a73c1, 14 such crowds were served in full and ten kinds of circle all finished.

**Independent review.** With the second fix, on 5595b83c, the seat was right in 20 of 20 runs, and those crowds and circles all finished. But where half of the events count, call and set a timer, and half count and cancel another timer, 56 of 200 were served at 40 ms. With a trade for the count and one cancel in ten, 49 were. 84252f0a served all.

**Independent review.** On 5595b83c the seat was right in 80 of 80 runs in which its owner was killed or paused during the call. But in two runs 20 of 20 joins timed out after their effect when the holder of a lock that their callee needed called the cancel. Joins and leaves were served 118 and 96 of 300, and a cancel behind joins that claim holders had called timed out both times. 84252f0a and 62b93f0 served all, and so did b0f781b9, which undid that fix.

[The gate](../gate.md) ended it: timers, watches, sends, emits and spawns are parts of a footprint.
