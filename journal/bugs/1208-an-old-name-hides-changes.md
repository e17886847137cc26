# Bug 1208: a name for a table hid later changes, even the handler's own

**Fixed.**

A tester of handlers found it. A loop ran `while #queue > 0` on a local, made a call, paid `queue[1]` and removed it through `self.state.queue`. One winner was paid twenty times.

**Cause.** Each turn decoded its own table for a field or key, and the earlier one stayed readable.

**Fix.** A field keeps one table, which thaws when a later turn fetches, assigns or moves it (`state/kept.rs`). Stores do the same.

If the handler's own call or write has changed the table, a read whose answer differs is stopped (`outdated.rs`), by Luau's hook for debuggers. A rival's change is [bug 1217](1217-a-kept-table-hides-a-rivals-edit.md).

Only scripts that are deployed after the world's upgrade get these rules, with notes of format 7. A deploy refuses a waiting loop that removes from its own list (`gaps/shifts.rs`).
The first fix gave the rules to stored scripts too, apart from such loops. A tester of the fix then showed three other payouts that counted on a copy, and paid the wrong players.

**Cost.** Each holding wait compares the kept tables. A kept table under a second name is now `invalid`, as it always was within a turn. Stored scripts are [bug 2202](2202-a-stored-script-misses-its-own-change.md).

The tests are in `crates/script/tests/engine/names.rs`. `random_names.rs` beside it compares random handlers with stock Luau.
