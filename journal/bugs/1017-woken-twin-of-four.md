# Bug 1017: among four voters, a woken process and one old disk lose writes

**Open.** A tester of the fix of [bug 1002](1002-woken-twin-votes.md) showed it on real processes. 0.2.0 has it too.

One voter is away while a stalled node's twin starts and saves writes. The twin and the owner stop, the first process wakes, and the fourth member starts on an old disk. The three elect an owner that lacks the writes.

**Cause.** The voter that was away never met the twin, so it and the woken process pass for two witnesses. Only among five must a twin be met by others before it saves anything.

The same rule would not help here: it allows one voter to be unaware, as it must, or a restarted member could not serve while another is absent. No other fix has been tried.

**Test.** `among_four_a_process_that_wakes_after_its_twin_is_no_witness` in `crates/log/tests/log/outdated.rs` is marked as expected to fail.
