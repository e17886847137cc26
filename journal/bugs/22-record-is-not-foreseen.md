# Bug 22: the search for the code ahead missed a record

The last item sold twice if the record was a call to the object by an id from its state or arguments, or was made in `__namecall`. The search took any such id for another object's.

Claims no longer rest on that search. A handler takes [the gate](19-call-back-oversells.md#the-fix) unless a whitelist proves what it can still use, and a wait for a computed id is not on it.
The tests are `22-*.test.luau` and `races-in-many-styles.test.luau` in `crates/cli/tests/bugs`. The cost is that of the gate.

An independent try at the fix is told under [bug 19](19-call-back-oversells.md).

**Independent review.** That of [the gate](19-call-back-oversells.md) covers it.
