# Bug 332: a stranger's `_init` kept a shop from its customers

It came with the fix of [bug 60](60-start-never-succeeds.md), and no release has it.

**How it showed.** A shop counted an order and called its customer back. The customer was another creator's `_init`, whose call back raised `timeout` on purpose.
The shop's other events then timed out for ten minutes, and each new object could do it again.

**Cause.** Any start's callee sat out an outage, and kept its claim meanwhile. A script can raise an outage's error when there is none.

**Fix** (`forget_start`, in `owner/claims/callers.rs`). A call from another creator's object no longer says that a start waits for it, nor do the calls below it.

Giving up as soon as a rival waits would not have been enough. A stranger could still have kept a day's worth of waiting handlers on the shop's quota.

**Test.** The one of this number in `crates/cli/tests/bugs/starts-recover.test.luau`.

**Cost.** If another creator's handler meets an outage after an effect, the start that called it stays closed until its creator acts. That is marked as part of bug 60.

**Independent review.** A stranger's start that calls through its own helper did not hold the shop, nor did a stranger between the shop and a start of the shop's creator, also after a crash.
