# Bug 11502: `revert` said "left" of an object that it had half rewritten

**Fixed.** Two testers of 0.4.0 found it, as `left-object-is-half-reverted` and `revert-stops-half-way-and-says-left`.

**How it showed.** 1,000 of a bank's 1,200 accounts were set back, and the last write was then refused for a sleeping handler. At a busy bank, any visit ended a try. Both banks then served with old and new accounts mixed.

**Cause.** Only the last of several writes was checked, nothing kept handlers out between them, and every error was called `left`.

**Fix.** The first write only closes the object, and is refused unless the object is at rest. The last opens it. A failure in between is `unfinished`, and the object stays closed. [The decision](../mending-whole.md#several-writes) has the options.

**Cost.** Such an object refuses events while it is written, and its stores are read twice. Its creator need no longer be suspended.

**Tests.** Three in `crates/cli/tests/http/reverts.rs`, from `a_large_store_is_left_whole_while_a_handler_sleeps` on.
