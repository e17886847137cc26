# Bug 2306: a send with a reply passed one that was tried again

**Fixed.** A tester of the core found it, and a milder one beside it.

**How it showed.** `open` was refused once, and `close`, which asked for a reply and already waited at the gate, landed first.

**Cause.** Only handlers that can be retried themselves [gave way](1304-a-retried-send-passes-a-later-one.md).

**Fix.** One with a reply gives way too, and its reply gets `overloaded`, as the manual says.

**After a failover,** a send whose call was then refused was listed, since later ones might have passed it. One that holds its object is now tried again. One that had let go is still listed: logging each passing would cost a record for most sends of a busy pair.

**Tests.** `retries-come-to-an-end.test.luau`. The fix costs nothing.
