# Bug 330: a start heard of changes that its callee never made

It came with the fix of [bug 60](60-start-never-succeeds.md), and no release has it.

**How it showed.** A shop caught a read's timeout, counted an order, sent itself a reminder, slept, and raised `denied` with the words "queued".
The `_init` that had called it heard "queued", but the count and the send were dropped. An `_init` that fell back on its own store did not start until the outage had healed.

**Cause.** A forecast drops a turn that would only fail later, so that it can be tried again. A callee with no earlier effect is not tried again, so the forecast's
error became its answer. And the forecast saw every store as empty.

**Fix** (`owner/forecast.rs`). Only a start, or a callee that will stall, has a forecast. It reads the stores as they were before the turn.

**Tests.** The two of this number in `crates/cli/tests/bugs/starts-recover.test.luau`.

**Cost.** A callee whose first effect comes after it has caught an outage's error, and which then sleeps and fails, closes the start's object. That is part of what is left of bug 60.

**Independent review.** Starts that set a store's key in the turn that is forecast, and then use `get`, `top` or `page`, started in the outage, also after a crash.
