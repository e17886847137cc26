# Bug 1210: a cleared list kept its length in nulls

**Fixed.**

A tester of handlers found that `table.clear` of `["a", "b", null]` stored `[null, null, null]`. The encoder kept every place up to a last null.

**Fix.** Nulls at the end go once the list has become shorter, at no cost. The test is in `crates/script/tests/engine/names.rs`.
