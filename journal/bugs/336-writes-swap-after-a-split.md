# Bug 336: after a split, two handlers' writes to one object applied in reverse

It came with the fix of [bug 64](64-split-stops-letters.md), and no release has it.

**How it showed.** A seeded story of lost batches and splits got twenty calls out of order. Then a handler that counts and writes its count to a mirror was run twice,
across a split, and one frame was lost. The count was 2 and the mirror 1, which no serial order gives.

**Cause.** A letter from before a split keeps its old session, so each went in a batch of its own, and nothing showed the receiver that an earlier one was missing.
That was thought harmless for writes and calls. But handlers that "count, write and return" run side by side only because their letters keep their order.

**Fix** (`admit_old`, in `owner/admission.rs`). Old letters go in their channel's ordinary batches, each of which must follow on from the last. Only their outcomes stay in the old session.
So nothing waits for an old letter's receipt any more, and the sender has no special case for them.

Waiting for the receipt of each old letter to the same object would have brought bug 64 back for that object.

**Tests.** `writes_from_before_a_split_keep_their_order_though_the_first_is_lost`, and seed 5 of the last story, in `stories/channels.rs`. The story after the first has both halves share the old session.

**Cost.** None. Old sends no longer go one to a round trip.

**Independent review.** It found [bug 337](337-sends-swap-after-a-split.md). With that mended, sends and writes from before two splits applied once and in order through lost batches and receipts,
failovers at both ends and a restore (`stories/old_letters.rs`). The halves share one return address, so a receipt can go to the wrong one. A resend mends that, also beside a slow call of the other half.

The simulator's `order` check now compares one object's writes to another, in about one seed of eight. That does not guard against this bug: with a planted receiver that takes writes
across a gap, 300 seeds passed, and so did 150 with 40 more such writes in some of them. The stories are its only tests.
