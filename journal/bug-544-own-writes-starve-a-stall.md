# Bug 544: an object's own writes to a board starve its stall

**Open.** It comes from the fix of [bug 501](bug-501-older-view-overwrites-newer.md), and 62b93f0 does not have it.

**How it showed.** Found by an independent tester, on real processes 40 ms apart with no fault. A stall read an unchanged price from a board, read its buyer fresh, traded and set a field.
While its own timer added to another field of the board, it served 33 of 400 buyers. Beside handlers that called the board and recorded its answer, 196 of 607 were served.
Some of those callers then recorded their answers out of order. Nothing promises that order, but 62b93f0 kept it in every run. Why they resume out of order was not traced.

**Cause.** Any receipt from the board outdates a paused turn that may overwrite a field. The next run asks its fresh read anew, and the next receipt comes meanwhile. After three setbacks the turns go one at a time.

**Why the fix of 501 stays.** Without it, 432 of 1,800 events stored an older view over a newer one, in silence. This bug gives errors.

**Left to try.** Count a receipt only once its handler changes the object's state. That would mend the timer's case, and not the callers'.

**Test.** "and while the stall's own timer writes to the board" in `crates/cli/tests/bugs/525-busy-board.test.luau`, marked, with a control.
