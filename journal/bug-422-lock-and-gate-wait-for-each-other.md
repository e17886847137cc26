# Bug 422: a lock's holder and the gate's holder wait for each other

**Open.** It is older than the fix of [bug 392](bug-392-calls-to-oneself-taken-for-a-circle.md), whose review found it. 62b93f0 has no gate, and serves both handlers at once.

**How it shows.** One handler takes a lock, sleeps, and calls a handler that can call back. During the sleep, another calls its own object, directly or through a second one, and that call back takes the same lock.
With no fault, both stand still for 2 s, and the second raises `timeout`. The first then ends, and the call back runs after its caller has failed.

**Cause, by reading.** The first needs the gate for its call. The second holds the gate until its call back ends, and that waits for the lock.
A tracer does not follow a wait for a lock. `break_mutual_wait` (`owner/claims/circles.rs`) acts only for a waiter that an object has sent, and a client sent this one.

**Fix.** None has been tried.

**Test.** `crates/cli/tests/bugs/422-lock-and-gate.test.luau`. Its two marked cases do not show the bug on 62b93f0. Where the lock's holder needs no gate, both handlers end.
