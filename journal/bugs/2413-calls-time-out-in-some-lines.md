# Bug 2413: paid handlers' calls still time out in a lock's line, or in a slow one

**Found by** a tester of the fix of [bug 2406](2406-calls-time-out-in-a-surge.md).

**How it shows.** Ten paid shops call a bank that takes a lock and sleeps for 400 ms. Six end half-way with `timeout`, and are listed.
So do most if the bank holds its object for 1,400 ms a call, and in some runs at 800 ms. At 400 and 600 ms, none did.

**Cause.** A shard sends no word of a lock's line. A gate's line counts as moving only just after it has served someone, so a call's time covers the turn before its own too. That does not explain the runs at 800 ms, which were not traced.

**The fix.** One rule for queues, gates, lanes and locks: a call's time starts anew whenever its line moves, which includes its own turn. A shard sees that by comparing who waits with who did at its last report (`front/queued.rs`), so no line needs code of its own.
A line also counts as moving while its holder waits for room, or in another line that moves. A lock's own 30 s start anew in the same way.

**Tests.** `paid_handlers_calls_do_not_time_out_in_the_line_of_a_lock`, `a_call_that_has_reached_the_head_of_its_line_has_its_time_to_run` and the next in `stories/paid.rs`.

**Cost.** A shard lists its waiters four times a second. A line must move a quarter of a second within the call's timeout.
