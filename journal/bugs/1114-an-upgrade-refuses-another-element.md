# Bug 1114: a paid handler of 7cc21189 got `conflict` for a rival's change elsewhere in a list or a stored table

**Fixed.** It is what [bug 1111](1111-an-upgrade-refuses-another-entry.md) had left, and its review found it.

Such a handler tested an element under a computed index, and waited for a call during the upgrade. If another element changed meanwhile, it could not set its own. The same held inside a table under a store's key.

**Cause.** Only a field's named entries were watched, and these were still frozen whole.

**Fix.** Elements are watched by their index, as in that release's replays. So are stored tables: only a `set` of another table replaces all their entries.

**Cost.** An element that the handler itself moves is not followed.

**Test.** The last in `crates/script/tests/engine/releases.rs`.
