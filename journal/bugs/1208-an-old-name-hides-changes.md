# Bug 1208: a name for a table hid later changes, even the handler's own

**Fixed.**

A tester of handlers found it. A loop ran `while #queue > 0` on a local, made a call, paid `queue[1]` and removed it through `self.state.queue`. One winner was paid twenty times.

**Cause.** Each turn decoded its own table for a field or key, and the earlier one stayed readable.

**Fix.** A field keeps one table, which thaws when a later turn fetches, assigns or moves it (`state/kept.rs`). Stores do the same.

A rival's change is harder. In Luau an edit shows through an old name and a replacement does not, and the stored value does not say which it was.
Updating the table in place would have made `self.state.round.id == round.id` always true. Refusing the whole table would have ended every slow loop over players whose scores change.
So only a read whose answer differs is stopped (`outdated.rs`), by Luau's hook for debuggers.

The notes' format rose to 7, which handlers get once the world's upgrade is finished.
A loop that removes from its own list used to run over a copy, and would now skip entries as in Luau. So a deploy refuses it, and a stored one keeps the old rules (`gaps/shifts.rs`).

**Cost.** Each wait compares the kept tables. A handler runs several times slower from when one of them is outdated. A kept table under a second name is now `invalid`, as it always was within a turn.

The tests are in `crates/script/tests/engine/names.rs`. `random_names.rs` beside it compares random handlers with stock Luau.
