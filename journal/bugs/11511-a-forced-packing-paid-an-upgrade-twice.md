# Bug 11511: a packing that ended an `_upgrade` had it pay twice

**Fixed.** A tester of the fixes found it. The fix of [11752](11752-a-forced-packing-upgraded-twice.md) caused it, so no release has it.

**How it showed.** An `_upgrade` minted 500 gold from `saved`, cleared that, and stuck at a call. A packing ended it after a minute. The owner got the gold and the `saved` from before, so the next placing minted 500 more.

**Cause.** The packing undid the change of `saved`, and could not undo the rest of the same turn.

**Fix.** The saved turns stand, as after a delete. If they have changed `saved`, the item gets the new version, and the `_upgrade` never runs on it again. Otherwise it keeps the old version.

**Cost.** An `_upgrade` that converts `saved` over several turns, and is stuck between two for a minute, leaves it half converted, as in 0.4.0. One that pays before it changes `saved`, and sticks in between, still pays again.

**Test.** `an_upgrade_that_a_packing_ends_pays_out_of_saved_once` in `stories/packings.rs`.
