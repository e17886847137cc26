# Bug 11304: an `_upgrade` of over 2 s, or any slow handler, timed out the paid callers behind it

**Fixed.** A tester who ran a small studio saw it with an `_upgrade`, on real processes. Stories then showed it behind a holder, and behind a lock whose holder sleeps (a part of K74).

**Cause.** A line counted as moving only if someone had left it, or if its keeper's own call had word.

**Fix.** A line also moves while its keeper runs, sleeps, or waits for a call whose own clock runs. That lasts for ten minutes for each keeper. Once the keeper's own call has had word, it passes only that on. Such word grows older, so no circle can keep itself alive.

**The first fix** covered only starts, and only letters that were parked. It missed writes and knocks at a start that holds its object.

**Tests.** `a_long_upgrade_times_out_no_paid_caller` and `a_slow_handler_at_the_target…`, in `stories/paid_crowds.rs`.

**Cost.** A stranger's slow handler can keep a paid caller's object from others for ten minutes, as its full share can since [bug 6102](6102-anothers-full-share-ends-a-paid-handler.md).
