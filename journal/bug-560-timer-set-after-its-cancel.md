# Bug 560: a handler let its rivals in while it had a timer to set

**Partly fixed.** Found by an independent tester. Release 62b93f0 has it too.

**How it showed.** `reserve` set `holder`, made a call, and then set the timer `_expire`. During the call, `confirm` read `holder`, took the coins and cancelled `_expire`. The timer was set after that and cleared `holder`, so the buyer paid for no seat.

**Cause.** Both searches of the code ahead took `after`, `every`, `cancel`, `watch` and `unwatch` for no use of the object. The handler seemed done at its call, and dropped its claim.

**Fix.** Those calls are work left, so the claim stays. A plain handler still shares its object, and first waits for holders that have used any timer or watch, as it does for the fields ahead of it. [Bug 561](bug-561-timers-are-in-no-claim.md) is the other half.
Such a call is never refused as too late, since a handler that was suspended before this fix may have let go with one ahead. `Ahead::plans` is not saved, so that earlier claims still open.

## What is left

A send, an emit or a spawn after a handler's last call is still no work left. Two handlers that each set a price, call and send the price to a sign can leave the sign with the older one.

Counting those three as work left was built, in four lines. It mends the sign, and seeds 1 to 200 pass. It was not kept, for two reasons:

- In the simulator, 200 events that count, make a call of 40 ms and then send or emit took 8.2 s, against 0.45 s without it and on 62b93f0. By the same rule, buyers who trade, call and announce the sale would go one at a time.
- By the code, such a handler could no longer let go to part a circle, so two that call each other would time out after their effects.

So a fix exists, at that cost. No cheaper one is known, since the code ahead does not show whether the order of its sends matters.

**Test.** `crates/cli/tests/bugs/560-timers-in-claims.test.luau`, of which 59 cases failed before this fix and that of bug 561. The sign is marked.

**Cost.** "Count, call, set a timer" goes one at a time, as "count, call, count" does. So does a handler that has used its object and sets a timer in a helper or a loop after its call. Such a handler no longer lets go to part a circle.
Handlers that read, call and set a timer still run side by side, which the test requires. The stall, the door, the light and the standard mix end no turn in a call, so they take no claim.
