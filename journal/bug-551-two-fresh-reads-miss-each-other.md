# Bug 551: two objects each set a flag, and their fresh reads both missed the other's

**Partly fixed.** Found by an independent tester. 62b93f0 has it.

**How it showed.** Two objects each set a flag and ended that turn, by a lock, a sleep, a trade or a timer. Each then read the other, fresh, and entered if it had no flag. Both entered in up to 20 of 20 rounds, with no fault.

**Cause.** An object's next turn runs ahead of the log, but others see only what is saved. Each read was answered while both flags were unsaved.

**Fix** (`awaits_save`, in `owner/reads.rs`). A fresh read waits until its own object's changes so far are saved, and counts as asked then.
One in the first turn of an event, call or send does not wait if it comes before any look at its own object. Its sender can have seen only what is saved.

**What is open.** Nor does a read of such a turn that a second run asks anew. To have it wait too was tried. But each sale of a stall that checks its stock and then reads fresh took a round trip more,
and `rivals_buy_exactly_the_stock_with_one_vote_each` failed. Left to try: have the other object's owner hold the answer until its own changes are saved.

**Test.** `crates/cli/tests/bugs/551-two-flags.test.luau`. Ten cases failed without the fix, and that of second runs is marked.

**Cost.** Any other fresh read by an object with unsaved changes takes one commit of the log longer, within its own timeout.

**Independent review.** On 3f9489f9 both entered in 0 of 280 rounds, and on 4e8a73c1 in 0 of 160 through watches, children, sends, calls, `read_all` and branches. A flag that is set in the read's own turn is still missed, as before.
But that fix let one handler end in each commit of the log. At 40 ms, "lock, read a neighbour fresh, count" served 32 of 200, and "sleep, check, read, count" 26. Timers and sends that check, read and count fell as far behind. 84252f0a and 62b93f0 served all.
