//! A handler's reads of its object, and the rule that says which changes may follow them across a gap.

use super::effort;
use super::flow::{Gap, GapKind, Use};
use super::formula::Formula;
use super::kept::{Extent, Purpose};
use super::reasons::{Draft, Reason, Sequel, TestId};
use super::values::{Key, Line, Outcome, Place, ReadId, Referent, Symbol, Trend, Value};
use super::walk::Walk;
use std::collections::{BTreeMap, BTreeSet};
use std::mem;

/// As a read's depth: all that lies in the place.
pub const ALL: usize = usize::MAX;

pub struct Read<'t> {
    pub place: Place<'t>,
    /// How many levels of entries it has seen. To fetch a table sees none, and to loop over it sees one.
    pub depth: usize,
    pub line: Line,
    /// What any path has done with it, and where.
    pub uses: BTreeSet<(Use, Line)>,
    pub formula: Formula,
    /// What each of its tests has found about it, if that was false and if it was true.
    pub tests: BTreeMap<TestId, [Outcome; 2]>,
    /// The reads from which the keys of its place are made.
    pub keyed_by: BTreeSet<ReadId>,
    /// It stands for the number of a loop's rounds in what those have worked out, or for a question in its answer.
    pub is_tally: bool,
    /// That of the innermost `for` that has made it.
    pub search: Option<Symbol>,
    /// It is the tally of a question, which may have raised. That spends it, unless the handler asks and tests the same again.
    pub is_question: bool,
    /// It has gone into a trade before any gap.
    pub is_traded: bool,
    /// It has had a use that is not known to be harmless.
    is_spent: bool,
    /// The handler's own step that has made the value, as in `next += 1; local mine = next`.
    made_by: Option<Trend>,
    /// The first change of what it has read that follows a gap, unless the handler acted on it before.
    pub late_change: Option<(Place<'t>, Line, Gap)>,
    /// The same for a handler that this one has run later.
    pub is_changed_by_later: bool,
}

impl Read<'_> {
    pub fn may_see(&self, changed: &Place) -> bool {
        self.place.may_meet(changed) && changed.0.len() <= self.place.0.len().saturating_add(self.depth)
    }

    /// Whether a change of that place is aimed at what this has read, and not only at a neighbour or a named part of it.
    fn is_changed_by(&self, changed: &Place) -> bool {
        let is_aimed = |(at, key): (usize, &Key)| !key.is_constant || self.place.0.get(at) == Some(key);
        self.may_see(changed) && changed.0.iter().enumerate().all(is_aimed)
    }

    /// Whether it may be of a list, or of any of a table's entries, as a loop reads them.
    fn is_of_members(&self) -> bool {
        self.depth > 0 || self.place.0.iter().any(|key| !key.is_constant)
    }

    fn is_like(&self, other: &Read) -> bool {
        self.line == other.line && self.sees_the_same(other)
    }

    pub fn sees_the_same(&self, other: &Read) -> bool {
        (self.depth, self.place.0.len()) == (other.depth, other.place.0.len()) && self.place.may_meet(&other.place)
    }

    pub fn is_tested(&self) -> bool {
        self.uses.first().is_some_and(|(first, _)| *first == Use::Tested)
    }

    /// Whether it shows this place as closely as another did. A table's keys do not show its values.
    fn shows_as_much(&self, other: &Read, place: &Place) -> bool {
        self.may_see(place) && (self.depth == ALL || self.place.0.len() >= other.place.0.len().min(place.0.len()))
    }
}

