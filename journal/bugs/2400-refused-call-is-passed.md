# Bug 2400: a refused call is given up if a later letter lands first

**Partly fixed.** Found by a review of [bug 1416](1416-refused-calls-of-a-crowd.md).

**How it shows.** A paid handler's large write or call is refused for lack of room. A small letter from the same object to the same target is already on its way, and lands. The handler ends half-way, and is listed. Letters that are written once the refusal has come wait behind it.

**Cause.** Making the call again could overwrite the newer data.

**The fix.** A write or call is marked *patient* if its handler has had an effect and no `pcall` would catch its error. The receiver does not refuse such a letter for room, but parks it in its sender's lane and tries it again (`callers/patience.rs`). So nothing passes it.
The same holds for a key, a full line, or a start that has no room.

| Other ways | Why not |
|---|---|
| Refuse all that follows a refusal | Sends cannot be refused without losing their order |
| One letter at a time on each way | It would end plain handlers' calls side by side |

The sender still makes a refused call again in an upgrade from 0.2.0, for a `timeout_ms` of 1,000 or less, and after ten minutes in others' way. Only then can a later letter pass.
Keeping those too was weighed, and not built. A kept letter with a short timeout would end its handler with `timeout` and land later, which is worse than a refusal that did nothing. An owner of 0.2.0 cannot keep letters at all.

**Tests.** `a_paid_handler_finishes_though_a_later_write_was_on_its_way_when_its_own_was_refused` and the next three in `stories/room.rs`, of which the first is marked. The story before them expected the half-way end, and now does so of a write with a short timeout.

**Cost.** No bytes in a letter, and two in each logged turn of its callee. A small write that was on its way now waits too. A silence of the target's server for longer than the call's timeout ends the wait with `timeout`.
