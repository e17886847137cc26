# Bug 21: an offer was no use of items

"If I have no sword, buy one" bought five, and an offer spent coins that a rival had counted. Only `world.trade` counted as a use of items.

A call with an offer now claims all of the object's items, since the other side may give anything, and takes [the gate](19-call-back-oversells.md#the-fix). So does a call after a count of them,
since a callee can give items with no offer. The tests are `21-*.test.luau` in `crates/cli/tests/bugs`, and the last of `callees-and-leaves.test.luau`.
The cost is that an object's calls with offers go one at a time, and its trades wait for them.

An independent try at the fix is told under [bug 19](19-call-back-oversells.md).

**Independent review.** That of [the gate](19-call-back-oversells.md) covers it.
