//! Finds the looks at a kept table that would show other contents than in plain Luau.
//!
//! There, a name for a table shows every edit of it, and no replacement. Here a table that is kept across a gap shows no
//! change of a rival's. So a deploy refuses a look at an entry that any of the script's handlers edits in place. Plain writes
//! only replace.
//!
//! In a script that version 0.2.0 could have deployed, a kept table does not even show its own handler's later edits. Such a
//! handler may count on that or on Luau's rule, and either guess could pay the wrong player. So it is stopped before its first effect.

use super::changes::ALL;
use super::flow::Gap;
use super::values::{Key, Line, Place, ReadId, Referent, Symbol, TableId, Trend, Value, symbol_of};
use super::walk::{Waits, Walk};
use std::collections::BTreeMap;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Extent {
    Entry,
    /// It adds or removes one entry, and moves no other.
    Resizing,
    /// It may move any element of a list.
    Shift,
    Clearing,
}

#[derive(Clone, Copy, Default, PartialEq)]
pub enum Purpose {
    #[default]
    Other,
    BeginsLoop,
    /// A loop may go on through the members that it found at its start.
    NextMember,
}

/// At a table that was `held` at one place before a gap.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub struct Look<'t> {
    pub line: Line,
    pub held: Place<'t>,
    place: Place<'t>,
    depth: usize,
    pub gap: Gap,
}

impl Look<'_> {
    pub fn may_miss(&self, edited: &Place) -> bool {
        let last = self.held.0.len() - 1;
        // What is only passed on whole may be no table at all, so the edit must name it in the same way.
        let is_table = || self.depth != ALL || self.held.0[last].is_constant == edited.0[last].is_constant;
        self.reaches(edited) && self.place.may_meet(edited) && is_table()
    }

    fn reaches(&self, edited: &Place) -> bool {
        (self.held.0.len() + 1..=self.place.0.len().saturating_add(self.depth)).contains(&edited.0.len())
    }

    fn surely_misses(&self, edited: &Place, extent: Extent) -> bool {
        let is_of_length = self.depth == 1;
        let shows = match extent {
            Extent::Entry | Extent::Resizing if !is_of_length => self.place.holds(edited),
            _ => extent != Extent::Entry,
        };
        self.held.holds(edited) && self.reaches(edited) && shows
    }
}

struct OwnEdit {
    /// A read that stands for it, so that the flow says which paths have made it.
    mark: ReadId,
    extent: Extent,
    /// How many reads came before its turn.
    turn_began: ReadId,
}

