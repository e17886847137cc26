# Bug 400: one rival made a fresh read of a healthy owner time out

It came with the fix of [bug 339](339-fresh-read-outlives-its-deadline.md), and no release has it.

**How it showed.** A handler read a field and then made a fresh read, with a timeout of 1 s and a round trip of 600 ms. One write to the field made it raise `timeout`. 62b93f0 finishes it.

**Cause.** A turn is found outdated before it takes the answer that woke it, so that read still counted as waiting. The next run asked anew with only what was left of its time.

**Fix** (`read`, in `owner/turn.rs`). A read that is asked anew has all its time again, as in 62b93f0, unless its turn trades. Votes are what kept waking the turn of bug 339.
Giving new time only to the read that woke the turn would not do, since another branch's answer may still be on its way.

**Test.** `crates/cli/tests/bugs/deadlines-of-a-read-asked-anew.test.luau`. All four cases failed without the fix, and pass on 62b93f0.
Its slower line first took 800 ms, which failed on one seed in eight, also before the fix of 339. That is the edge of the timeout: 700 ms passes on all eight, and 850 ms on none, in 62b93f0 too.
A new question waits for a fetch that has been under way for 100 ms (`replica/fetch.rs`). Asked at 600 ms, it leaves at 800 ms and is answered at 1,600 ms, which is its deadline.

**Cost.** A turn that trades still had the cost of bug 339, until the fix of [bug 423](423-read-beside-a-trade-times-out.md).
A read of a silent owner that follows or runs beside another fresh read again never ends while plain writes outdate its turn. That is [bug 381](381-plain-writes-starve-a-turn.md), and 62b93f0 does the same.

**Independent review.** 56 new cases were run on 62b93f0, and before and after the fix: 14 kinds of turn, beside writes or events, with a slow or a cut-off owner.
Each turn with no trade under way ends as in 62b93f0. The two costs above were all that they found.
