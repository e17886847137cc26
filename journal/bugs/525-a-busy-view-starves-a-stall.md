# Bug 525: a stall that read a busy object refused most buyers

**A rule.** Such buyers are all served, one at a time. Fresh reads should come first. See [drafts](../drafts.md). The rest of this page is from before that. Found by an independent tester. It came with the fixes of [bugs 501](501-older-view-overwrites-newer.md) and [516](516-a-second-run-sees-half-a-transfer.md), and no release has it.

**How it showed.** A stall read a board that changed every 20 ms, counted its buyer's coins, fresh, and traded. At 100 buyers a second and 40 ms, it served 64 of 600.

**Cause.** A paused turn was outdated once any rival had acted and the board had any newer version. Each new run saw a newer board, asked its count anew and paused again. After three setbacks it claimed the whole stall.

**Fix** (`Viewers`, in `owner/sightings.rs`). Only a rival that has itself seen a newer version counts, and not if it only trades and returns. Turns that end in the order in which they began no longer outdate each other.
The tester's three handlers now serve 600 of 600 on five real nodes, as fast as with a still board.

Two shapes were still starved, though the price never changed. A stall that checks a stock runs again after every sale, and asked its fresh count anew after each newer board. And a near buyer, which ends at once on a newer view, outdated every far one.

**Second fix** (`Excerpt`, in `owner/sightings.rs`; `bytecode/viewed.rs` in `script`). The engine follows each `world.read`'s result through its function, and tells the host which fields the code can see. A version that agrees in those counts as the same one,
since the turn would do the same on it. In doubt the read sees the whole view, and nothing changes for it.

**What is open.** Both shapes still starve if the field that they read keeps changing, or if they see the whole view. The second run then sees a newer price, and its old count can be a wrong answer, which is bug 516. With the fresh read first a stock goes side by side.
To give the second run the first one's views would mend the stock. That needs each draft to keep those views, within their bounds, and was not tried.
To spare far buyers needs proof that the price reaches no record, but it decides whether the trade succeeds, and so whether the record is made. To stop outdating them after a few runs brings back bug 501's wrong answer.

**Test.** `crates/cli/tests/bugs/crowds-at-a-busy-board.test.luau`. Three cases failed without the first fix and two without the second, and the two open ones are marked. `views-of-paused-turns.test.luau` takes the price in 16 ways that the search must not miss.

**Cost.** Each `world.read` looks up its place in the code, and hashes the fields that it names. That was not measured.

**Independent review.** On dbfd1579, with five nodes 40 ms apart, the first three handlers served 600 of 600. With one avatar in four on the node of the stall, near buyers keep passing far ones: a fresh count, a trade and `sold += 1` served 188 and 68 of 300, where dbaeb58 and 62b93f0 served all. Three other handlers that check no field served 184 to 262. At 0 ms all were served.
A handler past its first effect also ran again without end, in 6 of 6 runs, if an object that it had found missing was made, seen by a rival and deleted during its trade. Its sighting of the missing object keeps the date of the first run. It ended once a rival had found the object missing too.

**Independent review.** On 3f9489f9, at 40 ms, the first three handlers served 600 of 600 beside a busy board. Of six handlers with near and far buyers, five served 300 of 300 and one 296.
A stall that reads an unchanged price from a ticking board, reads fresh and checks a stock served 200 of 200, against 17 on 84252f0a.
