# Bug 1303: a timer that was tried again took effect after a later one

**Fixed.** A tester of timers found it.

**How it showed.** A gate's `_open` raised `stale`, its `_close` ran a second later, and then `_open` succeeded. The gate stayed open.

**Cause.** Each timer's retries had a lane of their own, and a retry stood in no lane of its object's timers.

**Fix.** Later timers wait for a retry (`triggers/order.rs`). Those that have not fired stay in the ledger with no alarm, and those that have begun wait as drafts.

| For a timer that keeps failing | Verdict |
|---|---|
| List it as soon as a later one is due | Any brief outage would need a creator's hand |
| Hold the others for its whole day | A timer that was set to cancel it would wait that long |
| **Hold them for ten minutes, and then list it** | Chosen. It outlasts the restart of a node or of a game server. With no one waiting, it keeps its day. |

A timer that repeats at least once a minute holds no other, since its next tick would land after them anyway.

**Tests.** `retries-keep-their-place.test.luau`. The last test of `timer-order` required later timers to pass, and now requires their order.

**Cost.** A timer that needs a failed shard delays its object's later timers, for the outage and up to a minute of backoff.

**The retest** found that a draft behind a retry outlived its object, and held up listens, which shared its lane. It is now woken at a removal, and listens have a lane of their own.
It also found an older bug: an undone turn kept its place in a lock's line, so a later timer got the lock first.
