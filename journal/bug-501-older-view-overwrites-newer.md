# Bug 501: a paused turn wrote an older view over a newer one

**Partly fixed.** Found by an independent tester.

**How it showed.** A shop's handler read a board, traded, and set `self.state.price` from the board. One visit read price 1 and paused. A second read 2 and recorded it. The first then recorded 1, in ten runs of ten.

**Cause.** A paused turn counts as if it ran at its end, but was outdated only by what it had read of its own object. So its object saw a version of the board go back.

**Fix** (`owner/sightings.rs`). A turn keeps the version of each object that it has read or counted, and of a watch's view. It runs again if a rival's turn has seen a newer version of one of those, and has done more than trade and return. The first fix was wider, which was [bug 525](bug-525-a-busy-view-starves-a-stall.md).
The next run usually needs no round trip.

Running again whenever the object has changed was weighed. Plain writes to any field could then starve the turn, which would widen [bug 381](bug-381-plain-writes-starve-a-turn.md). They see no views, so only handlers count.
After three setbacks the turn's claim that lapses keeps back every rival that changes the object. No claim keeps back one that only calls, writes, sends or emits, so from then on those no longer outdate it, and it can act on its older view after them.
That part is open, and has a marked test. To let them go on outdating it would starve it for as long as they come. A claim that keeps back such rivals was not tried.

A tester then showed that the narrower rule missed a rival that writes to or calls the board, and never reads it. So the version in a receipt now counts too, for a turn whose code ahead sets a field without reading it.
For other records, such as a store's key, that part is open and marked. To count every receipt was weighed and not built: the buyers of a stall that reads and adds to a ledger would outdate each other, as in bug 525.

A handler that has had an effect cannot run again, which is [bug 462](bug-462-a-view-is-held-across-an-effect.md).

**Test.** `crates/cli/tests/bugs/501-older-view.test.luau`: four kinds of read, near and far, into a field, a key and an emit, and a watch's view. All 25 failed without the fix. So did the two of a rival's write and call. Three more hold that a busy board starves no turn.

**Cost.** Every read notes a version, which is one more lookup and one allocation for the turn. That was not measured. A turn runs again when a later one that has seen a newer version ends first.

**Independent review.** On real processes it found bug 525, and that the open part covers calls and writes too.

**Independent review.** On five nodes 40 ms apart, the first case gave no wrong answer in 10 runs, nor did a field in 200 events beside a busy board.
With 50 rivals a second that only call or send, all 20 paused turns still passed on an older view after a newer one, as on 62b93f0.
The fix also starves a busy stall. One that read an unchanged price from a board with a ticking field, counted its buyer fresh and traded, served 64 of 600 buyers in 6 s. The earlier code and 62b93f0 served all, and so does this one with a still board.

**Independent review.** On dbfd1579 the first case held in 10 runs. The narrower rule misses a rival that writes or calls the board and records the new price without reading it. The paused turn overwrote that in 10 of 10 runs, as on 62b93f0, and in none under the first fix.

**Independent review.** On 84252f0a no visit recorded an older view in 1,800 events beside rivals that read or call the board. On a80f60ca, 432 did. But counting receipts starves handlers that 62b93f0 and a80f60ca served in full.
A stall that reads a board, reads its buyer fresh, trades and sets a field served 33 of 400 while its own timer added to another field of the board. Beside rivals that call the board and record its answer, 196 of 607 visits were served, and some of those rivals recorded out of order.
