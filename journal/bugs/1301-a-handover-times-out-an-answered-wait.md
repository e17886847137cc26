# Bug 1301: a new owner timed out a call or read that had been answered

**Fixed.** A tester of handlers found it.

**How it showed.** After a clean stop, a paid handler got `timeout` from a call that had been answered 3 s before, and another from the first of its 120 reads. A failover also reordered a lock's waiters.

**Cause.** The log has a wait with its first deadline. It has neither an answer that the handler has yet to take, nor turns that only read. `restore_waits` renewed deadlines only for handlers with several waits, and rebuilt locks' lines by the handlers' ages.

**Fix.** Every restored read, trade and receipt has at least 2 s. Waiters for locks are restored in the order of their deadlines, which is the order in which they asked. Sorting each line afterwards would still give a free lock to the oldest handler.

**Tests.** `handovers-keep-waits.test.luau`.

**Cost.** A timeout can come up to 2 s later for each change of owner.
