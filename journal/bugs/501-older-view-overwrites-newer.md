# Bug 501: a paused turn wrote an older view over a newer one

**Fixed.** Any ended turn, change or receipt now outdates a draft. See [drafts](../drafts.md). The rest of this page is from before that. Found by an independent tester.

**How it showed.** A shop's handler read a board, traded, and set `self.state.price` from the board. One visit read price 1 and paused. A second read 2 and recorded it. The first then recorded 1, in ten runs of ten.

**Cause.** A paused turn counts as if it ran at its end, but was outdated only by what it had read of its own object. So its object saw a version of the board go back.

**Fix** (`owner/sightings.rs`). A turn keeps the version of each object that it has read or counted, and of a watch's view. It runs again if a rival's turn has seen a newer version of one of those, and has done more than trade and return. The first fix was wider, which was [bug 525](525-a-busy-view-starves-a-stall.md).
The next run usually needs no round trip.

Running again whenever the object has changed was weighed. Plain writes to any field could then starve the turn, which would widen [bug 381](381-plain-writes-starve-a-turn.md). They see no views, so only handlers count.
After three setbacks the turn's claim that lapses keeps back every rival that changes the object, and also any that would act on a newer view (`would_pass_starved_viewer`).
Before that, rivals that only call, write, send or emit were ignored from then on, and the turn could act on its older view after them.

A tester then showed that the narrower rule missed a rival that writes to or calls the board, and never reads it. So receipts count too.
One for a `set` of a field that the turn's read names always does. One for a call, an `add` or a whole view does if the turn's code ahead sets a field without reading it.

**What is open.** Those other receipts do not protect a store's key, an emit or a field that is read again. `call(board, "raise")` and `call(ledger, "add")` look alike, and so do the emits that follow them. To count both makes the buyers of a stall
that reads and adds to a ledger outdate each other, as [bug 544](544-own-writes-starve-a-stall.md) shows for fields. Nor do receipts count after three setbacks, since no claim can keep back one that is on its way.
For keys alone, one way is left and was not tried: to note the keys that such a rival sets, and undo a turn that ends by setting one of them without reading it. For the rest, none is left.

A handler that has had an effect cannot run again, which is [bug 462](462-a-view-is-held-across-an-effect.md).

**Test.** `crates/cli/tests/bugs/views-of-paused-turns.test.luau`: four kinds of read, near and far, into a field, a key and an emit, and a watch's view. All 25 failed without the fix. So did the two of a rival's write and call. So did those of a key and an emit behind a write, and of steady rivals that emit. Three more hold that a busy board starves no turn. A key behind a call is marked.

**Cost.** Every read notes a version, which is one more lookup and one allocation for the turn. That was not measured. A turn runs again when a later one that has seen a newer version ends first.
Rivals that only call, send or emit on a newer view wait while a starved turn has its run.
Buyers that each read a field of a near board, make a fresh count, trade and `set` that field to a new value now go one at a time: 23 of 60 were served in the time that served all before. That joins bug 544.

**Independent review.** On real processes it found bug 525, and that the open part covers calls and writes too.

**Independent review.** On five nodes 40 ms apart, the first case gave no wrong answer in 10 runs, nor did a field in 200 events beside a busy board.
With 50 rivals a second that only call or send, all 20 paused turns still passed on an older view after a newer one, as on 62b93f0.
The fix also starves a busy stall. One that read an unchanged price from a board with a ticking field, counted its buyer fresh and traded, served 64 of 600 buyers in 6 s. The earlier code and 62b93f0 served all, and so does this one with a still board.

**Independent review.** On dbfd1579 the first case held in 10 runs. The narrower rule misses a rival that writes or calls the board and records the new price without reading it. The paused turn overwrote that in 10 of 10 runs, as on 62b93f0, and in none under the first fix.

**Independent review.** On 84252f0a no visit recorded an older view in 1,800 events beside rivals that read or call the board. On a80f60ca, 432 did. But counting receipts starves handlers that 62b93f0 and a80f60ca served in full.
A stall that reads a board, reads its buyer fresh, trades and sets a field served 33 of 400 while its own timer added to another field of the board. Beside rivals that call the board and record its answer, 196 of 607 visits were served, and some of those rivals recorded out of order.

**Independent review.** On 3f9489f9 and 39621966, 17 kinds of handler recorded a rising price in 8,500 events at 40 ms, with 19 kills and pauses. No record went back, where 62b93f0 showed over 40 in 1,000 events.
Buyers that read a field, read fresh, trade and `set` that field served 147 and 173 of 200, and all on 84252f0a. That is the cost given above.
