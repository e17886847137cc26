# Bug 1323: a call joined the handler that had caused it, and an `_init` never ended

**Fixed.** Seed 5 of the random scripts in `stories/fuzz.rs` found it, once other fixes had changed its timing.

**How it showed.** A callee of an `_init` waited for a call to its own object for over ten minutes.

**Cause.** A call under a running key joins the first try. If that try has caused it, it waits for itself, and no tracer sees that wait. A start's callee takes the timeout for an outage.

**Fix.** Such a call gets `conflict`, as in any other circle.

**Test.** The last of `starts-come-to-an-end.test.luau`. The fix costs one more hash for each keyed call of a holder.
