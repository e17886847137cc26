# Bug 11609: a start kept out the write that it was waiting for

**Fixed.** A tester showed it on real processes of 0.4.0 and 0.3.0, and the harness's `--extras starts` failed on it. An `_init` called a market, which read its caller and raised `overloaded` until a field was set. Every write to the caller timed out.

**Cause.** A callee's view of its caller joins the caller's footprint, as a read of the whole object. That stayed after the call had failed. An outage does not let writes pass a start.

**Fix.** A start that stalls with no call under way gives up that read. The fields that its saved turns have used stay closed.

**A wrong guess.** A first draft also took back what a call back had read. But a callee that calls has had an effect, so its failure is no outage, and writes pass already.

**Cost.** A write can land between an earlier callee's view and the end of a start that has stalled.

**Tests.** The last two in `starts-and-plain-writes.test.luau`. `crates/cli/tests/faults.rs` now runs the harness's starts.
