//! The tests that have let a handler come to a change, in a form that a node can `retest`.

use super::changes::Read;
use super::effort;
use super::flow::Use;
use super::formula::{Formula, Operation};
use super::values::{Outcome, ReadId, Symbol, Value, symbol_of};
use super::walk::Walk;
use lanternfall_luau::syntax::Binary;
use lanternfall_model::Packed;
use std::collections::BTreeSet;

/// One test in the code, in whichever round of its loops.
pub type TestId = Symbol;
/// How a test has come out on all the paths that have made it. None if they differ.
pub type Way = Option<bool>;

/// What one test has found about a read.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub struct Reason {
    /// What was read.
    pub subject: Formula,
    pub condition: Formula,
    /// The handler may be here whether that was true or not, so it only has to be as it was.
    pub is_either_way: bool,
    /// If either of these is true, the change is harmless even so. It is a step inside its own bounds, and nothing else follows the test.
    pub is_within_bounds: Option<Formula>,
    /// Or the handler acted on the test at once, and no number of such steps could fail that, as when it gives back more than it took.
    pub leads_away: Option<Formula>,
}

impl Reason {
    /// One that no change leaves standing.
    pub fn unknown() -> Reason {
        let unknown = Formula::unknown(());
        Reason {
            subject: unknown.clone(),
            condition: unknown,
            is_either_way: false,
            is_within_bounds: None,
            leads_away: None,
        }
    }
}

fn narrower(found: &[Outcome; 2]) -> &Outcome {
    found.iter().min_by_key(|it| it.formula.parts().len()).expect("there are two")
}

/// A reason, and what only the end of the walk can say about it.
pub struct Draft {
    reason: Reason,
    test: TestId,
    /// The other reads that have gone into its condition.
    others: Vec<ReadId>,
}

/// Something that lasts, and that follows a test on some path.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub enum Sequel {
    /// Of the place with this symbol.
    Change(Symbol),
    Result(Formula),
    Other,
}

impl<'t> Walk<'t> {
    /// `outcomes` are what follows if it is false, and if it is true.
    pub fn note_test(&mut self, condition: &Value, outcomes: &[Vec<Outcome>; 2]) -> TestId {
        let test = symbol_of((self.line, condition.formula(), self.loop_start.ok_or_else(|| self.unknown().symbol)));
        self.charge(condition.sources.len() * (4 + condition.sources.len() + outcomes[0].len() + outcomes[1].len()));
        for read in condition.sources.iter().take_while(|_| self.given_up_at.is_none()) {
            let about_it = |outcomes: &Vec<Outcome>| {
                outcomes.iter().filter(|it| it.sources.contains(read)).cloned().reduce(|all, it| Outcome {
                    formula: all.formula.binary(Binary::And, it.formula),
                    sources: &all.sources | &it.sources,
                    ..all
                })
            };
            let found =
                [false, true].map(|way| about_it(&outcomes[usize::from(way)]).unwrap_or(condition.outcome(way)));
            self.reads[*read].tests.insert(test, found);
        }
        test
    }

    /// For a test whose paths the walk does not tell apart.
    pub fn note_possible_test(&mut self, condition: &Value) {
        if !condition.sources.is_empty() {
            self.note_possible_use(&condition.sources, Use::Tested);
            let test = self.note_test(condition, &Default::default());
            self.flow.ways.insert(test, None);
        }
    }

    /// The same, where it does not know the condition either.
    pub fn note_unknown_test(&mut self, sources: BTreeSet<ReadId>) {
        self.note_possible_test(&Value { sources, ..Value::default() });
    }

    /// The next step raises if this value is nil, and so tests the keys by which it was looked up.
    pub fn require(&mut self, value: &Value<'t>) {
        if !value.chosen_by.is_empty() && !value.formula().goes_round_a_list() {
            let formula = value.formula().binary(Binary::NotEqual, Formula::constant(Packed::NIL));
            self.assert(&Value { sources: value.chosen_by.clone(), ..Value::worked_out(formula) });
        }
    }

    /// The reads on which it depends whether a table has this key. A loop's members, and a draw among them, are no such test.
    pub fn choosers_of(&self, key: &Value<'t>) -> BTreeSet<ReadId> {
        let is_any_member =
            || key.formula().parts().iter().any(|it| [Formula::loop_key(), Formula::draw()].contains(it));
        if key.sources.is_empty() || !effort::afford(key.sources.len()) || is_any_member() {
            return BTreeSet::new();
        }
        key.sources.iter().copied().filter(|read| !self.is_of_loop(&self.reads[*read])).collect()
    }

