# Bug 11755: a creator can fill a player's inventory through a thing

**Open.** A tester saw it on real processes. After several packings, the player's purchases and packings get `limit`.

**Cause.** A packing ignores the limits on gifts. Each can bring 99 kinds of the maker's, or 49 of strangers'.

**What a fix needs.** Burning the excess lost players' goods (bug 11750). A fix must record who put each item in, or leave the rest somewhere. Until then, have the game server burn the unwanted goods in the avatar.

**Test.** `a_things_goods_cannot_take_the_room_that_its_owner_keeps_for_purchases`, in `stories/packings.rs`, has the mark.
