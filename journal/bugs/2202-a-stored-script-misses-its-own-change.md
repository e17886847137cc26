# Bug 2202: a script stored by 0.2.0 still missed its own changes without a word

**Fixed.**

A review of the fixes of [1208](1208-an-old-name-hides-changes.md), [1209](1209-a-replaced-state-empties-its-old-name.md) and [1210](1210-a-cleared-list-keeps-nulls.md) found it. After the upgrade, a stored loop still paid one winner twenty times.

**Cause.** Stored scripts kept all the old rules, since some count on them. `local old = self.state.lot`, a call, an edit and a refund of `old.bid` is right only with a copy, and the loop only without one. Nothing says which was meant.

**Fix.** The walk finds the reads whose answer depends on the rule (`gaps/kept.rs`). Such a handler fails where its first turn would wait or replace the state, so it has had no effect, and `check` has a note for the line.
A loop over a list that the handler shortens or has cleared keeps its copy, and so does a handler that goes on changing the state by its old name. Lists lose their nulls as in new scripts.
These handlers' notes have format 8. One that began earlier ends under its own rules.

| Other ways | Why not |
|---|---|
| Give stored scripts the new rule | It was tried, and changed right payouts without a word |
| Fail at the read | By then the handler has been paid |

**Cost.** A stored handler with such a read is out of service until its script is deployed again, even if it was right, or the read is on a rare path. A node walks each stored handler that waits, once for each load.
The walk asks that the table is named by the same keys both times, and passes a handler that is too intricate.

The tests are in `crates/script/tests/engine/stored_scripts.rs`.