#[derive(Clone, Copy)]
pub enum Manner {
    Sets,
    /// It puts an element into a list, which loses no other.
    Inserts,
    /// A builtin removes or moves entries. It is in place if it has just found them.
    Edits {
        is_in_place: bool,
    },
    Clears,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Mistake {
    Overwrites,
    /// It sets a place from a value that it has kept from another.
    CopiesOldValue,
    /// It puts such a value anywhere, and also changes the place that it came from.
    StoresOldValue,
    /// It updates in place, for a reason that may no longer hold.
    TrustsOldRead,
    /// It has spent a value, and changes it only after a gap in which a rival could spend it too.
    TakesLate,
    /// It gives a value that it has kept to a function of `world` that has an effect.
    SendsOldValue,
    /// It changes an entry that such a value has chosen.
    UsesOldKey,
}

/// A kind of effect, as far as a node tells them apart.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, serde::Serialize, serde::Deserialize)]
pub enum Deed {
    /// To the handler's own state or stores.
    #[default]
    Change,
    Write,
    Call,
    Send,
    Trade,
    Other,
    /// A send or a timer that has the handler's own object change, where that only starts the handler again.
    Later,
    /// A change of the very part that a rival has changed. The guard stops that, and no later call back may hide the rival from it.
    GuardedChange,
}

impl Deed {
    pub const ALL: [Deed; 6] = [Deed::Change, Deed::Write, Deed::Call, Deed::Send, Deed::Trade, Deed::Other];
}

/// A step that may be wrong after what another has done during a gap.
pub struct Fault<'t> {
    pub mistake: Mistake,
    pub deed: Deed,
    pub place: Place<'t>,
    pub line: Line,
    pub read: ReadId,
    pub gap: Gap,
    pub stage: Stage,
    /// It is right after all as long as each of these stands.
    pub reasons: Vec<Reason>,
    drafts: Vec<Draft>,
}

/// Which handler takes a step.
#[derive(Clone, Copy, PartialEq)]
pub enum Stage {
    Own,
    /// One that this one has run later.
    Later,
    /// Such a handler that also resets a flag of this one's, which would stay set without it.
    Closing,
}

