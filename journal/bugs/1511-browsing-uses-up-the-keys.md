# Bug 1511: events that change nothing use up a token's room for results

**Open.** Found by a tester of the clients.

On nodes of 1 GiB, a game server sent about 2,500 events that only return a menu of 8 KB. Further menus, and purchases with a result over 1 KiB, then got `overloaded`. Over a brief key's two minutes, that is some 20 events a second. By [the limits](../../docs/limits.md), large nodes take about 140.

**Cause.** The clients give every event a key. Since [bug 1501](1501-repeated-first-try-applies.md), the owner keeps that key with its whole result even if nothing changed, so that a late copy cannot apply.

**Way round.** Send such events over HTTP with no key, or read the menu from the object's state.

**Test.** None yet. The room depends on a node's memory, and the tester's input takes 9 s on real nodes to fill it.