#[derive(Default)]
pub struct Kept<'t> {
    pub looks: Vec<Look<'t>>,
    pub edits: Vec<(Place<'t>, Line)>,
    pub purpose: Purpose,
    /// As a table's `home`, for parts of the event and for answers.
    pub homes: BTreeMap<Symbol, ReadId>,
    /// And for the tables that these reads have fetched, and that have been stored again.
    new_homes: BTreeMap<ReadId, ReadId>,
    /// The rest is only for `Waits::Turns`.
    pub turn_began: ReadId,
    own_edits: Vec<OwnEdit>,
    /// Each own edit that came before a loop over its kept table, with that loop's first read.
    before_loops: Vec<(ReadId, ReadId)>,
    missed_edit: Option<(Line, Place<'t>)>,
    replaced_state_read_at: Option<Line>,
    changes_replaced_state: bool,
}

impl<'t> Kept<'t> {
    /// A handler that goes on changing the state by its old name takes that for the new state, as 0.2.0 did.
    pub fn first_misled(&self) -> Option<(Line, Place<'t>)> {
        let replaced = self.replaced_state_read_at.filter(|_| !self.changes_replaced_state);
        self.missed_edit.clone().or(replaced.map(|line| (line, Place::state())))
    }
}

/// That of a name for a state which has been replaced on every path.
pub fn replaced_state<'t>() -> Key<'t> {
    Key::computed(symbol_of(("replaced", "state")))
}

impl<'t> Walk<'t> {
    pub fn looking<T>(&mut self, purpose: Purpose, look: impl FnOnce(&mut Self) -> T) -> T {
        let outer = std::mem::replace(&mut self.kept.purpose, purpose);
        let result = look(self);
        self.kept.purpose = outer;
        result
    }

    /// `fetch` is the read that gave the handler the table.
    pub fn note_look(&mut self, fetch: ReadId, place: &Place<'t>, depth: usize) {
        let Some(gap) = self.flow.gap_after(fetch).filter(|_| self.kept.purpose != Purpose::NextMember) else { return };
        let held = self.reads[fetch].place.clone();
        // What it has taken out of the state is its own.
        if self.flow.action_on(fetch).is_some_and(|action| action != Trend::Inserts) || held == Place::state() {
            return;
        }
        self.charge(8 + self.kept.own_edits.len() + self.kept.before_loops.len());
        let look = Look { line: self.line, held, place: place.clone(), depth, gap };
        let (place_of, begins_loop) =
            (|mark: ReadId| &self.reads[mark].place, self.kept.purpose == Purpose::BeginsLoop);
        let since = self.kept.own_edits.iter().filter(|edit| fetch < edit.mark && self.flow.has_made(edit.mark));
        let is_replacement = |edit: &&OwnEdit| place_of(edit.mark).holds(&look.held);
        let unseen =
            Vec::from_iter(since.take_while(|edit| !is_replacement(edit)).filter(|edit| fetch < edit.turn_began));
        let is_missed = |edit: &&OwnEdit| {
            // No one means to go through a list that they have just cleared.
            !(edit.extent == Extent::Clearing && begins_loop) && look.surely_misses(place_of(edit.mark), edit.extent)
        };
        let is_member = look.held.0.iter().any(|key| self.loop_keys.contains(&key.symbol));
        let is_met = |(mark, first): &(ReadId, ReadId)| is_member && fetch >= *first && look.may_miss(place_of(*mark));
        let is_misled = unseen.iter().any(is_missed) || self.kept.before_loops.iter().any(is_met);
        let inside = unseen.iter().filter(|edit| begins_loop && look.held.holds(place_of(edit.mark)));
        self.kept.before_loops.extend(inside.map(|edit| (edit.mark, self.reads.len())));
        if is_misled {
            self.kept.missed_edit.get_or_insert((look.line, look.held));
        } else if gap.kind.lets_handlers_in() {
            self.kept.looks.push(look);
        }
    }

    pub fn note_look_at_fetched(&mut self, fetch: ReadId, read: ReadId) {
        self.note_read_of_kept(fetch, read);
        let home = self
            .kept
            .new_homes
            .get(&fetch)
            .copied()
            .filter(|home| self.flow.gap_after(*home).is_some())
            .unwrap_or(fetch);
        let keys = self.reads[read].place.0[self.reads[fetch].place.0.len()..].iter();
        let place = keys.fold(self.reads[home].place.clone(), |place, key| place.child(*key));
        self.note_look(home, &place, self.reads[read].depth);
    }

    /// The same for a table that the handler has made, and may have put into the state.
    pub fn note_look_at_own(&mut self, table: TableId, key: Option<Key<'t>>, depth: usize) {
        if let Some(home) = self.tables[table].home {
            let held = self.reads[home].place.clone();
            self.note_look(home, &key.map_or(held.clone(), |key| held.child(key)), depth);
        }
    }

    /// The tables in a value now lie at this place.
    pub fn note_home(&mut self, value: &Value<'t>, place: &Place<'t>) {
        if !Place::state().holds(place) {
            return;
        }
        if value.size() == 0 && !value.key.is_constant && value.key != Key::default() {
            let home = self.mark(place.clone());
            self.kept.homes.insert(value.key.symbol, home);
        }
        let is_fetch = |read: &ReadId| value.referents.contains(&Referent::Place(self.reads[*read].place.clone()));
        if let Some(fetch) = value.sources.iter().copied().rfind(is_fetch) {
            let home = self.mark(place.clone());
            self.kept.new_homes.insert(fetch, home);
        }
        for table in value.tables() {
            if table >= self.constant_tables && self.tables[table].home.is_none() {
                self.tables[table].home = Some(self.mark(place.clone()));
                let fields = self.tables[table].fields.iter().map(|(name, inner)| (Key::text(name), inner));
                let entries = fields.chain(self.tables[table].others.iter().map(|inner| (Key::default(), inner)));
                let entries = entries.filter(|(_, inner)| inner.tables().next().is_some());
                for (key, inner) in Vec::from_iter(entries.map(|(key, inner)| (key, inner.clone()))) {
                    self.nested(|walk| walk.note_home(&inner, &place.child(key)));
                }
            }
        }
    }

    pub fn note_use_of_state(&mut self, table: &Value<'t>, is_change: bool) {
        if table.key == replaced_state() {
            self.kept.changes_replaced_state |= is_change;
            self.kept.replaced_state_read_at.get_or_insert(self.line);
        }
    }

    /// Of a place in `table`.
    pub fn note_edit(&mut self, table: &Value<'t>, place: Place<'t>, extent: Extent) {
        self.charge(1 + table.sources.len());
        self.note_use_of_state(table, true);
        self.judge_edit_of_fetched(table, &Place(place.0[..place.0.len() - 1].into()));
        if self.waits != Waits::Turns {
            self.kept.edits.push((place, self.line));
        } else if table.sources.iter().all(|read| self.flow.gap_after(*read).is_none()) {
            let mark = self.mark(place);
            self.kept.own_edits.push(OwnEdit { mark, extent, turn_began: self.kept.turn_began });
        }
    }
}
