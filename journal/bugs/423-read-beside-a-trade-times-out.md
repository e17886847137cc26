# Bug 423: one rival made a fresh read beside a trade time out

It is what was left of [bug 400](400-one-rival-times-out-a-read.md), and no release has it. Found by an independent review of that fix.

**How it showed.** A handler read a field, and then traded and made a fresh read in two branches of `world.all`. The read had a timeout of 1 s and a round trip of 600 ms.
One write to the field made it raise `timeout`. 62b93f0 finishes it.

**Cause.** In a turn that traded, a read that was asked anew kept its first deadline. That was the fix of [bug 339](339-fresh-read-outlives-its-deadline.md), where the owner is silent.

**Fix** (`extend_read`, in `owner/reads.rs`). Whether the turn trades no longer matters. A read that is asked anew keeps the deadline of the question that was waiting.
If that question has had its answer by then, the read gets a deadline of its own. So a silent owner still ends it on time, and a slow one has the whole timeout for each answer.

**Test.** `crates/cli/tests/bugs/deadlines-of-a-read-beside-a-trade.test.luau`. Four of its five writes made it time out without the fix. The tests of bugs 339 and 400 are unchanged.

**Independent review.** On real processes, a timeout of about two round trips still failed. A second fetch waits for a slow first one, and that wait counted against it. Its time now counts from when the first answer woke it, and the test has three such cases.

**Cost.** Beside plain writes that never stop, a healthy owner's read in a turn that trades no longer ends that turn with `timeout`. That is [bug 381](381-plain-writes-starve-a-turn.md), as in 62b93f0.
The later deadline is not logged until the handler's next turn, so a failover can end such a read at the earlier one.

**Independent review.** On five nodes 40 ms apart, with a timeout of 70 ms, 29 of 30 reads outlasted a write, against none before the fix.
At 200 ms apart and 450 ms, one write still timed out 3 of 10, which 62b93f0 served. By the code, the new question spends part of its time waiting for the first fetch.

**Independent review.** On dbfd1579, at 200 ms apart and 450 ms, 10 of 10 reads outlasted a write. With a paused owner and one write, 8 of 8 reads with a timeout of 150 ms were answered with `timeout` within 200 ms, at 40 ms apart.
