# Bug 24: a buyer got `conflict` after paying

Two handlers each used a key or an item after an effect that the other had claimed. The runtime ended the circle by failing one, which had taken its buyer's coins.

Neither is on the whitelist, so each now takes [the gate](19-call-back-oversells.md#the-fix) before its first effect, and no circle forms. The code that disputed the last goods is gone.
Only handlers that an earlier release began can still form a circle. The tests are `crates/cli/tests/bugs/two-orders.test.luau` and four stories in `claims.rs`. The cost is that of the gate.

An independent try at the fix is told under [bug 19](19-call-back-oversells.md).

**Independent review.** That of [the gate](19-call-back-oversells.md) covers it.
