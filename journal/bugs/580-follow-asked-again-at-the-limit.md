# Bug 580: a client at its limit of follows was refused when it asked for one again

Found by an independent tester, by reading. It was shown in the simulator, and not on real processes.

**How it showed.** A creator followed exactly 1,000 objects of a shard and asked for one of them again, as a session does after a gap. The node refused the whole frame with `limit`.

**Cause.** `Owner::follow` checked the limit before it looked whether the follow was new.

**Fix.** The limit refuses only a new follow.

**Test.** `a_creator_at_its_limit_of_follows_may_ask_for_one_of_them_again` in `crates/sim/tests/stories/quotas.rs`. It fails without the fix.

**Cost.** None.

**Independent review.** On real processes, three creators each kept 1,000 follows of one shard through six rounds of changes with cut links, pauses and failovers, with no error. One more follow was refused, and a swap was served. The run does not show that a session asked for a follow twice.
