//! A handler's reads of its object, and the rule that says which changes may follow them across a gap.

use super::flow::{Gap, GapKind};
use super::values::{Key, Line, Place, ReadId, Referent, Value};
use super::walk::Walk;
use std::collections::BTreeSet;

/// As a read's depth: all that lies in the place.
pub const ALL: usize = usize::MAX;

#[derive(Clone)]
pub struct Read<'t> {
    pub place: Place<'t>,
    /// How many levels of entries it has seen. To fetch a table sees none, and to loop over it sees one.
    pub depth: usize,
    pub line: Line,
    /// Whether any path has tested it, stored it or handed it to `world`.
    pub is_used: bool,
}

impl Read<'_> {
    fn may_see(&self, changed: &Place) -> bool {
        self.place.may_meet(changed) && changed.0.len() <= self.place.0.len().saturating_add(self.depth)
    }

    /// Whether it shows this place as closely as another did. A table's keys do not show its values.
    fn shows_as_much(&self, other: &Read, place: &Place) -> bool {
        self.may_see(place) && (self.depth == ALL || self.place.0.len() >= other.place.0.len().min(place.0.len()))
    }
}

#[derive(Clone, Copy)]
pub enum Manner {
    Sets,
    /// A builtin removes or moves entries. It is in place if it has just found them.
    Edits {
        is_in_place: bool,
    },
}

/// A change that may overwrite what another has done during a gap.
pub struct Fault<'t> {
    pub place: Place<'t>,
    pub line: Line,
    pub read: Read<'t>,
    pub gap: Gap,
}

impl Fault<'_> {
    /// Otherwise it stores a value that it has kept from another place.
    pub fn changes_what_it_read(&self) -> bool {
        self.read.may_see(&self.place)
    }
}

