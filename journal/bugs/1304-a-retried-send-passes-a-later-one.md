# Bug 1304: a send that failed after a lock was tried again after the next one

**Fixed.** A tester of presence found it.

**How it showed.** A sensor's reports `entered` and `left` both waited for a lock. `entered` then raised `stale`, `left` ran, and `entered` came last.

**Cause.** A send leaves its lane with its first turn. A retry held back only the sends that had not begun.

**Fix.** A later send or timer that has only waited, at a lock or at the gate, gives way: it ends, and is tried again behind the failed one (`running/retries.rs`). A retry also keeps its row through a holding sleep. Without that, a crash gave it a new place.
Keeping the lane through a first try's lock is simpler. But a second `start` would then keep back the `stop` for which the lock's holder waits.

A sleep that does not hold still lets later sends pass, with or without a failure.

The first fix marked the waiters at the failure. A retest found that a later one which failed first still landed first, and that a timer which gave way was dropped if it had been set again.
A handler now takes its number when it begins to wait, and giving way counts as no try.

**Tests.** `retries-keep-their-place.test.luau`.

**Cost.** Those that have given way run one at a time.
