# Bug 539: a call to a newly deployed handler got `not_found`

**How it showed.** Found by an independent tester, on real processes. A deploy raised `state_version` and added a handler, while an old handler of the object waited for a call. An unrelated shop recorded a payment, called the new handler, and ended half done, 10 times of 10.

**Cause.** While an upgrade waits, any call may be an old handler's call back, so it gets the old code. That also went for a handler which the old code lacks.

**Fix.** Such a call waits as a client's event does, unless it is known to be a call back.

**Test.** `crates/cli/tests/bugs/starts-hold-events.test.luau`, seen failing first.

**Cost.** A call to a handler that neither code has gets its `not_found` later.

**Independent review.** On real processes the first case held in 10 of 10. In 30 calls back to a handler that the old code lacks, none stood still. If the old handler outlasts the call's timeout, the call gets `timeout` and applies after the upgrade, in 9 of 9 that overlapped it.
