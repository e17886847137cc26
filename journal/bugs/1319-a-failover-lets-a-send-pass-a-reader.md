# Bug 1319: after a failover, a handler that started again was passed by the next of its lane

**Fixed.** A tester of the core found it.

**How it showed.** One object sent `open` and then `close`. `open` read and called, its owner stopped, and a circle made it start again. It took effect last. An avatar's events did the same.

**Cause.** Such a reader keeps its lane until its next turn, but a new owner put no handler that had a wait in a lane.

**Fix.** A restored reader joins its lane, by the claim that the log already has.

**Tests.** The last two of `handovers-keep-waits.test.luau`. The fix costs nothing.
