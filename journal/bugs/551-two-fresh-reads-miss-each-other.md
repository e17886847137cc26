# Bug 551: two objects each set a flag, and their fresh reads both missed the other's

**Fixed.** A fresh fetch now waits at its owner until the changes there are saved. See [drafts](../drafts.md). The rest of this page is from before that. Found by an independent tester. 62b93f0 has it.

**How it showed.** Two objects each set a flag and ended that turn, by a lock, a sleep, a trade or a timer. Each then read the other, fresh, and entered if it had no flag. Both entered in up to 20 of 20 rounds, with no fault.

**Cause.** An object's next turn runs ahead of the log, but others see only what is saved. Each read was answered while both flags were unsaved.

**Fix** (`awaits_save`, in `owner/reads.rs`). A fresh read waits until its handler's own changes to the state and stores are saved, and counts as asked then. A single timer's handler also waits for its object's changes from before it fired.

**What is open.** A handler can see an unsaved flag that a rival has set. To wait for rivals' changes too was tried, and fixed that. But a crowd then takes a commit for each handler, which was [bug 572](572-fresh-reads-take-a-commit-each.md).
Left to try: have the other object's owner hold the answer until its own changes are saved. That needs a new kind of fetch, for which no watermark may vouch.

**Test.** `crates/cli/tests/bugs/views-of-two-flags.test.luau`. Eight cases failed without the fix, and three of a rival's flag are marked.

**Cost.** Such a read takes one commit of the log longer, within its own timeout. A handler that holds a lock, a claim or the gate across it keeps its rivals waiting for that long, even if it reads a neighbour.

**Independent review.** On 3f9489f9 both entered in 0 of 280 rounds, and on 4e8a73c1 in 0 of 160 through watches, children, sends, calls, `read_all` and branches. A flag that is set in the read's own turn is still missed, as before.
But that fix let one handler end in each commit of the log. At 40 ms, "lock, read a neighbour fresh, count" served 32 of 200, and "sleep, check, read, count" 26. Timers and sends that check, read and count fell as far behind. 84252f0a and 62b93f0 served all.

**Independent review.** With the fix of bug 572, on 5595b83c, both entered in 0 of 128 rounds through sends, calls, writes, children, `read_all` and branches. With the read in a watch's handler they did in 30 of 32, and on 84252f0a in 31.
