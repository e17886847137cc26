//! What a handler has done on the paths that lead to one point in its code.

use super::reasons::{TestId, Way};
use super::values::{Cell, Line, Outcome, Place, ReadId, Symbol, Trend, Value, Variable};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum GapKind {
    /// A wait in a branch of `world.all`, which lets in only the other branches.
    BetweenBranches,
    /// Any other that holds the object.
    Holding,
    Lock,
    Sleep,
}

impl GapKind {
    pub fn lets_handlers_in(self) -> bool {
        self > GapKind::Holding
    }
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Gap {
    pub kind: GapKind,
    pub line: Line,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Use {
    Tested,
    Stored,
    /// To a function of `world`.
    Given,
}

/// How a read may bear on what the handler does next, apart from the values that are made from it.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Bearing {
    Unknown,
    /// It has gone into a condition, and the handler is here because that came out this way.
    Tested(Symbol),
    /// An earlier round of a loop has used it.
    EarlierRound,
    /// It has been made again, or has only led to another read.
    Superseded,
}

#[derive(Clone, Default)]
pub struct Flow<'t> {
    /// No path leads here.
    pub is_dead: bool,
    /// On some path.
    pub has_traded_or_waited: bool,
    /// On every path, as are the next two. An effect here is a trade, a write or a call.
    pub has_had_effect: bool,
    pub has_traded_in_turn: bool,
    /// A gap has followed the reads before this one.
    pub first_read_since_gap: ReadId,
    /// The variables that have been assigned since they were declared.
    pub assigned: BTreeMap<Cell, Value<'t>>,
    /// The reads on any path, each with the gap that has followed it.
    reads: BTreeMap<(ReadId, Bearing), Option<Gap>>,
    /// The reads that the handler has used on every path since its last gap, each with the uses that all paths share.
    pub used: BTreeMap<ReadId, BTreeSet<(Use, Line)>>,
    /// The reads whose place the handler has changed before any gap, on every path that has made them.
    acted_on: BTreeMap<ReadId, Trend>,
    /// The outcomes of `if`s that hold on every path, each with the number of reads that came before it.
    pub conditions: BTreeSet<(ReadId, Outcome)>,
    /// The tests of reads on any path.
    pub ways: BTreeMap<TestId, Way>,
    /// The places that the handler has moved by a step since its last gap, on every path.
    pub steps: BTreeMap<Place<'t>, Trend>,
    /// The places that the handler has set on every path.
    own_places: BTreeSet<Place<'t>>,
    /// Those that it has set on every path that has had a gap, if any has.
    own_across_gaps: Option<BTreeSet<Place<'t>>>,
}

