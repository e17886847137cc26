# Bug 1018: a woken process is ignored by peers that have restarted since

**Open.** A tester of the fix of [bug 1002](1002-woken-twin-votes.md) showed it on real processes. That fix caused it, and stays because the old bug lost writes.

A node stalls, a twin takes its place, its peers restart, and the twin ends. When the first process wakes, no peer takes it back, and it stays unready until it is restarted.

**Cause.** It and each peer see the same sign that one of the two is an earlier boot, and neither can tell which. So both refuse, and neither gives way.

**Test.** `a_process_that_wakes_is_taken_back_by_peers_that_have_restarted_and_met_its_twin` in `crates/log/tests/log/outdated.rs` is marked as expected to fail.
