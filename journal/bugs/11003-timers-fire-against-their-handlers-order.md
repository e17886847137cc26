# Bug 11003: timers fired against their handlers' order

**Fixed.** Version 0.4.0 has it, and 0.3.0 has it for a handler that passes. A tester found it on real nodes.

**How it showed.** `open` made two writes and set a timer. A later `close` set another at once, with the same delay. The door ended open, with `wanted = "closed"`.

**Cause.** Timers with different names never clashed. The model in `serial` excused that by name.

**Fix.** Setting any timer changes one common part. A claim need not list that part, so those that 0.4.0 stored still fit. `serial` now requires all of an object's timers to fire in the order of their handlers.

**Tests.** `records-of-uses.test.luau`, the pairs of `two_ways`, and the simulator's shops.

**Cost.** A handler that sets a timer waits for each older one that may yet set any.
