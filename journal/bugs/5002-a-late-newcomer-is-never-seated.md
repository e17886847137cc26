# Bug 5002: a newcomer that always answered a little late was never seated

**Fixed.** A tester of the log showed it on real processes, and on 0.2.0.

Under steady writes, a node with syncs of 110 ms or a round trip of 160 ms got every entry, and stayed a learner. Its drain or new disk never ended, and one more failure stopped the shard with three members up.

**Cause.** A learner was promoted only if it had all that was committed one tick ago, which is 75 ms. A steady lag never passes that test.

**Fix.** It is also enough to have had, twice in a row, all that was committed a second before, if three of the new voters pass the strict test. A handover and a group that shrinks keep the strict test.

**Wrong try.** At first any voter passed by the looser test. Beside a dead member, a node too far away for a lease then took a healthy voter's place in the quorum, and the shard stopped. A tester showed that for a swap and for a group that shrinks.

**Cost.** Such a node is seated after two or three seconds. One that stays over a second behind, or that the quorum would need, is seated only in a lull, as in 0.2.0.

**In a lull** every node keeps up, so one that was too far away for a lease was still seated beside a dead member, and the shard stopped. A voter now counts as sound only if its round trip also fits a lease. Such a node stays a learner until the quorum can do without it.

**Tests.** `a_newcomer_that_always_answers_late_is_seated_under_steady_writes` and the next two, in `crates/log/tests/log/members.rs`.
