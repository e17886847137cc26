# Bug 572: handlers that read a neighbour fresh took a commit each

**Fixed.** A fresh read no longer waits for its own object's log. See [drafts](../drafts.md). The rest of this page is from before that. Found by an independent tester. It came with the first fix of [bug 551](551-two-fresh-reads-miss-each-other.md), and no release has it.

**How it showed.** A handler took a lock, read a neighbour fresh and counted. At 100 events a second and 40 ms it served 32 of 200. Handlers that came by a sleep, a timer or a send fared the same.

**Cause.** A fresh read waited until all of its object's changes were saved, and each handler's count was such a change for the next.

**Fix** (`last_change`, in `owner/handlers.rs`). It waits only for its own handler's changes, or for those from before its timer fired. That revision is fixed, so a second run does not wait again.
All five of the tester's crowds are served in full on five real nodes, as fast as before bug 551's fix.

**What is open.** A single timer that reads fresh, counts and sets itself again waits for its last tick's count: 48 of 200 ticks ran in 2.5 s at 40 ms. Handlers that count and then read fresh under a lock served 58 of 200.
Both have the shape of bug 551's flag, so they must wait here. The way that is left to try for that bug would mend them too.

**Test.** `crates/sim/tests/stories/fresh_crowds.rs`. The crowds failed without the fix, and the timer's case is marked.

**Cost.** Bug 551 is open again for a flag that a rival has set, as in 62b93f0.

**Independent review.** On 5595b83c the five crowds each served 200 of 200 at 40 ms. Both objects entered in 0 of 128 rounds through children, sends, calls, writes, `read_all` and branches. With the read in a watch's handler they did in 31 of 32, which is the open part of bug 551.

**Independent review.** On 5595b83c ten timers that read fresh went on through two kills and two pauses of their owner. At 40 ms, one that reads a neighbour fresh, counts and sets itself again for 10 ms ran 48 times in 2.5 s. "Lock, count, take a second lock, read fresh" served 58 of 200. 84252f0a and 62b93f0 reached 200 in both. A `world.every` of 20 ms kept its pace.
