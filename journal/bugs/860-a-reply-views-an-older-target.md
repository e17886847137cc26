# Bug 860: a reply's handler viewed its target from before the send

**Fixed.** Writing replies into [the model](../model-of-the-rule.md) found it. The specification had to say what a reply's view may show, and the code had no line for that.

A desk asked another to add 1, and its reply read that other desk. In five rounds it heard 1 to 5, and saw 0 to 4. The rule says that a view is never older than what its object has seen or done.

**Cause.** A handler that takes a receipt raises the least version that its object may read of the target. No handler waits for a reply's receipt, which only brings a timer forward.

**Fix.** That receipt raises it too. A new owner needs nothing more, since it reads nothing from before its reign.

**Tests.** `crates/cli/tests/bugs/views-after-replies-and-burns.test.luau`, and the mistake `ReplyRaisesNoFloor` in the model.