impl<'t> Flow<'t> {
    pub fn dead() -> Flow<'t> {
        Flow { is_dead: true, ..Flow::default() }
    }

    pub fn size(&self) -> usize {
        self.reads.len()
            + self.used.values().map(|uses| 1 + uses.len()).sum::<usize>()
            + self.acted_on.len()
            + (self.ways.len() + self.steps.len()) / 2
            + self.conditions.iter().map(|(_, outcome)| 1 + outcome.sources.len()).sum::<usize>()
            + self.own_places.len()
            + self.own_across_gaps.as_ref().map_or(0, BTreeSet::len)
            + self.assigned.values().map(|value| 1 + value.size()).sum::<usize>()
    }

    /// Adds the paths of another.
    pub fn join(&mut self, mut other: Flow<'t>, variables: &[Variable<'t>]) {
        if self.is_dead {
            *self = other;
            return;
        }
        if other.is_dead {
            return;
        }
        self.has_traded_or_waited |= other.has_traded_or_waited;
        self.has_had_effect &= other.has_had_effect;
        self.has_traded_in_turn &= other.has_traded_in_turn;
        self.first_read_since_gap = self.first_read_since_gap.min(other.first_read_since_gap);
        for (cell, value) in &mut self.assigned {
            value.absorb(other.assigned.remove(cell).unwrap_or_else(|| variables[*cell].value.clone()));
        }
        for (cell, mut value) in std::mem::take(&mut other.assigned) {
            value.absorb(variables[cell].value.clone());
            self.assigned.insert(cell, value);
        }
        let acted_on = self.acted_on.iter().chain(&other.acted_on).filter_map(|(&read, &trend)| {
            let (own, others) = (self.action_if_read(read, trend)?, other.action_if_read(read, trend)?);
            Some((read, if own == others { own } else { Trend::Unknown }))
        });
        self.acted_on = acted_on.collect();
        self.conditions.retain(|condition| other.conditions.contains(condition));
        for (test, way) in other.ways {
            self.ways.entry(test).or_insert(way).take_if(|own| Some(*own) != way);
        }
        self.steps.retain(|place, trend| other.steps.get(place) == Some(trend));
        other.reads.into_iter().for_each(|(read, gap)| self.put(read, gap));
        self.used.retain(|read, _| other.used.contains_key(read));
        for (read, uses) in &mut self.used {
            uses.retain(|it| other.used[read].contains(it));
        }
        self.own_places.retain(|place| other.own_places.contains(place));
        let own_across_gaps = self.own_across_gaps.take().into_iter().chain(other.own_across_gaps);
        self.own_across_gaps = own_across_gaps.reduce(|own, others| &own & &others);
    }

    /// Paths that have not made the read agree with the `others`.
    fn action_if_read(&self, read: ReadId, others: Trend) -> Option<Trend> {
        if self.has_made(read) { self.action_on(read) } else { Some(others) }
    }

    pub fn has_made(&self, read: ReadId) -> bool {
        self.reads.range((read, Bearing::Unknown)..=(read, Bearing::Superseded)).next().is_some()
    }

    /// A change can be undone only once.
    pub fn note_undoing(&mut self, trend: Trend, is_of_its_place: impl Fn(ReadId) -> bool) {
        for (read, first) in &mut self.acted_on {
            if trend.undoes(*first) && is_of_its_place(*read) {
                *first = Trend::Unknown;
            }
        }
    }

    pub fn note_action(&mut self, trend: Trend, is_of_its_place: impl Fn(ReadId) -> bool) {
        let new = self.current().filter(|(read, _)| self.gap_after(*read).is_none() && is_of_its_place(*read));
        self.acted_on.extend(Vec::from_iter(new.map(|(read, _)| (read, trend))));
    }

    /// What lies in a table that the handler has taken out of the state is taken too.
    pub fn inherit_action(&mut self, read: ReadId, table: ReadId) {
        self.acted_on.extend(self.action_on(table).map(|trend| (read, trend)));
    }

    pub fn action_on(&self, read: ReadId) -> Option<Trend> {
        self.acted_on.get(&read).copied()
    }

    pub fn note_set(&mut self, place: Place<'t>) {
        if let Some(own) = &mut self.own_across_gaps {
            own.insert(place.clone());
        }
        self.own_places.insert(place);
    }

    pub fn owns(&self, place: &Place<'t>) -> bool {
        self.own_across_gaps.iter().flatten().any(|own| own.holds(place))
    }

    fn put(&mut self, read: (ReadId, Bearing), gap: Option<Gap>) {
        let known = self.reads.entry(read).or_default();
        *known = gap.max(*known);
    }

    /// A read inside a table that was fetched before a gap is as old as that table.
    pub fn note_read(&mut self, read: ReadId, gap: Option<Gap>) {
        self.put((read, Bearing::Unknown), gap);
    }

    pub fn pass_through(&mut self, read: ReadId) {
        if let Some(gap) = self.reads.remove(&(read, Bearing::Unknown)) {
            self.put((read, Bearing::Superseded), gap);
        }
    }

    pub fn gap_after(&self, read: ReadId) -> Option<Gap> {
        self.reads.range((read, Bearing::Unknown)..=(read, Bearing::Superseded)).filter_map(|(_, gap)| *gap).max()
    }

    /// The reads since which other handlers may have run.
    pub fn old(&self) -> impl Iterator<Item = (ReadId, Gap)> {
        self.reads.iter().filter_map(|((read, _), gap)| Some((*read, gap.filter(|gap| gap.kind.lets_handlers_in())?)))
    }

    /// The reads that may still decide what the handler does.
    pub fn current(&self) -> impl Iterator<Item = (ReadId, Option<Gap>)> {
        let current = self.reads.iter().filter(|((_, bearing), _)| *bearing != Bearing::Superseded);
        current.map(|((read, _), gap)| (*read, *gap))
    }

    /// Whether it counts only as something that an earlier round has used.
    pub fn is_of_earlier_round(&self, read: ReadId) -> bool {
        self.reads.range((read, Bearing::Unknown)..(read, Bearing::EarlierRound)).next().is_none()
    }

    pub fn pass(&mut self, gap: Gap) {
        (self.has_traded_or_waited, self.has_traded_in_turn) = (true, false);
        self.first_read_since_gap = self.reads.last_key_value().map_or(0, |((read, _), _)| read + 1);
        if gap.kind != GapKind::BetweenBranches {
            self.used.clear();
        }
        self.steps.clear();
        self.own_across_gaps = Some(self.own_places.clone());
        let is_weaker = |known: &&mut Option<Gap>| known.is_none_or(|known| known.kind == GapKind::BetweenBranches);
        self.reads.values_mut().filter(is_weaker).for_each(|known| *known = Some(gap).max(*known));
    }

    /// The code around a `world.all` has not been passed by the branches, which are its own work.
    pub fn end_branches(&mut self) {
        for gap in self.reads.values_mut() {
            *gap = gap.filter(|gap| gap.kind != GapKind::BetweenBranches);
        }
    }

    fn supersede_if(&mut self, is_made_again: impl Fn(ReadId, Bearing) -> bool) {
        let made_again: Vec<_> =
            self.reads.extract_if(.., |(read, bearing), _| is_made_again(*read, *bearing)).collect();
        made_again.into_iter().for_each(|((read, _), gap)| self.put((read, Bearing::Superseded), gap));
    }

    pub fn supersede(&mut self, reads: Range<ReadId>) {
        self.supersede_if(|read, _| reads.contains(&read));
    }

    pub fn supersede_earlier_rounds(&mut self, is_repeated: impl Fn(ReadId) -> bool) {
        self.supersede_if(|read, bearing| bearing == Bearing::EarlierRound && is_repeated(read));
    }

    /// Begins a round of a loop, whose earlier rounds have made these reads.
    pub fn begin_round(&mut self, reads: Range<ReadId>, is_used: impl Fn(ReadId) -> bool) {
        let is_current = |read, bearing| reads.contains(&read) && bearing != Bearing::Superseded;
        for ((read, _), gap) in Vec::from_iter(self.reads.extract_if(.., |it, _| is_current(it.0, it.1))) {
            self.put((read, if is_used(read) { Bearing::EarlierRound } else { Bearing::Superseded }), gap);
        }
    }

    /// Takes the path on which a condition has come out one way. If it has no value from before a gap, it replaces any
    /// earlier test that was spelled the same and came out the same.
    pub fn take_outcome(&mut self, Outcome { symbol, sources, .. }: &Outcome) {
        if sources.is_empty() || sources.iter().any(|read| self.gap_after(*read).is_some()) {
            return;
        }
        let test = Bearing::Tested(*symbol);
        self.supersede_if(|_, bearing| bearing == test);
        for read in sources {
            self.reads.remove(&(*read, Bearing::Unknown));
            self.put((*read, test), None);
        }
    }
}
