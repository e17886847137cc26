# Bug 11752: a packing that ended an `_upgrade` made it run twice

**Fixed.** A tester saw it on real processes. 500 cents became 50,000.

**Cause.** The item got the converted `saved` with the old version.

**Fix.** A thing's `_upgrade` has the earlier `saved` in its arguments, and the packing takes that. Without it, the item keeps its own.

**Test.** `a_packing_that_ends_an_upgrade_keeps_what_was_saved_before_it`, in `stories/packings.rs`.

**Cost.** Up to 1 KiB more in the log for each upgrade of a thing. What the `_upgrade` did to other objects is done again.
