# Bug 393: a caller lets rivals in for a circle that is not there

Found by a sweep of seeds. It gave a wrong answer, though no item was made or lost.

**How it showed.** In seed 11512390 a handler read `stock` and ordered a sword from its book. A call by way of that book changed `stock`, and counted the swords before this one came.
In seed 11520619 a call back by way of the book raised `conflict` after its effect. In neither was the holder's call waiting for the rival.

**Cause.** A call that runs out of patience makes the holder in its way let go, if that holder is calling the call's sender (`break_mutual_wait`, in `owner/claims/circles.rs`).
The rule is for circles that no tracer finds, through a start or a lock. But it does not check that the holder's call waits for anything, so a callee that is only slow passes too.
What follows is as in [bug 140](bug-140-callees-gift-escapes-its-caller.md) and [bug 173](bug-173-conflict-after-letting-go.md). [Bug 392](bug-392-calls-to-oneself-taken-for-a-circle.md) was the case of a holder that calls its own object.

**What was tried.** Without the rule, the rival's call gives up with no effect and these seeds pass. But a child's `_init` can then no longer call the parent that is calling it, which `19-styles.test.luau` requires.

**Fix.** The rule is kept only for a call that a start waits for. Any other call gives up with no effect.

**Test.** `crates/cli/tests/bugs/393-no-circle.test.luau`, whose last two cases failed before the fix. On 62b93f0 the audit sees the order without its sword too, and the call back is not refused.

**Cost.** A circle through a lock costs one call a `conflict`.
