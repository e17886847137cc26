# Bug 1114: a paid handler of 7cc21189 gets `conflict` for a rival's change elsewhere in a list or a stored table

**Open.** It is what [bug 1111](1111-an-upgrade-refuses-another-entry.md) has left.

Such a handler tests an element under a computed index, and waits for a call during the upgrade. If another element changes meanwhile, it cannot set its own. By the code, the same holds inside a table under a store's key.

**Cause.** These are still frozen whole. A list's elements move without being written, and a store's tables are saved by the path that also guards `set`.

**A fix,** not yet tried, would count `table.insert`, `remove` and `sort` as writes of every element, and tell a saved table from a `set`.

**Test.** The last in `crates/script/tests/engine/releases.rs` is marked.
