# Bug 5005: a shard that cannot shrink is never planned again

**Open.** A tester of the log's fixes showed it on real processes, and on 0.2.0. Nothing is lost, and the shards serve.

Two of five nodes died, and a third was drained before the map had marked them down. The map shrank shards to four members, two of them dead, which the log rightly refused. Three nodes then joined, but no drain ended.
`drain --lost` was refused too, since `status` showed the joiners as down. That was not traced.

**Cause.** The director plans only shards that are settled or stuck. One that waits to shrink has no learner, so it counts as neither.

**A fix** would also count it as stuck if it has more voters than the map names, and one of those named is going. None was tried.

**Test.** `a_shard_that_cannot_shrink_onto_two_dead_members_is_given_others` in `crates/world/src/directory/tests.rs` is marked as expected to fail.
