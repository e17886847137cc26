# Bug 1415: a full queue ended a handler that had been paid

**Found by** a tester of the promises.

**How it showed.** A write got `overloaded` behind 20,000 letters, and a spawn behind 10,000 starts, each after its handler had taken coins.

**Cause.** A turn waited for room only if it would have passed with no budget. Bounds on counts were not lifted for that question.

**The fix.** The bounds on letters, spawns, watches and waiting handlers are lifted for it too (`check_queue`). Their errors name the creator, so a callee's refusal makes its caller wait, as does a crowd of trades. Once a creator's waiting handlers have half of their room, its new ones are refused before their effects.

**Tests.** The two about paid handlers in `stories/neighbours.rs`.

**Cost.** None.
