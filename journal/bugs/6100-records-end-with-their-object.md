# Bug 6100: the records of half-done handlers ended with their object

**Fixed.** Found by reading, beside [bug 5402](5402-a-destroyed-objects-last-call.md).

**How it showed.** A purchase at a lot failed after its payment, and was listed. The lot later destroyed itself, and the only record of that debt went with it.
A handler that ended half-way after its object had gone was never listed.

**Cause.** Only refused sends outlived an object.

**The fix.** Such an entry becomes *remains*, which the ledger stores as it does a refused send. A list shows the entry as it was, and it can be cleared but not retried. A client's delete keeps it too.
A long list is turned into remains in the slices that already give sends back.

| Other ways | Why not |
|---|---|
| Show it as a refused send to the object itself | It would lose the avatar and the arguments, which a refund needs |
| A new kind of entry | Every client would have to learn it, also those that outlast an upgrade |

**Tests.** The last two of `stories/half_done.rs`, and `a_handler_that_ends_half_way_is_listed_though_its_object_is_gone` in `stories/room.rs`.

**Cost.** Remains take from their creator's 4 MiB of records until they are cleared. Past that, one entry counts them all and names the last. They begin with `upgrade finish`, since 0.3.0 could send them.
