# Bug 507: a start's keyed call kept its error, and closed the object for a day

Found by an independent tester.

**How it showed.** An `_init` called a desk under a key, and the desk's fresh read timed out in an outage of 4 s. All 5 such objects were still closed 30 s after it had healed. Without the key none was.

**Cause.** The key kept the callee's error, though the callee had done nothing. Each try of the start made the call again under that key, and got the kept error.
It was the same for any error, for keyed writes, and for a handler that a start waits for.

**Fix.** A keyed write or call says whether its handler may stall (`Sender::may_retry`). If it then fails with nothing done, its key is freed, as after `overloaded` (`owner/answers.rs`).
A result, or a failure after an effect, is kept as before.

The other way was to have the retry drop the kept error. That would also free keys that already hold one. But 62b93f0 kept a failure after an effect in the same form, so the effect could be repeated.

**Tests.** Those named `bug 507` in `crates/cli/tests/bugs/starts-recover.test.luau`. Six of the seven fail without the fix, and the last guards the failure after an effect.
The first case, run again on real processes, left none of the 5 closed.

**Cost.** One more flag in a letter's depth. A start that catches such an error, and calls again under the key, has the call run again.
A backup does not hold the flag, so a call that was under way then can still keep its error, as can one that 62b93f0 made. A deploy with another key ends that.

**Independent review.** On real processes, the first case left none of 5 objects closed. Sixteen shapes of callee then failed under a start's key, most of them after an effect: by an error, a limit, a timeout, a delete or their own destroy.
Each object got 20 events over 6 s or more, and no effect was repeated.
