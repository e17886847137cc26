# Bug 501: a paused turn wrote an older view over a newer one

Found by an independent tester.

**How it showed.** A shop's handler read a board, traded, and set `self.state.price` from the board. One visit read price 1 and paused. A second read 2 and recorded it. The first then recorded 1, in ten runs of ten.

**Cause.** A paused turn counts as if it ran at its end, but was outdated only by what it had read of its own object. So its object saw a version of the board go back.

**Fix** (`owner/sightings.rs`). A turn keeps the version of each object that it has read or counted, and of a watch's view. It runs again if a rival's turn has done anything during its pause, and one of those is no longer the node's newest.
The next run usually needs no round trip.

Running again whenever the object has changed was weighed. Plain writes to any field could then starve the turn, which would widen [bug 381](bug-381-plain-writes-starve-a-turn.md). They see no views, so only handlers count.
After three setbacks the turn's claim that lapses keeps back every rival that changes the object. No claim keeps back one that only emits or sends, so from then on those no longer outdate it, and its emit can follow a newer one.

A handler that has had an effect cannot run again, which is [bug 462](bug-462-a-view-is-held-across-an-effect.md).

**Test.** `crates/cli/tests/bugs/501-older-view.test.luau`: four kinds of read, near and far, into a field, a key and an emit, and a watch's view. All 25 failed without the fix. Three more hold that a busy board starves no turn.

**Cost.** Every read notes a version, which is one more lookup and one allocation for the turn. That was not measured. Turns that view a busy object and then pause run twice when they overlap.

**Independent review.** On five nodes 40 ms apart, the first case gave no wrong answer in 10 runs, nor did a field in 200 events beside a busy board.
With 50 rivals a second that only call or send, all 20 paused turns still passed on an older view after a newer one, as on 62b93f0.
The fix also starves a busy stall. One that read an unchanged price from a board with a ticking field, counted its buyer fresh and traded, served 64 of 600 buyers in 6 s. The earlier code and 62b93f0 served all, and so does this one with a still board.
