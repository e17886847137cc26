# Bug 5002: a newcomer that always answered a little late was never seated

**Fixed.** A tester of the log showed it on real processes, and on 0.2.0.

Under steady writes, a node with syncs of 110 ms or a round trip of 160 ms got every entry, and stayed a learner. Its drain or new disk never ended, and one more failure stopped the shard with three members up.

**Cause.** A learner was promoted only if it had all that was committed one tick ago, which is 75 ms. A steady lag never passes that test. A group that shrinks asked the same of those that stay.

**Fix.** It is also enough to have had, twice in a row, all that was committed a second before. A handover keeps the strict test, since its successor must have every entry.

**Cost.** Such a node is seated after two or three seconds. If a commit then needs it, the commit waits for it. One that stays over a second behind is still not seated.

**Test.** `a_newcomer_that_always_answers_late_is_seated_under_steady_writes` in `crates/log/tests/log/members.rs`.
