# Bug 339: a fresh read got a new timeout whenever its turn ran again

No release shows it in this form, which needs the lapsing votes of [bug 56](56-stranger-freezes-an-avatar.md).

**How it showed.** A sent handler read a field, and then traded in one branch and made a fresh read of a silent owner in another, with a timeout of 1 s. Beside events that changed the field
it ended after 2.7 s. Beside plain writes it was still waiting after 7 s.

**Cause.** A fresh read that follows a read of its object is asked anew in the next run, and lost its deadline with its question. Each new vote woke the turn, which was outdated by then.

**Fix** (`read`, in `owner/turn.rs`). In a turn that trades, a read that was still waiting keeps its deadline, though it is asked anew.

A call that has had its answer, or whose arguments differ in the next run, is a new call with all its time. If only plain writes keep that up, it is [bug 381](381-plain-writes-starve-a-turn.md).

**Tests.** `crates/cli/tests/bugs/deadlines-across-reruns.test.luau`. It came from a sweep of 15 kinds of call, after six openings, with three kinds of rival, to a slow or a silent owner.

**Cost.** Such a read raises `timeout` if its runs together outlast its time, though each would have been answered in time.

**Independent review.** By reading, only a read that was waiting when its turn was undone has a deadline to keep, and only for the same timeout. That reading missed bug 400.
A second review ran over 400 cases of fresh reads beside rivals, locks and calls, and found [bug 400](400-one-rival-times-out-a-read.md). The deadline is now kept only in a turn that trades.
By reading, the fix changes nothing in a handler's notes or their replay.
