# Bug 557: a new HTTP watch stood still behind an undecided trade, and did not say so

Found by an independent tester. The silence is fixed, and the wait is part of [bug 94](94-waits-forced-by-order.md).

**How it showed.** An avatar was buying when two of the stall's members were killed. A stream that then moved to another node showed none of the avatar's next 158 writes, and no `missed`, while its comments kept it open.

**Cause.** A stream shows an object only once a fresh read has set its floor. That read includes items, so it waits for the verdict of every undecided trade. The node's follow was healthy, and had nothing to report.

**Fix.** A stream says `missed` every 3 s for each object that it is still reading (`gateway`'s `views.rs`). A watch of one object reads before it answers, and already ended in `timeout`.

Reading without items would end the wait. But the stall may have told the buyer of its purchase before the avatar has the verdict, and the first view would then lack it. That trades a delay for a wrong answer, so no fix is left to try.

**Test.** `a_stream_keeps_saying_that_its_first_view_waits_for_a_trade` in `crates/cli/tests/http/watching.rs`. Before the fix, it heard nothing for a minute.

**Cost.** A stream whose first reads take over 3 s gets `missed` though it has lost no emit.

**Independent review.** On real processes, the stream that moved said `missed` 6 times in 20 s, and the control only once, for its move. Another 837 Python streams under faults had no unmarked gap. Streams of 1,000 ids were not tried.
