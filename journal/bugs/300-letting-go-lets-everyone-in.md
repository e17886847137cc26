# Bug 300: a holder that parted a circle let in every rival

In seed 11000247, with no fault, a handler counted an order, called the other shop and then ordered a sword. The other shop was calling too, so the handler let go. A client's event then saw
the order without its sword. With a call back in the sword's place, the handler got `conflict` after its effect.

**Cause.** Only the circle's call had to pass, but letting go ended the claim for everyone. A gift to such a holder was not noted at all.

**Fix.** To a *bystander*, which is a turn that has no claim and no caller with one, the holder keeps its gate and all that it has used. Other calls pass the line in which the bystanders wait.
A gift is noted as a call back is. Reading the code showed two more faults in the record of who has passed, which have no tests of their own:

- A holder that moved behind its rivals forgot the earlier turns of one that was still under way. Each turn now passes with its handler's whole claim.
- It also passed others with its gate, which clashed with theirs and could refuse a use that fitted.

A first version let in any handler that held a lock, in case the circle's call needed that lock. With rings forced into every market, such a handler saw an order without its sword.
It now waits for all that the holder has used. Since [bug 422](422-lock-and-gate-wait-for-each-other.md) it passes the gate while such a call needs its lock.

**Checkers.** `claims` lets a call pass the line while a holder has let go. `serial` lets a stretch take effect before its later gifts and looks by an outside id, as it did for calls back, if it has
called the other shop. Seed 11009399 had such an order, and the search had not been allowed to find it.

**Tests.** `circles-keep-rivals-out.test.luau` and `serial-circles.test.luau`, in `crates/cli/tests/bugs`. The latter's 24 scripts all failed before this fix and that of [bug 302](302-new-owner-parts-no-circle.md).

**Cost.** Bystanders wait until the holder ends, as they do with no circle. No format changes. What is left is under [bug 173](173-conflict-after-letting-go.md) and [bug 140](140-callees-gift-escapes-its-caller.md).

**Independent review.** `serial-styles.test.luau` has 20 new scripts, eight of them in circles, with stores, queues, locks, branches and gifts. Each gives what some serial order gives, through slow links, crashes and cuts.
Ten more, whose calls back have to wait, found [bug 305](305-waiting-call-back-is-refused.md).
