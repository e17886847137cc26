# Bug 11750: a stranger could make a packing burn a player's goods

**Fixed.** A tester saw it on real processes. One gift of 2^53 - 1 potions burned a sword in another maker's chest, and the packing answered with success.

**Cause.** The first fix of bug 11703 burned all of a creator's goods that the receiver had no room for. Others control that room.

**Fix.** The burn is gone. A packing hands over everything, or fails with `limit`.

**Test.** `a_packing_that_would_overflow_a_count_burns_nothing`, in `stories/packings.rs`.

**Cost.** Bugs 11755 and 11759 are open again.
