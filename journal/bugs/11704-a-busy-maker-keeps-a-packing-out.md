# Bug 11704: a busy maker kept a player from taking a thing off

**Fixed.** A tester saw it on real processes. 76 of 76 packings got `overloaded`.

**Cause.** Only an operator's first try passed the maker's full queue.

**Fix.** Every step of every packing goes to the head of the queue. A packing also has room in its thing's line when the maker's writes have filled that. [The design](../removals.md) has the other options.

**Test.** `a_game_server_packs_a_thing_whose_maker_has_flooded_her_queue`, in `stories/packings.rs`.

**Cost.** None.
