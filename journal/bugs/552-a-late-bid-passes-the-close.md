# Bug 552: a paused turn kept an old time, so a paid bid landed after the close

**Fixed.** Any ended turn now outdates a draft, whose next run takes the time anew. See [drafts](../drafts.md). The rest of this page is from before that. Found by an independent tester. 62b93f0 has it.

**How it showed.** A bid checked `world.now()` against the auction's end, and paused at its trade. A timer closed the auction with no winner. The bid then took the coins and answered "leading", in 20 of 20 runs with no fault.

**Cause.** A paused turn counts as if it ran at its end, but the clock was not among its reads.

**Fix** (`has_older_time`, in `owner/sightings.rs`). A paused turn that has looked at the clock, with no fresh read after any such look, runs again, if a rival has meanwhile done more than trade. That run gets the present time and keeps its vote, so it usually ends at once.
It happens once after a read and once after the trade, so the clock alone never starves a turn.
The first version also reran a turn that looked at the clock both before and after a fresh read. That run kept the read, which widened bug 528, and a test now holds against it.

**What is open.** Each of these is safe if the closing handler sets a field that the bid checks.

| The bid | Why it does not run again |
|---|---|
| Makes a fresh read after a look at the clock | A newer time needs a newer read, or it is [bug 528](528-a-second-run-keeps-old-answers.md). That run would pause with an old time again. Only a claim ends that, and buyers would then go one at a time, as in [bug 525](525-a-busy-view-starves-a-stall.md). |
| Pauses again in its second run, as for a price that follows the time | The same |
| Waits after an effect | It cannot. A claim on the fields that it may set would serve one handler in a round trip wherever the clock is read. |

A stall that checks a cooldown beside a ticking timer makes the same calls as the auction, and must stay concurrent. No fix is left to try that keeps it so.

**Test.** `crates/cli/tests/bugs/clock-and-late-bids.test.luau`. Four cases failed without the fix, and two are marked. `crowds-at-a-busy-board.test.luau` holds that four stalls which read the clock serve near and far buyers.

**Cost.** On a busy object such a turn runs twice. If its trade depends on the time, or it must ask a fresh read anew, it also makes those round trips twice. A span that it measures across the pause reads as nothing.

**Independent review.** On 3f9489f9 no late bid was paid in 20 runs. Sixteen stalls that read the clock each served 200 of 200 at 40 ms, four of them at about twice the delay.
One that checks a stock, with a price that changes every 10 ms, served 34 of 200, against 103 on 84252f0a and 77 on 62b93f0.

**Independent review.** On bab7c241 a turn that looks at the clock before and after a fresh read missed an earlier change in 0 of 20 runs, against 15 on 5595b83c. With that read in a branch of `world.all` it missed 10 of 10, as on 62b93f0. The first case paid no late bid in 20 runs, nor did eleven more shapes in 110.
The narrowing has its stated cost: a bid that looks at the clock, reads fresh and then checks the clock was paid late in 20 of 20 runs, as on 84252f0a, and in none on 5595b83c.
