# Bug 540: an event that never ran got `partial`, and its key kept that

**How it showed.** Found by an independent tester, on real processes. A shop's `_init` called a handler that had an effect and then failed. A keyed purchase that waited for the `_init` was told that it was half done, also after the shop had been mended.

**Cause.** Waiting events got the start's own code, though `partial` speaks of the handler that gets it.

**Fix.** They get `refused`, with the start's message, and their keys stay free.

**Test.** `crates/cli/tests/bugs/starts-hold-events.test.luau`, seen failing first.

**Cost.** None.

**Independent review.** On real processes 10 of 10 keyed purchases got `refused`, and their resends were served once the shop was open.
