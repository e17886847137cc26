# Bug 500: one offer paid for two trades

**How it showed.** Found by an independent tester, on real processes. A stall took 20 coins under an offer of 10, in 13 of 20 purchases with no fault.
One branch of `world.all` lacked the apple that it sold. The apple came while the other branch ran, and that one made its own trade.

**Cause.** A trade that lacks its object's own items is made again if they come before its branch has heard of the failure. Meanwhile it no longer counted as the offer's trade.

**Fix.** It counts until its branch has heard (`check_trade`). The other branch gets `denied`, as it would have a moment earlier.

**Test.** `an_offer_pays_once_though_missing_goods_come_while_another_branch_trades` in `stories/offers.rs`, seen failing first.
A first try as a creator's test passed without the fix. The story needs slow steps, so that the apple can land within a turn.

**Cost.** None known.

**Independent review.** On real processes, the first cases overpaid in 0 of 28 purchases. Nor did any of 12,294 random handlers, with branches, rivals and restocks, and 21 kills and pauses. The generator that made 2,759 of them overpays in 59 of 603 without the fix. No fault was found.
