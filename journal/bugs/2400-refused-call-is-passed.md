# Bug 2400: a refused call is given up if a later letter lands first

**Open.** Found by a review of [bug 1416](1416-refused-calls-of-a-crowd.md).

**How it shows.** A paid handler's large write or call is refused for lack of room. A small letter from the same object to the same target is already on its way, and lands. The handler ends half-way, and is listed. Letters that are written once the refusal has come wait behind it.

**Cause.** Making the call again could overwrite the newer data.

**Why it is open.** Three fixes were designed, and none was built.

- The receiver could refuse all that follows a refusal. It cannot tell whether the first will be made again, so a stream of large writes would keep out the small ones that make room. Sends could not be refused without losing their order.
- The sender could keep one letter at a time on each way, which would end plain handlers' calls side by side.
- The receiver could keep the refused letter at the head of its lane until there is room. That looks right, and would replace `letters/refused.rs`. It needs a mark on letters whose error no `pcall` would catch, and a lane for every call.

**Tests.** `a_paid_handler_finishes_though_a_later_write_was_on_its_way_when_its_own_was_refused` in `stories/room.rs`, which is marked.
