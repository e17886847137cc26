# Bug 11753: a thing paid, and could not take delivery

**Fixed.** A tester saw it on real processes. A shop took a pet's coins, and its second trade got `limit`.

**Cause.** The first fix of bug 11703 refused every gift of a stranger's goods.

**Fix.** Such gifts stop only at 50 kinds.

**Test.** `a_thing_takes_a_strangers_gifts_and_keeps_room_for_others`, in `stories/packings.rs`.

**Cost.** Strangers can bring about bug 11755 too.
