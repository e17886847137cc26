# Bug 1202: a stored script lost updates that a deploy would have refused

**Fixed.**

A tester of access found it, with scripts that 7cc21189 had deployed. Two additions of 10 made 1 into 11 through a write or send to `self.id`, and a stock of 1 was sold twice.

**Cause.** A node guarded only the walk's refused assignments, and none of its other faults.

**Fix.** Refused updates in place are guarded like assignments. For any other refused effect, `gaps/premises.rs` compares the value that it rests on when a wait ends, and stops effects of that kind if it has changed.
No `pcall` catches that stop, so the notes did not change. Running such handlers with `hold = true` was turned down, since a sleep can last 30 days.
Guarding a copy of an old value to an unread place was tried, and dropped: it loses no update, and stopped handlers that only measure a change.

**Cost.** A node walks each handler that reads and then sleeps, once for each load. A stored handler with such a fault can end half-way where it used to go on with an old value.

The test is `an_effect_that_rests_on_a_changed_value_is_stopped`, in `crates/script/tests/engine/guard.rs`.
