# Bug 32: a rival's change made a handler fail with `limit` after its trade

**Partly fixed.** A handler whose trace is given up can still end with `conflict` after an effect. Found by an independent tester.

**How it showed.** Once a rival had changed a table, `table.find` on 19,600 cells never began, and a sum over 7,000 rows ran out
of memory. Both worked alone.

**Cause.** The trace's work for a call spent the slice, so the call gave way, and was shown to the trace again. And the trace's memory and
CPU counted against the handler.

**Fix.** A traced call passes its own safepoint. The trace has its own budgets. A larger budget alone would only move the failure, since a
handler can read millions of absent keys with no memory of its own. So at its budget the trace is *given up*: the handler goes on
untraced, and ends with `conflict` only if it then changes a field or key that a rival has changed. A note marks the place, so a replay refuses
the same writes.

That last case is still an error after an effect. It takes a real rival for the same field, and nothing is lost in silence. Without the trace, nothing tells
a value that was read afresh from a stale one, so allowing the write would lose updates. The marked test is
`a_handler_that_reads_a_rivals_change_afresh_may_write_it_however_much_it_has_read`, and the one after it.

A trace that kept no path for an absent key, once its table had 1,000, was tried. It passed the first marked test. But a `gsub` callback that read one field 160,000 times still ended with `conflict`,
though it ran alone. That try would also have needed a stand-in for the absent keys, or a write from one of them could lose an update, so it was not kept.

**No fix is left to try.** A callback or comparator cannot give way, and may take 6 ms untraced. Following it takes up to 12 times as long, for which the core would stand still. Not following it leaves a write that cannot be judged.
Smaller records would only move the other sizes.

**Tests.** `a_trace_makes_no_handler_meet_a_limit` and `a_handler_whose_trace_was_given_up_loses_no_update_and_replays` in
`crates/script/tests/engine/unseen.rs`.

**Cost.** A new kind of note. A traced handler can hold the core for 12 ms once, and hold 32 MiB more, which counts for its creator.

An independent review ran `table.find` and a sum over 20,000 cells after a rival's change, and then killed the owner. The handler finished rightly.