/// Of the `world.all` that is being walked. A fault between branches counts only if another branch changes its place.
#[derive(Default)]
pub struct Branches<'t> {
    /// The number of the running branch, and its first read.
    pub running: Option<(usize, ReadId)>,
    pub count: usize,
    changes: Vec<(usize, Place<'t>)>,
    /// Each with its branch, and whether it writes an old value back.
    faults: Vec<(usize, Fault<'t>, bool)>,
}

impl<'t> Walk<'t> {
    pub fn read(&mut self, place: Place<'t>, depth: usize, gap: Option<Gap>) -> ReadId {
        self.charge(8);
        self.flow.note_read(self.reads.len(), gap);
        self.reads.push(Read { place, depth, line: self.line, is_used: false });
        self.reads.len() - 1
    }

    /// Reads a place in or at one that the handler holds as a table. That shows the state as it was when it was fetched.
    fn read_through(&mut self, table: &Value<'t>, held: &Place<'t>, place: Place<'t>, depth: usize) -> ReadId {
        self.charge(table.sources.len());
        let fetches = table.sources.iter().filter(|read| self.reads[**read].place == *held);
        let old = fetches.filter_map(|read| Some((self.flow.gap_after(*read)?, self.reads[*read].line))).max();
        let read = self.read(place, depth, old.map(|(gap, _)| gap));
        self.reads[read].line = old.map_or(self.line, |(_, line)| line);
        read
    }

    pub fn fetch(&mut self, table: &Value<'t>, held: &Place<'t>, key: Key<'t>) -> Value<'t> {
        let place = held.child(key);
        let read = self.read_through(table, held, place.clone(), 0);
        Value { sources: [read].into(), ..Value::of(Referent::Place(place.clone()), place.symbol()) }
    }

    /// Reads so many levels of a value. Returns the reads that anything made from those comes from.
    pub fn look_into(&mut self, value: &Value<'t>, depth: usize) -> BTreeSet<ReadId> {
        let mut sources = BTreeSet::new();
        for part in self.parts_of(value) {
            sources.extend(&part.sources);
            sources.extend(part.places().map(|place| self.read_through(&part, place, place.clone(), depth)));
        }
        sources
    }

    pub fn note_use(&mut self, reads: &BTreeSet<ReadId>) {
        reads.iter().for_each(|read| self.reads[*read].is_used = true);
        let new = Vec::from_iter(reads.iter().filter(|read| self.flow.gap_after(**read).is_none()));
        self.flow.used.extend(new);
    }

    pub fn note_stored(&mut self, value: &Value<'t>) {
        let sources = self.sources_in(value);
        self.note_use(&sources);
    }

    pub fn sources_in(&mut self, value: &Value<'t>) -> BTreeSet<ReadId> {
        self.parts_of(value).into_iter().flat_map(|part| part.sources).collect()
    }

    /// The value, and all that lies in the tables that the handler has made.
    pub fn parts_of(&mut self, value: &Value<'t>) -> Vec<Value<'t>> {
        let (mut parts, mut seen, mut next) = (vec![value.clone()], BTreeSet::new(), 0);
        while next < parts.len() && self.given_up_at.is_none() {
            self.charge(2 + parts[next].size());
            for table in Vec::from_iter(parts[next].tables().filter(|table| *table >= self.constant_tables)) {
                if seen.insert(table) {
                    parts.extend(self.tables[table].values().chain([&self.tables[table].keys]).cloned());
                }
            }
            next += 1;
        }
        parts
    }

    /// Splits the reads that a value is made from into those since the last gap, and the others.
    pub fn by_age(&mut self, value: &Value<'t>) -> (Vec<ReadId>, Vec<(ReadId, Gap)>) {
        let (mut new, mut kept) = (Vec::new(), Vec::new());
        for read in self.sources_in(value) {
            match self.flow.gap_after(read) {
                Some(gap) => kept.push((read, gap)),
                None => new.push(read),
            }
        }
        (new, kept)
    }

    /// Whether a value is made from what is at this place now, and from nothing that was there before a gap.
    fn is_made_from(&mut self, place: &Place<'t>, value: &Value<'t>) -> bool {
        let (new, kept) = self.by_age(value);
        new.iter().any(|read| place.holds(&self.reads[*read].place))
            && !kept.iter().any(|(read, _)| self.reads[*read].may_see(place))
    }

    pub fn change(&mut self, place: Place<'t>, value: &Value<'t>, manner: Manner) {
        if self.flow.is_dead {
            return;
        }
        self.charge(self.flow.size());
        if let Some((branch, _)) = self.branches.running {
            self.branches.changes.push((branch, place.clone()));
        }
        let checked = self.outdated_read_of(&place);
        let is_in_place = match manner {
            Manner::Edits { is_in_place } => is_in_place,
            // Any amount may be added to what is there now, as with `+=`.
            _ if self.is_made_from(&place, &Value { sources: value.base.clone(), ..Value::default() }) => true,
            // An edited copy of a table could replace the very entry that the handler has checked.
            _ if value.tables().next().is_some()
                && checked.is_some_and(|(read, _)| self.reads[read].place.0.len() > place.0.len()) =>
            {
                value.places().any(|own| *own == place) && self.is_made_from(&place, value)
            }
            _ => self.is_made_from(&place, value),
        };
        if is_in_place {
            return;
        }
        let is_own = self.flow.owns(&place);
        let (_, mut kept) = self.by_age(value);
        kept.retain(|(read, gap)| gap.kind > GapKind::Holding || self.reads[*read].may_see(&place));
        let written_back = kept.iter().find(|(read, _)| self.reads[*read].may_see(&place)).copied();
        if let Some((read, gap)) = written_back.or(checked.filter(|_| !is_own)).or(kept.first().copied()) {
            let fault = Fault { place: place.clone(), line: self.line, read: self.reads[read].clone(), gap };
            match self.branches.running.filter(|_| gap.kind == GapKind::BetweenBranches) {
                Some((branch, _)) => self.branches.faults.push((branch, fault, written_back.is_some())),
                None => self.faults.push(fault),
            }
        }
        if !matches!(manner, Manner::Edits { .. }) {
            self.flow.note_set(place);
        }
    }

    /// A read of this place from before a gap, which may be why the handler changes it. What the code around a
    /// `world.all` has checked holds for all its branches together.
    fn outdated_read_of(&self, place: &Place<'t>) -> Option<(ReadId, Gap)> {
        let first_of_branch = self.branches.running.map_or(0, |(_, read)| read);
        let is_own = |(read, gap): &(ReadId, Gap)| gap.kind != GapKind::BetweenBranches || *read >= first_of_branch;
        let outdated = self.flow.current().filter_map(|(read, gap)| Some((read, gap?)));
        let outdated = outdated.filter(is_own).filter(|(read, _)| self.reads[*read].may_see(place));
        // Each round of a loop may act anew, but only on what it has used itself.
        let is_used_anew = |read: ReadId| {
            let mut used = self.flow.used.iter().map(|used| &self.reads[*used]);
            self.flow.is_of_earlier_round(read) && used.any(|used| used.shows_as_much(&self.reads[read], place))
        };
        outdated
            .filter(|(read, _)| !is_used_anew(*read))
            .max_by_key(|(read, gap)| (gap.kind, self.reads[*read].place.0.len()))
    }

    pub fn end_branches(&mut self) {
        let Branches { changes, faults, .. } = std::mem::take(&mut self.branches);
        for (branch, fault, is_written_back) in faults {
            self.charge(changes.len());
            // Branches often check and fill one entry each, under keys that only the script knows to differ.
            let may_clash = |place: &Place<'t>| match is_written_back {
                true => fault.read.may_see(place),
                false => fault.read.may_see(place) && (place.holds(&fault.read.place) || fault.read.place.holds(place)),
            };
            if self.given_up_at.is_none() && changes.iter().any(|(by, place)| *by != branch && may_clash(place)) {
                self.faults.push(fault);
            }
        }
        self.flow.end_branches();
    }
}
