# Bug 1300: an acknowledged write during an `_init` or `_upgrade` was lost

**Fixed.** A tester of handlers found it.

**How it showed.** An `_upgrade` banked `self.state.gold` by a call, and then set it to 0. An `add` of 5 landed during the call, and was in neither place.

**Cause.** Every plain write passed a holder that was a start, because a write may be what mends a failed one. The model's spec allowed that too. A start that stalled also gave up its claim if its object had any other handler, even a shelved one.

**Fix.** A clashing write waits for a start as for any holder, in the spec too. It passes only if it adds nothing and the start has stalled on an error that is no outage.
"Stalled" alone is not enough, since a call that times out stalls a start which then goes on. Shelved handlers no longer cost a start its claim.

**Tests.** `starts-and-plain-writes.test.luau`. Two tests of `starts-recover` relied on a write passing a running upgrade. They now write while it has stalled, and expect the same states.

**Cost.** An `add` to a field that a broken start has used times out until that start is mended.

**The retest** found two holes. A start whose trade had timed out counted as broken, because its waits were judged and not its error. And a parent's `add` to its new child timed out while the child's `_init` called the parent.
A start now runs inside a write that waits for it, as it does inside a call.
