# Bug 305: a call back that had to wait was refused, though an order fitted

A handler paid, let go to part a circle, and was then called back by a handler that wrote to another object or made a call. With no fault, that call back got `conflict`, so the payment bought nothing.
No rival had touched anything that either of them used. An independent try at the fix of [bug 300](300-letting-go-lets-everyone-in.md) found it.

**Cause.** A call back to a holder that had let go had to end in one turn, lest a later turn be refused after its effects. But that refusal came after its caller's effect anyway, and also when nothing clashed.

**Fix.** If the caller keeps a record of who has passed it, the call back may wait. It takes a claim of its own, and each of its turns is judged against that record.

**Test.** `crates/cli/tests/bugs/circles-with-a-waiting-call-back.test.luau`, of which eight cases failed before the fix.

**Cost.** Where no order fits ([bug 173](173-conflict-after-letting-go.md)), the `conflict` can now come in a later turn of the call back, after that one's own effects.

**Independent review.** By reading, the refusal stays wherever a caller has let go without a record. No fault was found, and no new case was run.
A second review ran 12 new races, each through 11 kinds of trouble. Their calls back wrote twice, read late, forked, took a lock or called into a second circle. Each outcome was that of some order.
