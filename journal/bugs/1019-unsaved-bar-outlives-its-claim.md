# Bug 1019: a bar that timed out could later take a shard's third copy

**Fixed.** A tester of the fix of [bug 1005](1005-bars-take-a-third-copy.md) showed it on real processes.

A node was cut off in the middle of a bar, answered `timeout`, and kept the bar. Its claim lapsed on the others after 20 s, and two more of the shard's disks were barred there. Once the cut healed, the first bar spread, and the shard had one copy.

**Cause.** A claim has a lifetime, and the bar that it stands for has none.

**Fix.** No node has a bar until over half of the nodes have saved a notice of it. Every later word hears of that notice, and counts the node as lost, even if it runs, until every node that could hold the bar answers. A notice is one more number among the revocations, so no format changes.

**Weighed.** To count every absent node as lost needs no state. But one shard that is beyond rescue would then block the bars that others wait for.

**Cost.** `drain --lost` takes about a second longer. After a word that timed out and was never repeated, two of that node's partners can be barred only while all other nodes answer.

**Wrong try.** At first a notice or a claim counted only while its node was absent. A tester started the node, barred two others, and let the hidden bar surface during the rescue.

**Tests.** `a_bar_that_only_an_absent_node_has_still_counts_when_its_claim_has_lapsed` in `crates/sim/tests/stories/bars.rs`, and `a_word_that_too_few_nodes_could_save_bars_no_disk` in `crates/cli/tests/membership.rs`.
