# Bug 393: a caller lets rivals in for a circle that is not there

**Open.** It gives a wrong answer, and a fix is left to try. No item is made or lost.

**How it showed.** In seed 11512390 a handler read `stock` and ordered a sword from its book. A call by way of that book changed `stock`, and counted the swords before this one came.
In seed 11520619 a call back by way of the book raised `conflict` after its effect. In neither was the holder's call waiting for the rival.

**Cause.** A call that runs out of patience makes the holder in its way let go, if that holder is calling the call's sender (`break_mutual_wait`, in `owner/claims/circles.rs`).
The rule is for circles that no tracer finds, through a start or a lock. But it does not check that the holder's call waits for anything, so a callee that is only slow passes too.
What follows is as in [bug 140](bug-140-callees-gift-escapes-its-caller.md) and [bug 173](bug-173-conflict-after-letting-go.md). [Bug 392](bug-392-calls-to-oneself-taken-for-a-circle.md) was the case of a holder that calls its own object.

**What was tried.** Without the rule, the rival's call gives up with no effect and these seeds pass. But a child's `_init` can then no longer call the parent that is calling it, which `19-styles.test.luau` requires.

**What is left to try.** Keep the rule only for a call that a start waits for: in `leave_or_run` (`owner/claims/line.rs`), call `break_mutual_wait` only `if is_out_of_time && handler.is_for_start()`. Then take the two marks off the test, and the lock out of that function's comment. With that, all stories and Luau tests of bugs pass, and so do seeds 11512390, 11519022, 11520619 and 11608724. It came too late for a sweep and a review.
A circle through a lock would then cost one call a `conflict`, and a start's call could still be let in with no circle.
The rule also lets go a holder that has only checked, which a tracer never does. That is how seed 11519022, a real circle, came to show bug 140.

**Test.** `crates/cli/tests/bugs/393-no-circle.test.luau` marks both outcomes as expected to fail. The same call from any other object gives up, as it should.
On 62b93f0 the audit sees the order without its sword too, and the call back is not refused.
