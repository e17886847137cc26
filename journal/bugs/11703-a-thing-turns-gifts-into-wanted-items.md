# Bug 11703: any creator could fill a thing, and through it its owner

**Fixed for the thing.** For its owner it is open, as bug 11755. A tester saw it on real processes. Purchases, tips and packings got `limit`.

**Cause.** A thing took gifts up to its whole limit, and its packing handed all of them over as wanted.

**Fix.** Strangers' gifts stop at 50 of a thing's 100 kinds. The first fix refused them all and burned goods at a packing, which caused bugs 11750 and 11753. [The design](../removals.md) has the other options.

**Test.** `a_thing_takes_a_strangers_gifts_and_keeps_room_for_others`, in `stories/packings.rs`.

**Cost.** A thing with 50 kinds takes further kinds of strangers' goods only under an offer.
