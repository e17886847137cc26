# Bug 1209: replacing `self.state` emptied its old name

**Fixed.**

A tester of handlers found it. An `_upgrade` did `local old = self.state; self.state = { purse = {} }`, and copied the fields over. It copied nils, and succeeded.

**Cause.** `self.state` was one proxy for whatever the state now was.

**Fix.** The assigned table becomes the proxy, and the old proxy becomes a plain table with the old fields (`state/replacing.rs`). The check of sleeps treats those as old values.

**Cost.** An assignment decodes the old state's top level, and its handler holds its object at later calls.

The tests are in `names.rs` and `random_names.rs`, in `crates/script/tests/engine`.
