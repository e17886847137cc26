# Bug 1004: a refused drain had partly happened, for good

**Fixed.** Testers of storage and of the operator's tools found it on real processes.

Three of a shard's four nodes were down, and `status` advised `drain 4 5 6 --lost`. That was refused, but had barred 4 and 5, so the shard could end although three good copies existed.
And on five nodes, `drain 2 3` was refused and took node 2 out.

**Cause.** The command made one request for each node, and each was checked alone.

**Fix.** Bars are one request, `POST /v1/cluster/nodes/4,5,6/lost`, and drains one order, `Admin::DrainAll`. Each is checked as a whole. `status` advises no set that would cost a shard its third copy, and shows which nodes are draining.

**Cost.** Until an upgrade from 0.2.0 is finished, a plain drain is checked by the command and then ordered node by node. A node of 0.2.0 refuses a bar for several nodes.

**Tests.** `a_refused_word_for_several_nodes_bars_none` in `crates/sim/tests/stories/bars.rs`, and `three_members_of_a_shard_are_not_advised_lost_and_a_refusal_bars_none` and
`a_drain_of_more_nodes_than_can_be_spared_drains_none` in `crates/cli/tests/membership.rs`.
