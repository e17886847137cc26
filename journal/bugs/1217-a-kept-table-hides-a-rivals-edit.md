# Bug 1217: a table that a sleeper had kept did not show a rival's edit

**Fixed,** by a refusal at deploy.

A review of [bug 1208](1208-an-old-name-hides-changes.md) predicted it. `local game = self.state.game`, and then a loop that slept until `game.ready`, never saw it ready.

**Cause.** In Luau an edit shows through an old name and a replacement does not. The stored value does not say which it was, so the kept table shows neither.

**Fix.** Only a handler can edit in place, since a plain write replaces whole fields. So the check of sleeps gathers the edits of all the script's handlers, and refuses a look at a kept table that could miss one (`gaps/kept.rs`).
That includes a table which the sleeper has made and put into the state. What is accepted shows what Luau would, apart from a loop that goes on through the members that it found.

| Other ways | Why not |
|---|---|
| Update the table in place | `self.state.round.id == round.id` would always be true |
| Stop each read whose answer differs | It was tried. A paid handler that had noted `event.args` in the state ended half-way when a rival noted its own. |
| Record which tables each turn replaces | Every handler would pay for it, and every logged change |

**Cost.** A script that uses a kept table as a snapshot must now clone it. What no deploy checks is [bug 2212](2212-an-unchecked-sleeper-misses-an-edit.md).

The tests are `a_sleepers_table_cannot_hide_a_rivals_edit`, in `crates/script/tests/engine/names.rs`, and the last handlers of both files in `gaps/` beside it.
