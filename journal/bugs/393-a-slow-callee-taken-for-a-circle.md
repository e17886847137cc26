# Bug 393: a caller lets rivals in for a circle that is not there

Found by a sweep of seeds. It gave a wrong answer, though no item was made or lost.

**How it showed.** In seed 11512390 a handler read `stock` and ordered a sword from its book. A call by way of that book changed `stock`, and counted the swords before this one came.
In seed 11520619 a call back by way of the book raised `conflict` after its effect. In neither was the holder's call waiting for the rival.

**Cause.** A call that runs out of patience makes the holder in its way let go, if that holder is calling the call's sender (`break_mutual_wait`, in `owner/claims/circles.rs`).
The rule is for circles that no tracer finds, through a start or a lock. But it does not check that the holder's call waits for anything, so a callee that is only slow passes too.
What follows is as in [bug 140](140-callees-gift-escapes-its-caller.md) and [bug 173](173-conflict-after-letting-go.md). [Bug 392](392-calls-to-oneself-taken-for-a-circle.md) was the case of a holder that calls its own object.

**What was tried.** Without the rule, the rival's call gives up with no effect and these seeds pass. But a child's `_init` can then no longer call the parent that is calling it, which `races-in-many-styles.test.luau` requires.

**Fix.** The rule is gone. A tracer now follows a wait for a start or a lock, so a holder lets go only for a circle that a tracer has gone round. Any other call gives up with no effect.
A call that joins a starting object's queue sends no tracer, so a start's call sends a second one when its patience ends, and waits a quarter of its timeout more.

A first fix kept the rule for calls that a start waits for. That still let in such a call by way of a slow callee, and a circle through a lock cost one call a `conflict`.

**Test.** `crates/cli/tests/bugs/slow-holder-is-no-circle.test.luau`, of which three cases failed before the fix. `locks-in-calls-back.test.luau` has the circles through a lock.

**Cost.** A start's call that gives up does so after up to three quarters of its timeout, and not a half.

**Independent review.** On five nodes 40 ms apart, 30 orders waited for a slow smith while a call by way of that smith audited the shop. Every audit gave up with no effect, and every order ended.
Before the fix all 30 audits saw an order alone, and 15 orders raised `conflict`. Calls that a start waits for were not run on real nodes.
