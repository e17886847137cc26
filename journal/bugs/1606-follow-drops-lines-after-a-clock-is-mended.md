# Bug 1606: `logs --follow` dropped lines after a clock was put back

**Found by** a tester of disks and clocks.

**How it showed.** A node that had been an hour fast restarted, and none of its later lines showed.

**Cause.** Lines are numbered by the wall clock. The node and the command both skipped all up to the highest number seen, and the command reconnected from the newest time.

**The fix.** A node takes a cursor beyond its last line for an earlier process's: it starts afresh and reports a gap. The command follows by that cursor, and compares no numbers or times. A reader that stays away until the new clock has passed its cursor can still miss lines unwarned.

**Tests.** `a_cursor_from_a_process_with_a_fast_clock_hides_no_line` in `crates/gateway/src/log_ring.rs`.

**Cost.** The command makes four requests a second in place of one stream.
