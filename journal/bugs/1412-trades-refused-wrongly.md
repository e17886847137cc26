# Bug 1412: three trades were refused that should have passed

**Found by** a tester of trades.

**How it showed.** A player with 6,000 kinds could not sell some for coins. Of two gifts side by side that met one standing offer, the second was denied. A resend under its key did not give a transfer more time.

**Cause.** The check of an inventory added what came in, and did not subtract what left. A gift that met an offer was treated as resting on it. A transfer's deadline was fixed when it began.

**The fix.** The check subtracts the trade's own debit. A gift uses up whichever offer it meets when it commits, or none. A transfer is overdue only once its resends are too.

**Tests.** `crates/cli/tests/bugs/limits-of-trades.test.luau`, and `a_resend_gives_a_transfer_more_time` in `stories/keys.rs`.

**Cost.** None.
