# Bug 544: an object's own writes to a board starve its stall

**A rule.** A read now waits for its object's own writes to that target, and such buyers are all served in turn. See [drafts](../drafts.md). The rest of this page is from before that. It comes from the fix of [bug 501](501-older-view-overwrites-newer.md), and 62b93f0 does not have it.

**How it showed.** Found by an independent tester, on real processes 40 ms apart with no fault. A stall read an unchanged price from a board, read its buyer fresh, traded and set a field.
While its own timer added to another field of the board, it served 33 of 400 buyers. Beside handlers that called the board and recorded its answer, 196 of 607 were served.
Some of those callers then recorded their answers out of order. Nothing promises that order, but 62b93f0 kept it in every run. Why they resume out of order was not traced.

**Cause.** Any receipt from the board outdates a paused turn that may overwrite a field. The next run asks its fresh read anew, and the next receipt comes meanwhile. After three setbacks the turns go one at a time.

**Fix** (`note_receipt`, in `owner/sightings.rs`). A write's receipt counts only for the fields that it names, if the turn's read [names its own](525-a-busy-view-starves-a-stall.md). A call's does not if the newest view here agrees in those fields.
The tester's stall now serves 400 of 400 on five real nodes, as fast as with no timer.

To count a receipt only once its handler changes the object's state was weighed. A call back or a send can make the record for that handler, so it would bring back wrong answers.

**What is open.** The stall still starves if those writes change what it reads, if it sees the whole view, or if the rivals call a far board, whose replica lags behind their receipts. The callers in the second case above do record newer prices, so the visits must run again.
Without that, 432 of 1,800 events stored an older view over a newer one, in silence. This bug gives errors. No fix is left to try that keeps those answers right.

**Test.** `crates/cli/tests/bugs/crowds-at-a-busy-board.test.luau`. The timer's two cases failed without the fix, and two in which the price changes are marked.

**Cost.** That of bug 525's second fix.

**Independent review.** On 3f9489f9, at 40 ms, the stall served 400 of 400 beside its own timer's writes, as fast as with no timer.
