# Bug 1511: events that changed nothing used up a token's room for results

**Found by** a tester of the clients.

**How it showed.** On nodes of 1 GiB, a game server sent about 2,500 events that only return a menu of 8 KB. Further menus, and purchases with a result over 1 KiB, then got `overloaded`.

**Cause.** The clients give every event a brief key. Since [bug 1501](1501-repeated-first-try-applies.md), the owner kept that key with its whole result even if nothing changed, so that a late copy could not apply.

**The fix.** The key stays, but a shard keeps only the newest of such results, in an eighth of its budget. Of the rest it keeps a digest (`callers/spares.rs`). A resend that finds a digest runs the handler again with all effects forbidden, and is answered only if the result has that digest. Otherwise it gets `expired`.
Answering `expired` at once would have been simpler, but would fail resends of a menu that has not changed. Sharing equal results would not help a menu that differs for each avatar.

**Tests.** `stories/browsing.rs`.

**Cost.** A resend can get `expired` early, if its result has been pushed out and the handler would now give another. Until an upgrade from 0.2.0 is finished, it gets that whenever its result has been pushed out.
