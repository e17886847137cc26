# Bug 302: a new owner could not part a circle

Two objects called each other, and one's server crashed. One call then gave up with `conflict` or timed out, after its caller's effect, though a holder had nothing left to do. New scripts that were judged against every serial order showed it.

**Cause.** Whether a holder has work left was asked of its frame. A new owner rebuilds a frame only when its answer comes, and the circle held that answer up. A split and a restore did the same.

**Fix.** With no frame, the owner goes by the claim, which has logged whether work is left since [bug 120](120-a-callers-place-is-lost.md).

**Tests.** Twelve scripts of `crates/cli/tests/bugs/serial-circles.test.luau` failed after a crash without it, and so did the split and the restore in `stories/circles.rs`.

**Cost.** None.

**Independent review.** The 18 new scripts with circles in `serial-styles.test.luau` and `circles-with-a-waiting-call-back.test.luau` each met four crashes and two cuts, and this rule failed none. No claim that an earlier build had logged was tried.
