# Bug 25: a rival took a deposit when an outer caller gave up

A handler took coins in a call back and meant to refund them. Gains were credited to the outermost caller, which timed out and ended, and a rival gave the coins away.

Gains are no longer counted. Under [the gate](19-call-back-oversells.md#the-fix) a trade claims its whole item, for its handler and for each caller that it runs inside.
The test is `crates/cli/tests/bugs/calls-back-keep-a-deposit.test.luau`. The cost is that other trades of that item wait for a handler that has traded it and has work left, however many there are.

An independent try at the fix is told under [bug 19](19-call-back-oversells.md).

**Independent review.** That of [the gate](19-call-back-oversells.md) covers it.
