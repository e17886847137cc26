# Bug 525: a stall that read a busy object refused most buyers

**Partly fixed.** Found by an independent tester. It came with the fixes of [bugs 501](bug-501-older-view-overwrites-newer.md) and [516](bug-516-a-second-run-sees-half-a-transfer.md), and no release has it.

**How it showed.** A stall read a board that changed every 20 ms, counted its buyer's coins, fresh, and traded. At 100 buyers a second and 40 ms, it served 64 of 600.

**Cause.** A paused turn was outdated once any rival had acted and the board had any newer version. Each new run saw a newer board, asked its count anew and paused again. After three setbacks it claimed the whole stall.

**Fix** (`Viewers`, in `owner/sightings.rs`). Only a rival that has itself seen a newer version counts, and not if it only trades and returns. Turns that end in the order in which they began no longer outdate each other.
The tester's three handlers now serve 600 of 600 on five real nodes, as fast as with a still board.

**What is open.** A stall that also checks and records a stock is outdated by every sale, as it always was. Its second run used to need no round trip. After a newer board it now asks its fresh count anew, and so its vote too, and buyers go one at a time.
That is the cost of bug 516's fix, which stays, since the old count can be a wrong answer. With the fresh read first they go side by side.
To give the second run the first one's views, time included, would mend this and [bug 528](bug-528-a-second-run-keeps-old-answers.md). It was not tried: those views must still be within their bounds and hold the object's own writes.

A tester also showed that a near buyer, which ends at once on a newer view, outdates every far one. The review below has the figures.
No small sound change was found. To spare the far ones needs proof that their views reach no record, and to stop outdating them after a few runs brings back bug 501's wrong answer.

**Test.** `crates/cli/tests/bugs/525-busy-board.test.luau`. Three cases failed without the fix, and the two open ones are marked.

**Independent review.** On dbfd1579, with five nodes 40 ms apart, the first three handlers served 600 of 600. With one avatar in four on the node of the stall, near buyers keep passing far ones: a fresh count, a trade and `sold += 1` served 188 and 68 of 300, where dbaeb58 and 62b93f0 served all. Three other handlers that check no field served 184 to 262. At 0 ms all were served.
A handler past its first effect also ran again without end, in 6 of 6 runs, if an object that it had found missing was made, seen by a rival and deleted during its trade. Its sighting of the missing object keeps the date of the first run. It ended once a rival had found the object missing too.