/// Of the `world.all` that is being walked. A fault between branches counts only if another branch changes its place.
#[derive(Default)]
pub struct Branches<'t> {
    /// The number of the running branch, and its first read.
    pub running: Option<(usize, ReadId)>,
    pub count: usize,
    changes: Vec<(usize, Place<'t>)>,
    /// Each with its branch.
    faults: Vec<(usize, Fault<'t>)>,
}

impl<'t> Walk<'t> {
    pub fn read(&mut self, place: Place<'t>, depth: usize, gap: Option<Gap>) -> ReadId {
        self.charge(8);
        self.flow.note_read(self.reads.len(), gap);
        self.reads.push(Read {
            made_by: self.flow.steps.get(&place).copied(),
            place,
            depth,
            line: self.line,
            uses: BTreeSet::new(),
            formula: Formula::unknown(()),
            tests: BTreeMap::new(),
            keyed_by: BTreeSet::new(),
            is_tally: false,
            search: None,
            is_question: false,
            is_traded: false,
            is_spent: false,
            late_change: None,
            is_changed_by_later: false,
        });
        self.reads.len() - 1
    }

    /// A read that tells the handler nothing. The flow says which paths have come by it, and whether a gap has followed.
    pub fn mark(&mut self, place: Place<'t>) -> ReadId {
        let mark = self.read(place, 0, None);
        self.flow.pass_through(mark);
        mark
    }

    /// Reads a place in or at one that the handler holds as a table. That shows the state as it was when it was fetched.
    fn read_through(&mut self, table: &Value<'t>, held: &Place<'t>, place: Place<'t>, depth: usize) -> ReadId {
        self.charge(table.sources.len());
        if self.given_up_at.is_some() {
            return self.read(place, depth, None);
        }
        let fetches = Vec::from_iter(table.sources.iter().copied().filter(|read| self.reads[*read].place == *held));
        let old = fetches.iter().filter_map(|read| Some((self.flow.gap_after(*read)?, *read))).max();
        let read = self.read(place, depth, old.map(|(gap, _)| gap));
        self.reads[read].formula = table.formula();
        self.reads[read].keyed_by = self.keys_behind(&fetches);
        self.note_use_of_state(table, false);
        if let Some((_, fetch)) = old {
            self.note_look_at_fetched(fetch, read);
            (self.reads[read].line, self.reads[read].made_by) = (self.reads[fetch].line, self.reads[fetch].made_by);
            self.flow.inherit_action(read, fetch);
        }
        read
    }

    fn keys_behind<'r>(&self, reads: impl IntoIterator<Item = &'r ReadId>) -> BTreeSet<ReadId> {
        let keys = reads.into_iter().map(|read| &self.reads[*read].keyed_by);
        keys.take_while(|keys| effort::afford(keys.len())).flatten().copied().collect()
    }

    pub fn fetch(&mut self, table: &Value<'t>, held: &Place<'t>, key: &Value<'t>) -> Value<'t> {
        let place = held.child(key.key);
        let is_its_length = |read: &ReadId| self.reads[*read].depth == 1 && self.reads[*read].place == *held;
        let is_counter = self.loop_keys.contains(&key.key.symbol) && key.sources.iter().any(is_its_length);
        let purpose = if is_counter { Purpose::NextMember } else { self.kept.purpose };
        let read = self.looking(purpose, |walk| walk.read_through(table, held, place.clone(), 0));
        self.reads[read].keyed_by.extend(key.clone().sources);
        let formula = table.formula().entry(key.formula());
        self.reads[read].formula = formula.clone();
        Value { sources: [read].into(), ..Value::of(Referent::Place(place.clone()), place.symbol()) }.with(formula)
    }

    /// Reads so many levels of a value. Returns the reads that anything made from those comes from.
    pub fn look_into(&mut self, value: &Value<'t>, depth: usize) -> BTreeSet<ReadId> {
        let mut sources = BTreeSet::new();
        for part in self.parts_of(value) {
            sources.extend(&part.sources);
            part.tables().for_each(|table| self.note_look_at_own(table, None, depth));
            sources.extend(part.places().map(|place| self.read_through(&part, place, place.clone(), depth)));
        }
        self.note_ages(&sources);
        sources
    }

    pub fn note_use(&mut self, reads: &BTreeSet<ReadId>, how: Use) {
        self.note_possible_use(reads, how);
        for read in Vec::from_iter(reads.iter().copied().filter(|read| self.flow.gap_after(*read).is_none())) {
            self.charge(self.loop_start.map_or(0, |_| self.flow.size() / 4));
            if self.given_up_at.is_some() {
                return;
            }
            let uses = self.flow.used.entry(read).or_default();
            uses.insert((how, self.line));
            // Once a round has done with a value all that an earlier one did, it owes nothing to that one.
            if self.loop_start.is_some() {
                let (new, uses) = (&self.reads[read], uses.clone());
                let is_repeated = |old: &Read| old.is_like(new) && uses.is_superset(&old.uses);
                self.flow.supersede_earlier_rounds(|old| is_repeated(&self.reads[old]));
            }
        }
    }

    pub fn note_possible_use(&mut self, reads: &BTreeSet<ReadId>, how: Use) {
        for read in reads {
            self.reads[*read].uses.insert((how, self.line));
        }
    }

    pub fn note_stored(&mut self, value: &Value<'t>) {
        let sources = self.sources_in(value);
        self.note_use(&sources, Use::Stored);
    }

    pub fn note_spent<'r>(&mut self, reads: impl IntoIterator<Item = &'r ReadId>) {
        for read in reads {
            self.reads[*read].is_spent = true;
            for key in self.keys_behind([read]) {
                self.reads[key].is_spent = true;
            }
        }
    }

    /// A result spends an old value, unless it sets that beside the new one.
    pub fn note_result(&mut self, sources: &BTreeSet<ReadId>) {
        let (new, mut old): (Vec<_>, Vec<_>) = sources.iter().partition(|read| self.flow.gap_after(**read).is_none());
        if effort::afford(old.len() * new.len()) {
            old.retain(|old| !new.iter().any(|new: &ReadId| self.reads[*new].place == self.reads[*old].place));
            self.note_spent(&old);
        }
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
                _ if self.reads[read].is_tally => {}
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

    /// Changes `table[key]`, where `held` is one of the places that the table may be.
    pub fn change_entry(
        &mut self,
        (table, held): (&Value<'t>, &Place<'t>),
        key: &Value<'t>,
        value: &Value<'t>,
        manner: Manner,
    ) {
        if self.flow.is_dead || self.given_up_at.is_some() {
            return;
        }
        self.judge_keys(table, key, &held.child(key.key));
        self.change(held.child(key.key), value, manner);
        if let Manner::Inserts = manner {
            self.flow.steps.insert(held.clone(), Trend::Inserts);
        }
        let extent = match manner {
            Manner::Sets if value.key == Key::default() => Extent::Resizing,
            Manner::Sets => Extent::Entry,
            Manner::Inserts => Extent::Resizing,
            Manner::Edits { .. } => Extent::Shift,
            Manner::Clears => Extent::Clearing,
        };
        self.note_edit(table, held.child(key.key), extent);
        if !matches!(manner, Manner::Inserts) {
            self.note_replacement(&held.child(key.key), value);
        }
        self.note_home(value, &held.child(key.key));
    }

    pub fn change(&mut self, place: Place<'t>, value: &Value<'t>, manner: Manner) {
        if self.flow.is_dead || self.given_up_at.is_some() {
            return;
        }
        self.charge(self.flow.size());
        // A call to the handler's own object runs as a handler of its own, and not as part of the branch.
        if let Some((branch, _)) = self.branches.running.filter(|_| self.deed != Deed::Call) {
            self.branches.changes.push((branch, place.clone()));
        }
        let checked = self.outdated_read_of(&place, |read| !self.reads[read].is_tally);
        let clears_flag = self.flow.owns(&place)
            && value.formula.is_some()
            && [Key::default(), Key::constant(false)].contains(&value.key);
        if !clears_flag {
            self.note_sequel(Sequel::Change(place.symbol()));
        }
        self.changed.insert(place.clone());
        if matches!(self.deed, Deed::Write | Deed::Call) {
            self.changed_by_letter.entry(place.clone()).or_default();
        }
        let is_in_place = match manner {
            Manner::Inserts => true,
            Manner::Edits { is_in_place } => is_in_place,
            Manner::Clears => false,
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
        let trend = match manner {
            // A list that is built anew from its own entries is taken to lack some.
            Manner::Sets if is_in_place && value.tables().next().is_some() && value.places().next().is_none() => {
                Trend::Removes
            }
            Manner::Sets => value.trend,
            Manner::Inserts => Trend::Inserts,
            Manner::Edits { .. } | Manner::Clears => Trend::Removes,
        };
        // What it makes of the place itself is judged below.
        let is_its_own = |read: &Read<'t>| place.holds(&read.place) || (!is_in_place && read.may_see(&place));
        let mut stored = self.sources_in(value);
        stored.retain(|read| !is_its_own(&self.reads[*read]));
        self.note_spent(&stored);
        self.judge_spent(Mistake::StoresOldValue, &stored, false);
        if is_in_place {
            self.judge_update(&place, value, trend);
        } else {
            self.judge_overwrite(&place, value, checked);
        }
        // `x = x or 0` takes nothing, nor does storing a table in its own place.
        let first = value.formula().first_choice();
        let is_first = |read: &Read<'t>| read.place == place && read.formula == first;
        if is_in_place && value.sources.iter().any(|read| is_first(&self.reads[*read])) {
            return;
        }
        self.note_late_change(&place, trend);
        // A search may remove what it finds in any round.
        if trend != Trend::Removes {
            self.flow.note_undoing(trend, |read| self.reads[read].may_see(&place));
        }
        self.flow.note_action(trend, |read| self.reads[read].is_changed_by(&place));
        self.flow.steps.remove(&place);
        if is_in_place && matches!(trend, Trend::Adds(_) | Trend::Subtracts(_)) {
            self.flow.steps.insert(place.clone(), trend);
        }
        if !is_in_place && matches!(manner, Manner::Sets) {
            self.flow.note_set(place);
        }
    }

    fn note_late_change(&mut self, place: &Place<'t>, trend: Trend) {
        for (id, gap) in Vec::from_iter(self.flow.old()) {
            let read = &self.reads[id];
            // What is only passed on whole may be no table at all, so an edit inside it must name it in the same way.
            let is_unnamed = read.depth == ALL
                && place.0.len() > read.place.0.len()
                && read.place.0.iter().zip(&*place.0).any(|(read, key)| read.is_constant && !key.is_constant);
            if !read.is_changed_by(place)
                || is_unnamed
                || self.flow.action_on(id).is_some()
                || read.made_by.is_some_and(|step| trend.undoes(step))
                || self.earlier_rounds.iter().any(|round| round.contains(&id))
            {
                continue;
            }
            if self.later.is_none() {
                self.reads[id].is_spent |= read.is_question && !(read.is_tested() && self.is_searched_anew(id));
                self.reads[id].late_change.get_or_insert((place.clone(), self.line, gap));
            } else if !self.has_own_test_of(place) {
                self.reads[id].is_changed_by_later = true;
            }
        }
    }

    fn judge_overwrite(&mut self, place: &Place<'t>, value: &Value<'t>, checked: Option<(ReadId, Gap)>) {
        let (_, mut kept) = self.by_age(value);
        kept.retain(|(read, gap)| gap.kind.lets_handlers_in() || self.reads[*read].may_see(place));
        let written_back = kept.iter().find(|(read, _)| self.reads[*read].may_see(place)).copied();
        if let Some(old) = written_back.or(checked.filter(|_| !self.flow.owns(place))) {
            let tests = self.outdated_reads_of(place, |_| self.later.is_some());
            let drafts = tests.flat_map(|(read, _)| self.reasons_from(read, None)).collect();
            self.fault(Mistake::Overwrites, place, old, drafts);
        } else if let Some(old) = kept.first() {
            self.fault(Mistake::CopiesOldValue, place, *old, Vec::new());
        }
    }

    /// An update in place loses no other, but two that one test has let through may take the last apple twice.
    fn judge_update(&mut self, place: &Place<'t>, value: &Value<'t>, trend: Trend) {
        let (_, kept) = self.by_age(value);
        // Having taken an apple at once, a handler may put one back later.
        let is_undone = |walk: &Self, read| walk.flow.action_on(read).is_some_and(|first| trend.undoes(first));
        // To fetch a table tells nothing of its entries.
        let is_fetch = |read: &Read<'t>| read.depth == 0 && read.place == *place && value.tables().next().is_some();
        let decides = |read: ReadId| {
            let old = &self.reads[read];
            old.is_tested() && !is_fetch(old) && !is_undone(self, read) && !self.is_searched_anew(read)
        };
        let tested = self.outdated_read_of(place, decides).filter(|_| !self.flow.owns(place));
        let amount = kept.into_iter().find(|(read, _)| self.reads[*read].place == *place && !is_undone(self, *read));
        if let Some(old) = tested.or(amount) {
            let tests = self.outdated_reads_of(place, |read| amount.is_none() && decides(read));
            let drafts = tests.flat_map(|(read, _)| self.reasons_from(read, Some(value))).collect();
            self.fault(Mistake::TrustsOldRead, place, old, drafts);
        }
    }

    /// Two handlers that have read one debt would both pay it, unless each took it out of the state before its gap.
    pub fn judge_sent(&mut self, value: &Value<'t>) {
        let sources = self.sources_in(value);
        self.judge_spent(Mistake::SendsOldValue, &sources, true);
    }

    /// The same for a value that only says where an effect goes. A loop may go through the members that it found at its start.
    pub fn judge_target(&mut self, mistake: Mistake, value: &Value<'t>) {
        let mut sources = self.sources_in(value);
        sources.retain(|read| self.loop_start.is_none() || !self.reads[*read].is_of_members());
        self.judge_spent(mistake, &sources, true);
    }

    /// Two handlers that have read one order number would both file under it.
    fn judge_keys(&mut self, table: &Value<'t>, key: &Value<'t>, place: &Place<'t>) {
        if effort::afford(table.size() + key.size() + self.flow.size() / 8) && !self.flow.owns(place) {
            let sources = &self.keys_behind(&table.sources) | &key.sources;
            self.note_spent(&self.choosers_of(&Value { sources: sources.clone(), ..key.clone() }));
            self.judge_target(Mistake::UsesOldKey, &Value { sources, ..Value::default() });
        }
    }

    /// For the reads that a lasting step is made from. An old one is a fault if the handler changes its place too late, and one
    /// that `is_passed_on` is a fault in any case. That excepts a value which the handler has made itself, or which has only led to this one.
    fn judge_spent(&mut self, mistake: Mistake, sources: &BTreeSet<ReadId>, is_passed_on: bool) {
        let mut keys = self.keys_behind(sources);
        keys.retain(|key| !self.reads[*key].is_of_members());
        for &id in sources.union(&keys) {
            let Some(gap) = self.flow.gap_after(id).filter(|_| self.flow.action_on(id).is_none()) else { continue };
            let (read, known) = (&self.reads[id], self.faults.len());
            let is_sure = is_passed_on && sources.contains(&id) && !read.is_tally && read.made_by.is_none();
            if is_sure || gap.kind.lets_handlers_in() {
                self.fault(mistake, &read.place.clone(), (id, gap), Vec::new());
            }
            if !is_sure {
                self.suspicions.extend(self.faults.drain(known..));
            }
        }
    }

    /// At the end of a handler's walk, when all that it does with each read is known.
    pub fn settle_faults(&mut self) -> Vec<Fault<'t>> {
        let is_borne_out = |read: &Read| read.late_change.is_some() || read.is_changed_by_later;
        let suspicions = mem::take(&mut self.suspicions).into_iter().filter(|it| is_borne_out(&self.reads[it.read]));
        let spent = self.reads.iter().enumerate().filter(|(_, it)| it.is_spent && it.made_by.is_none());
        let late = spent.filter_map(|(read, it)| {
            let ((place, line, gap), (reasons, drafts)) = (it.late_change.clone()?, Default::default());
            let (mistake, deed, stage) = (Mistake::TakesLate, Deed::Change, Stage::Own);
            Some(Fault { mistake, deed, place, line, read, gap, stage, reasons, drafts })
        });
        let mut faults = Vec::from_iter(mem::take(&mut self.faults).into_iter().chain(late).chain(suspicions));
        for fault in &mut faults {
            fault.reasons = fault.drafts.drain(..).map(|draft| self.settle_reason(draft)).collect();
            if fault.reasons.is_empty() {
                fault.reasons.push(Reason::unknown());
            }
        }
        faults
    }

    fn fault(&mut self, mistake: Mistake, place: &Place<'t>, (read, gap): (ReadId, Gap), drafts: Vec<Draft>) {
        self.charge(8 + drafts.len());
        if self.given_up_at.is_some() || self.is_free_of(read, place) {
            return;
        }
        let (deed, line, stage) = (self.deed, self.line, if self.later.is_some() { Stage::Later } else { Stage::Own });
        let fault = Fault { mistake, deed, place: place.clone(), line, read, gap, stage, reasons: Vec::new(), drafts };
        match self.branches.running.filter(|_| gap.kind == GapKind::BetweenBranches) {
            Some((branch, _)) => self.branches.faults.push((branch, fault)),
            None => self.faults.push(fault),
        }
    }

    /// A read of this place from before a gap, which may be why the handler changes it. What the code around a
    /// `world.all` has checked holds for all its branches together.
    fn outdated_read_of(&self, place: &Place<'t>, counts: impl Fn(ReadId) -> bool) -> Option<(ReadId, Gap)> {
        self.outdated_reads_of(place, counts).max_by_key(|(read, gap)| (gap.kind, self.reads[*read].place.0.len()))
    }

    fn outdated_reads_of(
        &self,
        place: &Place<'t>,
        counts: impl Fn(ReadId) -> bool,
    ) -> impl Iterator<Item = (ReadId, Gap)> {
        let first_of_branch = self.branches.running.map_or(0, |(_, read)| read);
        let is_own =
            move |(read, gap): &(ReadId, Gap)| gap.kind != GapKind::BetweenBranches || *read >= first_of_branch;
        let outdated = self.flow.current().filter_map(|(read, gap)| Some((read, gap?)));
        outdated.filter(is_own).filter(|(read, _)| !self.is_free_of(*read, place)).filter(move |(read, _)| {
            self.reads[*read].may_see(place) && counts(*read) && !self.is_used_anew(*read, place)
        })
    }

    /// Whether this round of a loop changes the place for its own reasons, and not because an earlier round made the read.
    /// It has used the value, and no test of anything else, such as the round's number, decides the change.
    fn is_used_anew(&self, read: ReadId, place: &Place<'t>) -> bool {
        if !self.flow.is_of_earlier_round(read) || effort::is_spent() || !effort::afford(self.flow.size()) {
            return false;
        }
        let (earlier, mut used) = (&self.reads[read], self.flow.used.keys().map(|used| &self.reads[*used]));
        let mut conditions = self.flow.conditions.iter().filter(|(reads_before, _)| *reads_before > read);
        let decides_alone = conditions.all(|(_, it)| it.sources.iter().any(|read| self.reads[*read].may_see(place)));
        decides_alone && used.any(|used| used.shows_as_much(earlier, place))
    }

    pub fn end_branches(&mut self) {
        let Branches { changes, faults, .. } = mem::take(&mut self.branches);
        for (branch, fault) in faults {
            self.charge(changes.len());
            let is_rival = |(by, place): &(usize, Place<'t>)| *by != branch && self.reads[fault.read].may_see(place);
            if self.given_up_at.is_none() && changes.iter().any(is_rival) {
                self.faults.push(fault);
            }
        }
        self.flow.end_branches();
    }
}
