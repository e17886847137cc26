# Bug 1406: gifts filled a creator's share, and stopped too soon for avatars

**Found by** testers of guards and of trades.

**How it showed.** A stranger's gifts took all of a creator's part of a small shard. And avatars were refused a quest's reward at 44% of theirs, with no warning.

**Cause.** Gifts stopped at half of the fixed quota, whatever the budget. Avatars had a rule of their own, at a quarter of the budget.

**The fix.** One rule looks at the receiver's part of the budget. Another creator's goods stop at half of it, or for avatars at the 75% from which `status` warns.

**Tests.** The two about gifts in `crates/sim/tests/stories/neighbours.rs`.

**Cost.** None.