    pub fn is_of_loop(&self, read: &Read) -> bool {
        read.is_tally || read.place.0.iter().any(|key| self.loop_keys.contains(&key.symbol))
    }

    /// What the paths to here have found about a read. `update` is the value that its place now gets.
    pub fn reasons_from(&self, read: ReadId, update: Option<&Value<'t>>) -> impl Iterator<Item = Draft> {
        let Read { tests, formula: subject, .. } = &self.reads[read];
        let is_within_bounds = update
            .and_then(|it| it.formula().without_step(subject))
            .map(|it| it.binary(Binary::Equal, subject.clone()));
        let step_back = update.filter(|_| self.flow.action_on(read).is_some()).map(Value::formula);
        tests.iter().filter_map(move |(test, found)| {
            let way = *self.flow.ways.get(test)?;
            let Outcome { formula, sources, .. } = way.map_or(narrower(found), |way| &found[usize::from(way)]);
            let leads_away = step_back.clone().zip(formula.is_floor_of(subject)).map(|(update, is_floor)| {
                update.binary(if is_floor { Binary::Greater } else { Binary::Less }, subject.clone())
            });
            let (subject, condition, is_within_bounds) = (subject.clone(), formula.clone(), is_within_bounds.clone());
            effort::afford(4 + sources.len()).then(|| Draft {
                others: sources.iter().copied().filter(|other| self.reads[*other].formula != subject).collect(),
                reason: Reason { subject, condition, is_either_way: way.is_none(), is_within_bounds, leads_away },
                test: *test,
            })
        })
    }

    /// Whether an old read was a loop's, and the same search has been made since, with the same outcomes.
    pub fn is_searched_anew(&self, old: ReadId) -> bool {
        let gist = |draft: Draft| (draft.reason.condition, draft.reason.is_either_way);
        let new = self.flow.used.keys().filter(|new| self.reads[**new].sees_the_same(&self.reads[old]));
        let new = new.filter(|new| self.reads[**new].search == self.reads[old].search);
        self.is_of_loop(&self.reads[old]) && effort::afford(self.flow.used.len()) && {
            let found = BTreeSet::from_iter(new.flat_map(|new| self.reasons_from(*new, None)).map(gist));
            self.reasons_from(old, None).all(|draft| found.contains(&gist(draft)))
        }
    }

    pub fn note_sequel(&mut self, sequel: Sequel) {
        self.charge(self.flow.ways.len());
        for test in self.flow.ways.keys() {
            let sequels = self.sequels.entry(*test).or_default();
            if sequels.len() <= 2 {
                sequels.insert(sequel.clone());
            }
        }
    }

    pub fn note_end(&mut self, result: Option<&Value>) {
        let formula = result.map_or_else(|| Formula::constant(Packed::NIL), Value::formula);
        let is_vague = |it: &&Formula| {
            matches!(it.operation(), Operation::Unknown(_) | Operation::Something(_) | Operation::Literal { .. })
        };
        let is_old = |read: &ReadId| self.flow.gap_after(*read).is_some();
        let may_vary = formula.parts().iter().any(is_vague) || result.is_some_and(|it| it.sources.iter().any(is_old));
        self.note_sequel(if may_vary { Sequel::Other } else { Sequel::Result(formula) });
    }

    /// At the end of a handler's walk.
    pub fn settle_reason(&self, Draft { mut reason, test, others }: Draft) -> Reason {
        let sequels = Vec::from_iter(self.sequels.get(&test).into_iter().flatten());
        if !matches!(sequels[..], [Sequel::Change(_)] | [Sequel::Change(_), Sequel::Result(_)]) {
            reason.is_within_bounds = None;
        }
        // A node knows the other values only as the handler last saw them.
        let is_lost = |other: &ReadId| self.changed.iter().any(|place| self.reads[*other].may_see(place));
        let is_known = effort::afford(others.len() * self.changed.len()) && !others.iter().any(is_lost);
        if !is_known || !reason.condition.parts().contains(&&reason.subject) {
            reason.condition = Formula::unknown(());
        }
        reason
    }
}
