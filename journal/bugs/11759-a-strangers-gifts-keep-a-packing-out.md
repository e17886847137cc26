# Bug 11759: two gifts from a stranger keep a thing from being packed

**Open.** A tester saw it on real processes. A creator gives 2^53 - 1 of her goods to the owner, and one to the thing. The packing gets `limit`, as in 0.4.0.

**Cause.** Gifts may take a count to its very end, and a packing hands over everything or nothing.

**What a fix needs.** Gifts could stop well below 2^53, at avatars and things alike. Burning that creator's goods lost a player's own (bug 11750). Until then, have the game server burn those goods in the avatar.

**Test.** `a_strangers_gifts_keep_no_thing_from_being_packed`, in `stories/packings.rs`, has the mark.
