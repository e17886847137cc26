# Bug 1209: replacing `self.state` emptied its old name

**Fixed.**

A tester of handlers found it. An `_upgrade` did `local old = self.state; self.state = { purse = {} }`, and copied the fields over. It copied nils, and succeeded.

**Cause.** `self.state` was one proxy for whatever the state now was.

**Fix.** The assigned table becomes the proxy, and the old proxy becomes a plain table with the old fields (`state/replacing.rs`). The check of sleeps treats those as old values.

A tester of the fixes then sold one apple twice through the assigned table, which the check takes for the script's own. Now a handler that has assigned `self.state` is guarded at every field after a gap.
If it changes one that a rival has changed since it was read, it starts again or gets `conflict`, even if it has repeated its test. `crates/cli/tests/bugs/tests-that-the-check-misses.test.luau` shows it.

**Cost.** An assignment decodes the old state's top level, and its handler holds its object at later calls.

The tests are in `names.rs` and `random_names.rs`, in `crates/script/tests/engine`.
