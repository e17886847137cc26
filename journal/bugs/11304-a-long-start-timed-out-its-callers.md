# Bug 11304: an `_upgrade` of over 2 s timed out its object's paid callers

**Fixed.** A tester who ran a small studio saw it on real processes.

**Cause.** Letters that were parked behind a start got word only if that start's own call had some.

**Fix.** A start that has not failed counts as a line that moves, for its first ten minutes. Once its own call has had word, it passes only that on. Such word grows older, so no circle can keep itself alive.

**Test.** `a_long_upgrade_times_out_no_paid_caller`, in `stories/paid_crowds.rs`.

**Cost.** A stranger's slow `_init` can keep a paid caller's object from others for ten minutes, as its full share can since [bug 6102](6102-anothers-full-share-ends-a-paid-handler.md).
