# Bug 5005: a shard that cannot shrink is never planned again

**Fixed.** A tester of the log's fixes showed it on real processes, and on 0.2.0. Nothing was lost, and the shards served.

Two of five nodes died, and a third was drained before the map had marked them down. The map shrank shards to four members, two of them dead, which the log rightly refused. Three nodes then joined, but no drain ended.
`drain --lost` was refused too, since `status` showed the joiners as down. That was not traced.
The same happened with no drain of a live node, when a machine joined in a fourth zone just after two had died. Four zones need no fifth member, and the map could drop a live one.

**Cause.** The director planned only shards that were settled or stuck. One that waits to shrink has no learner, so it counted as neither.

**Fix.** A shard is also stuck if it has more voters than the map names, and one of those named is going.

**Test.** `a_shard_that_cannot_shrink_onto_two_dead_members_is_given_others` in `crates/world/src/directory/tests.rs`.
