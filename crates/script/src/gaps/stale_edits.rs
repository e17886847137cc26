//! Finds the edits of a kept table that would raise `conflict` after the handler has had an effect, so that a deploy refuses them.
//!
//! | The table is from | An edit fails | The walk that finds it |
//! |---|---|---|
//! | The state | In any later turn, unless that turn has fetched its field again | `Waits::Turns` |
//! | A store | After a gap, if a rival has changed its key. Another run of the same handler is such a rival. | `Waits::Open` |
//!
//! Only a wait on every path counts, since the walk cannot tell which paths exclude each other. These walks are apart from the others, since a stored script is not barred for such an edit.

use super::flow::Gap;
use super::values::{Line, Place, ReadId, Referent, TableId, Value};
use super::walk::{Waits, Walk};
use std::collections::BTreeMap;

#[derive(Default)]
pub struct StaleEdits<'t> {
    pub found: Vec<(Line, Place<'t>, Gap)>,
    /// For a read inside a kept table, the read that fetched that table.
    fetches: BTreeMap<ReadId, ReadId>,
    /// Each place that has been given a value or has lost one, after so many reads, and whether that value was its own table.
    replacements: Vec<(ReadId, Place<'t>, bool)>,
    /// The branch of `world.all` that is being walked has not waited yet, so no earlier branch's wait has ended its turn.
    pub is_branch_new: bool,
}

impl<'t> Walk<'t> {
    pub fn note_read_of_kept(&mut self, fetch: ReadId, read: ReadId) {
        if let Some(StaleEdits { fetches, .. }) = &mut self.stale_edits {
            fetches.insert(read, fetches.get(&fetch).copied().unwrap_or(fetch));
        }
    }

    /// Walks a `pcall`. Its script expects an error from an edit in there, unless the wait is in there too.
    pub fn catching<T>(&mut self, walk: impl FnOnce(&mut Self) -> T) -> T {
        let (found, turn) = (self.stale_edits.as_ref().map_or(0, |edits| edits.found.len()), self.kept.turn_began);
        let result = walk(self);
        if let Some(edits) = self.stale_edits.as_mut().filter(|_| self.kept.turn_began == turn) {
            edits.found.truncate(found);
        }
        result
    }

    pub fn note_replacement(&mut self, place: &Place<'t>, value: &Value<'t>) {
        if let Some(edits) = &mut self.stale_edits {
            let is_own = value.referents.contains(&Referent::Place(place.clone()));
            edits.replacements.push((self.reads.len(), place.clone(), is_own));
        }
    }

    /// Of a table that may have been fetched from the place `held`.
    pub fn judge_edit_of_fetched(&mut self, table: &Value<'t>, held: &Place<'t>) {
        if self.stale_edits.is_some() {
            let fetches = Vec::from_iter(table.sources.iter().copied().filter(|read| self.reads[*read].place == *held));
            fetches.into_iter().for_each(|fetch| self.judge_edit(fetch));
        }
    }

    /// Of a table that the handler has made, and may have put into the state.
    pub fn judge_edit_of_own(&mut self, table: TableId) {
        if let Some(home) = self.tables[table].home.filter(|_| self.stale_edits.is_some()) {
            self.judge_edit(home);
        }
    }

    fn judge_edit(&mut self, read: ReadId) {
        let (Some(edits), Some(gap)) = (&self.stale_edits, self.flow.gap_after(read)) else { return };
        let (held, fetch) = (self.reads[read].place.clone(), edits.fetches.get(&read).copied().unwrap_or(read));
        // What it has taken out of its place is its own.
        let replaces = |place: &Place<'t>| place.0.len() <= held.0.len() && place.may_meet(&held);
        let last = edits
            .replacements
            .iter()
            .rfind(|(reads, place, _)| (*reads > fetch || place.0.len() < held.0.len()) && replaces(place));
        if last.is_some_and(|(.., is_own)| !is_own) || self.flow.is_dead || fetch >= self.flow.first_read_since_gap {
            return;
        }
        let (cost, is_branch_new) = (edits.replacements.len() + self.reads.len(), edits.is_branch_new);
        let fails = match (Place::state().holds(&held), self.waits) {
            (true, Waits::Turns) => held != Place::state() && !is_branch_new && !self.has_fetched_anew(&held),
            (false, Waits::Open) => gap.kind.lets_handlers_in(),
            _ => false,
        };
        self.charge(cost);
        if let Some(edits) = self.stale_edits.as_mut().filter(|_| fails && self.given_up_at.is_none()) {
            edits.found.push((self.line, held, gap));
        }
    }

    /// Whether this turn may have fetched the field that a place lies in.
    fn has_fetched_anew(&self, held: &Place<'t>) -> bool {
        let field = Place::state().child(held.0[1]);
        self.reads.iter().enumerate().any(|(id, read)| {
            read.place.may_meet(&field) && self.flow.has_made(id) && self.flow.gap_after(id).is_none()
        })
    }

    /// Whether this call of `world` is sure to end a turn. A turn's first trade only pauses it, and so do reads before an effect.
    pub fn may_end_turn(&self, call: &str) -> bool {
        if call == "trade" { self.flow.has_traded_in_turn } else { self.flow.has_had_effect }
    }
}
