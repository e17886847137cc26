# Bug 11703: any creator could fill a thing, and through it its owner

**Fixed.** A tester saw it on real processes. Purchases, tips and packings got `limit`.

**Cause.** A thing took gifts up to its whole limit, and its packing handed all of them over as wanted.

**Fix.** A thing takes no gift of goods but its maker's. A packing burns a creator's goods that would take the receiver past both limits on gifts, or overflow a count. [The design](../removals.md) has the other options.

**Test.** `a_thing_takes_no_gift_of_a_strangers_goods`, `a_things_goods_cannot_take_the_room_that_its_owner_keeps_for_purchases` and `a_count_that_would_overflow_keeps_no_thing_from_being_packed`, in `stories/packings.rs`.

**Cost.** Nothing records who put goods into a thing. So a player with over 5,120 kinds or 512 KiB, and over 100 kinds of one creator's, also loses that creator's goods that she has stored in a thing herself.
