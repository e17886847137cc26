# Bug 547: two conflicts with no cause that the checkers know

**Open,** and not traced. No fix has been tried.

**How it showed.** Found by a sweep of seeds, on 84252f0a.

- In seed 16025561, handler 516 failed with "two handlers each need what the other has" after a step of it had run, so `handlers` and `errors` fail. The run had a storm of faults.
- In seed 16204716, a call two levels down raised "this handler or its caller had let a rival in", and `serial` found no cause.

Both are errors of the rules for circles, so they may be what is left of [bug 173](bug-173-conflict-after-letting-go.md) or [bug 422](bug-422-lock-and-gate-wait-for-each-other.md). They may also come from the latest changes to those rules.

**Test.** Marked in `crates/cli/tests/sim.rs`. There is no story, so a change of timing can hide it.
