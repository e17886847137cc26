# Bug 11300: a limit that handlers share in the engine ended paid ones

**Fixed.** A tester of limits found it on real processes. 0.3.0 has it too.

**How it showed.** 300 looms each took a coin, slept, made 1,000 short strings and slept again. 201 ended with `limit`, for a bound on the strings of a VM that no page named.
After a failover, the heirs had more than a creator's 128 MiB of sleepers, and ended up to 286 of 2,200. Twelve other creators' sleepers did the same through the node's 512 MiB.

**Cause.** The engine failed whichever handler waited while a sum was too high. It does not know whether a handler has had an effect.

**Fix.** The engine only reports a `Shortage`, and `running/frames.rs` decides. See [the design](../shortages-and-clocks.md).

**Tests.** `neighbours_strings_end_no_handler` and `handlers_that_outgrow_their_creators_memory…`, in `stories/paid_crowds.rs`.

**Cost.** A handler past the bound is replayed after each of its waits, in its creator's own queue. Turns that have not ended may hold as much again as the bound.
