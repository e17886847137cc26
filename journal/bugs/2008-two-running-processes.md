# Bug 2008: two processes that run on as one node can lose changes

**Open.** Reading found it among four, and a tester showed two owners among five on real processes.

A node is cut off together with a peer, and is started again elsewhere. Among four, an old disk then joins the first process's side. Among five, a voter restarts and changes sides, and the peer stands after it has heard the owner for a moment.

**Cause.** The first process never stops hearing a peer, so [its proof does not lapse](../lapses.md). Those who refused it forget that when they restart.

**Tried.** A candidate no longer counts the proof of a member that restarted since it last heard an owner, or the reverse. That closed the tester's first way, and not the one with a third candidate. To log each meeting as an entry should close the case of five.
The case of four looks to all three like two crashes and a restart.

**Test.** `a_process_that_has_run_on_beyond_a_cut_from_its_twin_elects_no_one` in `crates/log/tests/log/twins.rs` is marked as expected to fail, for four.
