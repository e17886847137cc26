# Bug 2008: two processes that run on as one node can lose changes

**Partly fixed.** Reading found it among four, and a tester showed two owners among five on real processes.

A node is cut off together with a peer, and is started again elsewhere. Among five, a voter then restarted and changed sides. Among four, an old disk joins the first process's side.

**Cause.** The first process never stops hearing a peer, so its proof does not lapse. Those who refused it forgot that when they restarted.

**Fix.** A restarted voter is given [the roll](../lapses.md) before it is proven again. That closes the case of five, and that of four with no other bad disk.

**Wrong try.** A candidate counted no proof of a member that had restarted since it last heard an owner. A third candidate still counted both, and ordinary faults stopped shards ([bug 2006](2006-lapses-stop-a-bare-quorum.md)).

## Left: four voters and a second old disk

A and B are cut off from C and D. A's twin saves changes with C and D. Those three end, and C starts beside A and B on its disk as of the cut.

- To C, D and the twin, A has restarted while B is absent. The promise of availability requires them to serve.
- To A, B and the old C, two nodes have died and one has restarted. It requires them to serve too.

No message or disk passes from the first three to the second, so no rule can serve both and keep the changes. To refuse either would stop every shard of four at a restart beside one dead member.
The run has two old disks, A's first folder and C's.

**Tests.** `among_five_such_a_process_is_no_witness_beside_a_voter_that_has_restarted_and_changed_sides` in `crates/log/tests/log/twins.rs`, and `run_a_twin_beyond_a_cut` in `aimed.rs`.
`a_process_that_has_run_on_beyond_a_cut_from_its_twin_elects_no_one` is marked as expected to fail, for four.
