# Bug 2300: removing an object dropped other objects' failed sends

**Fixed.** Testers of the tools and of live changes found it.

**How it showed.** An order failed at a warehouse and was listed there. After the warehouse was deleted, it was on no list.

**Cause.** A removal [gave back](555-waiting-send-vanishes.md) only the sends that were waiting.

**Fix.** It also gives back the listed ones that had no effect, oldest first. One that had an effect has run, and its sender could only repeat that. An object's sends to itself end with it, as its timers do.

Failed sends never drain, so refusing `world.destroy` for many of them would let any stranger keep an object alive. Its turn is undone instead, and runs again after each slice.

**Test.** The last of `stories/returns.rs`.

**Cost.** A send that was turned down on purpose comes to its sender's list when its target goes, with `not_found` in place of its first error.
