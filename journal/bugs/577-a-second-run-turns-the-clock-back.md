# Bug 577: a second run held a time from before its own object's state

Found by an independent tester. It came with a fix of [bug 528](528-a-second-run-keeps-old-answers.md), and no release has it.

**How it showed.** A turn took the time, read fresh, worked out the span since `self.state.last`, set that field and traded. A rival set `last` during the trade. The second run's span was negative, in 10 of 10 runs.

**Cause.** That run was told the time of the first one's fresh read, so that it need not ask again. It then read its object's present state.

**Fix.** That change is undone, and every run gets the present time. A rival that comes during the first run's read can still do this, which is [bug 552](552-a-late-bid-passes-the-close.md).

**Test.** "a second run's time is no older than its object's state" in `crates/cli/tests/bugs/drafts-and-old-answers.test.luau`, which failed without the fix.

**Cost.** The clock's part of bug 528 is open again, as in 62b93f0.

**Independent review.** On 5595b83c no span was negative in 20 runs with a rival during the trade. With a rival during the read all 10 were, much as on 62b93f0. Eight stalls that read the clock each served 200 of 200 at 40 ms.

**Independent review.** On 5595b83c two handlers that take the time before a fresh read gave the same counts as on 84252f0a and 62b93f0, with a rival at each of three moments and ten runs for each. Five controls held in 150 of 150.
