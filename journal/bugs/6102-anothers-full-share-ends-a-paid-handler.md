# Bug 6102: another creator's full share ended a paid handler

**Fixed,** at the cost of a wait that stays open. Found on real processes, by a shop that filed each buyer's picture in another creator's archive.

**How it showed.** The archive's share was full for a few seconds, and 203 coins of 500 bought nothing.

**Cause.** A handler waited only for its own creator's share. That was meant to keep a stranger from holding a shop, as in [bug 332](332-strangers-start-holds-a-shop.md).

**The fix.** It no longer matters whose share is full. That holds for calls and trades, through other creators' callees, and for gifts that a share has no room for. Five checks of the creator are gone.
A stranger's error names only its own creator, and a script still cannot feign one.

| Other ways | Why not |
|---|---|
| Wait for a stranger's share for only some seconds | No operator makes room that fast, and a stranger could start the wait anew |
| Do not wait for the creator who has called | A stranger can as well name its object in an event's arguments |

**Tests.** The three from `a_paid_handler_waits_for_room_in_another_creators_share` on, in `stories/room.rs`. The wait has a marked test there, `a_strangers_full_share_does_not_keep_a_shop_from_its_customers`.

**Cost.** A creator whose object a paid handler calls, or gives items to, can now keep that handler's object from others for ten minutes, where it could for a timeout. A handler that calls an object of its customer's choice should use `pcall` or `hold = false`.
After those ten minutes the handler still [ends half-way](../giving-up-for-room.md).
