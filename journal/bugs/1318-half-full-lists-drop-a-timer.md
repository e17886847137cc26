# Bug 1318: a failed timer was not listed once its creator's lists were half full

**Fixed.** A tester of the tools found it.

**How it showed.** Beside 17 MB of failed sends, an auction's `_close` failed and left only a line in the log.

**Cause.** Nothing refuses a watch or a timer with no arguments, so their entries were dropped to bound the lists.

**Fix.** They are counted in one entry for each object and handler, as half-done handlers are. A watch or a repeating timer has its own while it is set. A listener's emits are still left out.

**Test.** The last of `retries-by-hand.test.luau`.

**Cost.** A retry of such an entry runs its handler once, however many timers it counts.

`whole_restores` had relied on the dropping: in its world with no room, a restored watch fails at once. It now passes over that entry.
