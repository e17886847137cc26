# Bug 6101: a player could not take back her own goods

**Fixed.** Found by building a guild's bank from the manual.

**How it showed.** A player with 100 kinds of one maker's goods could not withdraw her chair from a guild, though her offer wanted it. It worked if she paid a coin.

**Cause.** Every leg that took nothing was a gift, since an offer covered any number of those, and a creator could have filled an inventory with them.

**The fix.** A leg that brings goods and meets the offer's `want` is a *delivery*. It has a purchase's limits, and uses the offer up. So an offer still brings at most 16 kinds that it has not named.
Of trades that rest on one offer side by side, only the first is a delivery, and the others are gifts. A leg with no goods leaves an event's offer unused, as before, since no player would gain by that change.

**Test.** `one_delivery_of_what_an_offer_wants…` in `stories/goods.rs`.

**Cost.** A delivery looks through its shard's live trades once. A handler that delivered goods first, and took its payment in a second trade, now gets `denied` for that.
