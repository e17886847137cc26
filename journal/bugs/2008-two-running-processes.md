# Bug 2008: two processes that run on as one node can lose changes

**Fixed.** Reading found it among four, and a tester showed two owners among five on real processes.

A node is cut off together with a peer, and is started again elsewhere. Among five, a voter then restarted and changed sides. Among four, an old disk joins the first process's side.

**Cause.** The first process never stops hearing a peer, so its proof does not lapse. Those who refused it forgot that when they restarted.

**Fix.** A restarted voter is given [the roll](../lapses.md) before it is proven again. That closes the case of five, and that of four with no other bad disk.

**Wrong try.** A candidate counted no proof of a member that had restarted since it last heard an owner. A third candidate still counted both, and ordinary faults stopped shards ([bug 2006](2006-lapses-stop-a-bare-quorum.md)).

## Four voters and a second old disk

A and B are cut off from C and D. A's twin saves changes with C and D. Those three end, and C starts beside A and B on its disk as of the cut.

This page used to prove that no rule could help. To C, D and the twin, A has restarted while B is absent, and to A, B and the old C, two nodes have died and one has restarted. Both sides must serve.
The proof assumed that a twin looks like a restart, and it need not.

**Fix.** The roll notes each boot's [site](../sites.md), its machine and folder. A boot at another site takes part only once three others know of it, so the twin waits for B.

**Cost.** Among four, a node that has moved waits while another member is absent.

**Two twins at once** needed a second fix: [the sites are on disk](../sites.md#two-moves-at-once).

**Tests.** `crates/log/tests/log/sites.rs`, whose first two stories lost an entry before. `among_five_a_process_that_has_run_on_is_no_witness_beside_a_voter_that_has_restarted_and_changed_sides` in `twins.rs`, and `run_a_twin_beyond_a_cut` in `aimed.rs`.
`beside_a_dead_node_of_four_a_restart_serves_and_a_copied_folder_says_what_it_waits_for` in `crates/cli/tests/membership.rs` has real folders.
