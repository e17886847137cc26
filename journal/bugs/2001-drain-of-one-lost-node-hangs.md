# Bug 2001: `drain --lost` of one of two lost nodes never ended

**Fixed.** It was on the list of known limits, for a lost machine of two nodes.

**Cause.** A drain needs every shard's report, and some shards still waited for the other node. The command warned of that, and then waited without limit.

**Fix.** Every 20 s it looks whether a shard waits for an absent node that it has not named. If so, it ends with `timeout`, says that the disks are barred, and gives the advice for the other node. A second run had already been made to succeed.

**Cost.** A script that relied on the wait must run the command again.

**Test.** `the_drain_of_one_of_two_lost_nodes_ends_and_names_the_other` in `crates/cli/tests/membership.rs`.
