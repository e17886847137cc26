# Bug 1217: a table that a sleeper has kept does not show a rival's edit

**Open.**

A review of [bug 1208](1208-an-old-name-hides-changes.md) predicted it. `local game = self.state.game`, and then a loop that sleeps until `game.ready`, never sees it ready. A deploy refuses most changes and effects that are made from such a table.

**Why it is open.** In Luau an edit shows through an old name and a replacement does not, and the stored value does not say which it was. Updating the table in place would make `self.state.round.id == round.id` always true.

Stopping each read whose answer differs was tried, and undone after a tester of the fix showed its harm. A paid handler that had noted `event.args` in the state ended half-way when a rival noted its own. One that measured a moving cart started again for ever.
A fix needs the state to record which tables were replaced.

The marked test is `a_sleepers_table_shows_a_rivals_edit`, in `crates/script/tests/engine/names.rs`.
