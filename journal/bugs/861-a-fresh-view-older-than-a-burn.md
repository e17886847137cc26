# Bug 861: a fresh view was older than what a burn had found

**Fixed.** Writing burns into [the model](../model-of-the-rule.md) found it.

A booth tried to burn a ticket, and then read a book fresh. Meanwhile a client stamped the book, and only then had a ticket minted. The booth's turn ran again, burned the ticket, and kept its first run's view, with no stamp.

**Cause.** A later run may reuse a fresh answer only if nothing has changed that it had seen before it asked. Fields, keys, views, offers and the time counted. Whether a burn succeeds did not.

**Fix.** Once a turn has tested its object's items, any change of that object makes it ask again. A burn, a destroy, and a mint or trade that is refused for the object's own items are all such tests.
A mint that succeeds is none, so a smith's sales still go side by side.

Noting each change of items would spare some questions. It was not built, since every sale would pay for it, and a handler that reads first loses nothing.

**Tests.** `crates/cli/tests/bugs/views-after-replies-and-burns.test.luau` has a burn and a refused one, which both failed before. The destroy and the trade were only reasoned. The model's mistake is `FreshAnswerIgnoresGoods`.
