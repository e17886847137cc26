# Bug 11751: a packing during a revert ruined its item

**Fixed.** A tester saw it on real processes. The item got a `saved_version` over four billion, and was refused at every later placing.

**Cause.** A revert closes an object with a mark in place of its `state_version`, and the packing saved that.

**Fix.** A packing waits for the revert as it does for a start. If it insists after a minute, the item stays as it was placed.

**Test.** `a_packing_waits_for_a_revert_and_never_keeps_its_mark`, in `stories/packings.rs`.

**Cost.** A packing that insists drops what the thing has saved since its placing.
