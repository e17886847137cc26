# Bug 2413: paid handlers' calls still time out in a lock's line, or in a slow one

**Open.** Found by a tester of the fix of [bug 2406](2406-calls-time-out-in-a-surge.md).

**How it shows.** Ten paid shops call a bank that takes a lock and sleeps for 400 ms. Six end half-way with `timeout`, and are listed.
So do most if the bank holds its object for 1,400 ms a call, and in some runs at 800 ms. At 400 and 600 ms, none did.

**Cause.** A shard sends no word of a lock's line. A gate's line counts as moving only just after it has served someone, so a call's time covers the turn before its own too. That does not explain the runs at 800 ms, which were not traced.

**Why it is open.** It was found too late to try a fix.

**Tests.** `paid_handlers_calls_do_not_time_out_in_the_line_of_a_lock` in `stories/paid.rs`, which is marked.
