# Bug 20: a rival's `world.destroy` ended a handler between its debit and its credit

A cheque debited one purse, its expiry destroyed it, and the other purse was never credited. Calls and writes did not count as work left, so the handler had no claim.

Under [the gate](19-call-back-oversells.md#the-fix), every handler that waits claims its object's existence, unless its script never names `world.destroy`.
The tests are `destroy-by-a-timer.test.luau` and `destroy-by-a-rival.test.luau` in `crates/cli/tests/bugs`. The cost is that a `world.destroy` waits for the object's waiting handlers.

An independent try at the fix is told under [bug 19](19-call-back-oversells.md).

**Independent review.** That of [the gate](19-call-back-oversells.md) covers it.
