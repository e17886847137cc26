//! Follows a script's statements along all their paths at once.

use super::changes::{ALL, Branches, Deed, Fault, Read};
use super::effort;
use super::flow::{Flow, Gap, Use};
use super::formula::{Formula, Operation};
use super::kept::Kept;
use super::later::Later;
use super::reasons::{Sequel, TestId};
use super::shifts::Shifts;
use super::stale_edits::StaleEdits;
use super::values::{
    Cell, Closure, Key, Line, Outcome, Place, ReadId, Referent, Scope, Symbol, Table, TableId, Value, Values, Variable,
    symbol_of,
};
use lanternfall_luau::syntax::{Block, Expression, Form, Function, Local, Statement};
use std::collections::{BTreeMap, BTreeSet};
use std::mem;
use std::ops::Range;

/// For a script's top-level code, and again for each handler.
pub const STEPS_MAX: usize = 50_000;
/// Of statements and expressions, through all the functions that are inlined. It keeps the walk to a small stack.
const DEPTH_MAX: usize = 200;
/// How many entries of a set or a map can be copied or searched in the time of one step.
const ENTRIES_PER_STEP: usize = 8;

/// Which waits count as gaps.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Waits {
    /// Those that let other handlers in, and do not spell that out.
    #[default]
    Open,
    /// Those whose `hold` is computed too, for a handler in which one may have been nil.
    Unsure,
    /// All that may let other handlers in, whatever they spell out. Only `kept` tables are judged by these.
    Opening,
    /// Those that hold the object too, for a release's handler.
    All,
    /// Those that end a turn, for a script whose tables last only that long.
    Turns,
}

/// The paths that have left the innermost loop or function early.
pub struct Exits<'t> {
    broken: Flow<'t>,
    continued: Flow<'t>,
    pub returned: Flow<'t>,
    pub results: Option<Values<'t>>,
}

impl Default for Exits<'_> {
    fn default() -> Self {
        Exits { broken: Flow::dead(), continued: Flow::dead(), returned: Flow::dead(), results: None }
    }
}

#[derive(Default)]
pub struct Walk<'t> {
    pub waits: Waits,
    pub flow: Flow<'t>,
    pub scope: Scope,
    pub line: Line,
    pub varargs: Values<'t>,
    pub exits: Exits<'t>,
    /// The paths on which an error has been raised inside the innermost `pcall`, if there is one.
    pub raised: Option<Flow<'t>>,
    /// The functions that are being walked.
    pub calls: Vec<&'t Function>,
    pub branches: Branches<'t>,
    /// The first read of the outermost loop that is being walked.
    pub loop_start: Option<ReadId>,
    /// The symbols of the keys and counters that loops have given their rounds.
    pub loop_keys: BTreeSet<Symbol>,
    /// For each loop that is being walked, the reads of its earlier rounds.
    pub earlier_rounds: Vec<Range<ReadId>>,
    pub later: Option<Later>,
    /// What a running handler would be seen to do at this point.
    pub deed: Deed,

    pub variables: Vec<Variable<'t>>,
    /// By file and name.
    pub globals: BTreeMap<(usize, Symbol), Cell>,
    pub tables: Vec<Table<'t>>,
    /// So many of those were made by top-level code, and handlers cannot change them.
    pub constant_tables: usize,
    /// Each table that has been stored into, in order.
    pub edits: Vec<TableId>,
    pub closures: Vec<Closure<'t>>,
    pub reads: Vec<Read<'t>>,
    /// The two outcomes that follow from a true `and`, or from a false `or`.
    pub conjunctions: BTreeMap<(Symbol, BTreeSet<ReadId>), [Outcome; 2]>,
    pub modules: BTreeMap<&'t str, Value<'t>>,
    /// The module whose top-level code is being followed.
    pub loading: Option<&'t str>,
    pub handlers: Value<'t>,

    pub faults: Vec<Fault<'t>>,
    /// These are faults if the handler turns out to change what it has read too late.
    pub suspicions: Vec<Fault<'t>>,
    /// Up to three for each.
    pub sequels: BTreeMap<TestId, BTreeSet<Sequel>>,
    /// Sums up the tests, assignments and exits of the present round of a `for`.
    pub search: Symbol,
    /// On any path.
    pub changed: BTreeSet<Place<'t>>,
    /// Those that a write or call to its own object changes, and whether a gap follows.
    pub changed_by_letter: BTreeMap<Place<'t>, bool>,
    pub shifts: Shifts<'t>,
    pub kept: Kept<'t>,
    /// Present in the walks that look for those.
    pub stale_edits: Option<StaleEdits<'t>>,
    /// The first that lets other handlers in.
    pub first_gap: Option<Gap>,
    /// It has stored into a table that the script has not made, and that is no part of the object.
    pub may_edit_event: bool,
    /// One operator has had values from both sides of a gap.
    pub compares_ages: bool,
    /// Where it has run out of steps or depth.
    pub given_up_at: Option<Line>,
    pub work: usize,
    pub depth: usize,
    pub unknowns: usize,
}

impl<'t> Walk<'t> {
    pub fn steps(&self) -> usize {
        self.work / ENTRIES_PER_STEP
    }

    pub fn charge(&mut self, entries: usize) {
        self.work += entries;
        if self.steps() > STEPS_MAX || effort::is_spent() {
            self.give_up();
        }
    }

    pub fn give_up(&mut self) {
        self.given_up_at.get_or_insert(self.line);
    }

    /// Takes one step down. Once the walk has given up, all of them return at once.
    pub fn nested<T: Default>(&mut self, work: impl FnOnce(&mut Self) -> T) -> T {
        self.charge(ENTRIES_PER_STEP);
        if self.depth == DEPTH_MAX {
            self.give_up();
        }
        if self.given_up_at.is_some() {
            return T::default();
        }
        self.depth += 1;
        let result = work(self);
        self.depth -= 1;
        result
    }

    /// A key that is surely equal only to itself.
    pub fn unknown(&mut self) -> Key<'t> {
        self.unknowns += 1;
        Key::computed(symbol_of(("unknown", self.unknowns)))
    }

    pub fn note_in_search(&mut self, step: impl std::hash::Hash) {
        self.search = symbol_of((self.search, step));
    }

    pub fn fork(&mut self) -> Flow<'t> {
        self.charge(2 * self.flow.size());
        self.flow.clone()
    }

    pub fn join(&mut self, other: Flow<'t>) {
        self.charge(other.size());
        self.flow.join(other, &self.variables);
    }

    /// Ends the present paths, and returns them together with `earlier`.
    pub fn leave_with(&mut self, earlier: Flow<'t>) -> Flow<'t> {
        self.join(earlier);
        mem::replace(&mut self.flow, Flow::dead())
    }

    /// Goes on where the condition is true, and returns the paths on which it is false.
    pub fn test(&mut self, condition: &Value) -> Flow<'t> {
        self.note_use(&condition.sources, Use::Tested);
        self.note_in_search(condition.formula());
        let mut otherwise = self.fork();
        let outcomes = [false, true].map(|way| self.outcomes(condition, way));
        let test = (!condition.sources.is_empty()).then(|| self.note_test(condition, &outcomes));
        for ((way, flow), outcomes) in [(false, &mut otherwise), (true, &mut self.flow)].into_iter().zip(outcomes) {
            flow.ways.extend(test.map(|test| (test, Some(way))));
            for outcome in outcomes {
                flow.take_outcome(&outcome);
                flow.conditions.insert((self.reads.len(), outcome));
            }
        }
        otherwise
    }

    /// Goes on where the condition is true, and raises where it is not.
    pub fn assert(&mut self, condition: &Value) {
        let failed = self.test(condition);
        self.note_sequel(Sequel::Other);
        if let Some(raised) = &mut self.raised {
            raised.join(failed, &self.variables);
        }
    }

    /// Every round passes a loop's own test, so that is no condition of any one round.
    fn test_of_loop(&mut self, condition: &Value) -> Flow<'t> {
        let conditions = self.flow.conditions.clone();
        let mut otherwise = self.test(condition);
        otherwise.conditions.clone_from(&conditions);
        self.flow.conditions = conditions;
        otherwise
    }

    /// Splits a condition, so that a handler need only repeat the part that bears on its change.
    fn outcomes(&mut self, condition: &Value, is_true: bool) -> Vec<Outcome> {
        let (mut unsplit, mut outcomes) = (vec![condition.outcome(is_true)], Vec::new());
        while let Some(outcome) = unsplit.pop().filter(|_| self.given_up_at.is_none()) {
            self.charge(1 + outcome.sources.len() + self.flow.size() / 8);
            match self.conjunctions.get(&(outcome.symbol, outcome.sources.clone())) {
                Some(parts) => unsplit.extend(parts.clone()),
                None => {
                    // An old tally is no old value, so a test with one can still repeat another.
                    let is_old_tally =
                        |read: &ReadId| self.reads[*read].is_tally && self.flow.gap_after(*read).is_some();
                    let sources = outcome.sources.iter().copied().filter(|read| !is_old_tally(read)).collect();
                    outcomes.push(Outcome { sources, ..outcome })
                }
            }
        }
        outcomes
    }

    pub fn declare(&mut self, name: Local, value: Value<'t>) -> Cell {
        self.charge(1 + value.size());
        self.variables.push(Variable { name, outer: self.scope, value });
        self.scope = Scope(Some(self.variables.len() - 1));
        self.variables.len() - 1
    }

    pub fn declare_all(&mut self, names: &[Local], values: &Values<'t>) {
        for (at, name) in names.iter().enumerate() {
            self.declare(*name, values.get(at).clone());
        }
    }

    pub fn block(&mut self, block: &'t Block) {
        let outer = self.scope;
        self.statements(block);
        self.scope = outer;
    }

    fn statements(&mut self, block: &'t Block) {
        for statement in block {
            if self.flow.is_dead || self.given_up_at.is_some() {
                return;
            }
            self.nested(|walk| walk.statement(statement));
        }
    }

    fn statement(&mut self, statement: &'t Statement) {
        match statement {
            Statement::TooDeep => self.give_up(),
            Statement::Do(block) => self.block(block),
            Statement::If(arms, otherwise) => self.choose(arms, otherwise),
            Statement::While(condition, body) => self.repeat_while(condition, body),
            Statement::Repeat(body, condition) => self.repeat_until(body, condition),
            Statement::NumericFor(name, bounds, body) => {
                let bounds = self.values(bounds);
                let sources = bounds.all().flat_map(|bound| &bound.sources).copied().collect();
                self.note_use(&sources, Use::Tested);
                self.note_unknown_test(sources.clone());
                bounds.all().for_each(|bound| self.require(bound));
                let counter = Value { sources, ..Value::default() }.with(Formula::loop_key());
                self.repeat_for(&[*name], (&Values::default(), &Value::default()), body, |walk| {
                    let key = walk.unknown();
                    walk.loop_keys.insert(key.symbol);
                    Values::of([Value { key, ..counter.clone() }])
                });
            }
            Statement::GenericFor(names, over, body) => {
                let over = self.values(over);
                let listed = self.list(&over);
                let has_iterator = over.get(0).referents.iter().any(|it| matches!(it, Referent::Closure(_)));
                let table = over.all().find(|it| it.places().next().is_some() && !has_iterator);
                let member = table.map(|table| Formula::new(Operation::Member, [table.formula()]));
                self.repeat_for(names, (&over, &listed), body, |walk| {
                    let mut entry = walk.next_entry(&over, &listed);
                    entry.rest.formula = member.clone().or(entry.rest.formula);
                    entry
                });
            }
            Statement::Break => {
                self.note_in_search("break");
                let earlier = mem::take(&mut self.exits.broken);
                self.exits.broken = self.leave_with(earlier);
            }
            Statement::Continue => {
                self.note_in_search("continue");
                let earlier = mem::take(&mut self.exits.continued);
                self.exits.continued = self.leave_with(earlier);
            }
            Statement::Return(results) => {
                let results = self.values(results);
                self.note_in_search(("leave", (self.calls.len() > 1).then(|| results.get(0).formula())));
                // The handler's result is sent whole.
                if self.calls.len() == 1 && !results.first.is_empty() {
                    let sources = self.look_into(results.get(0), ALL);
                    self.note_result(&sources);
                }
                self.finish(results);
            }
            Statement::Call(call) => _ = self.value(call),
            Statement::Declare(names, values) => {
                let values = self.values(values);
                self.declare_all(names, &values);
            }
            Statement::DeclareFunction(name, function) => {
                let cell = self.declare(*name, Value::default());
                self.variables[cell].value = self.closure(function);
            }
            Statement::Assign(targets, values) => self.assign_all(targets, values),
            Statement::Update(operator, target, value) => self.update(*operator, target, value),
        }
    }

    pub fn finish(&mut self, results: Values<'t>) {
        if self.flow.is_dead {
            return;
        }
        if self.calls.len() == 1 {
            self.note_end(results.first.first());
        }
        self.charge(self.exits.results.as_ref().map_or(0, Values::size));
        self.exits.results = self.exits.results.take().into_iter().chain([results]).reduce(Values::or);
        let earlier = mem::take(&mut self.exits.returned);
        self.exits.returned = self.leave_with(earlier);
    }

    fn choose(&mut self, arms: &'t [(Expression, Block)], otherwise: &'t Block) {
        let mut done = Flow::dead();
        for (condition, body) in arms {
            let condition = self.value(condition);
            let passed_over = self.test(&condition);
            self.block(body);
            done = self.leave_with(done);
            self.flow = passed_over;
        }
        self.block(otherwise);
        self.join(done);
    }

    fn repeat_while(&mut self, condition: &'t Expression, body: &'t Block) {
        let (first_read, mut last_test) = (self.reads.len(), 0..0);
        self.rounds(|walk| {
            let round_began = walk.reads.len();
            walk.flow.supersede(last_test.clone());
            let is_endless = matches!(condition.form, Form::Boolean(true));
            let condition = walk.value(condition);
            last_test = round_began..walk.reads.len();
            let ended = if is_endless { Flow::dead() } else { walk.test_of_loop(&condition) };
            walk.begin_round(first_read..round_began);
            walk.body(body);
            ended
        });
    }

    fn repeat_until(&mut self, body: &'t Block, condition: &'t Expression) {
        let first_read = self.reads.len();
        self.rounds(|walk| {
            walk.begin_round(first_read..walk.reads.len());
            walk.body(body);
            if walk.flow.is_dead {
                return Flow::dead();
            }
            let condition = walk.value(condition);
            let again = walk.test_of_loop(&condition);
            mem::replace(&mut walk.flow, again)
        });
    }

    fn repeat_for(
        &mut self,
        names: &[Local],
        (over, listed): (&Values<'t>, &Value<'t>),
        body: &'t Block,
        mut next: impl FnMut(&mut Self) -> Values<'t>,
    ) {
        let (tally, first_read) = (self.tally_of(listed), self.reads.len());
        let (variables, tables, mut is_left_at_once) = (self.variables.len(), self.tables.len(), false);
        let (before, first_edit, earlier_results) = (self.fork(), self.edits.len(), self.exits.results.take());
        let (outer_search, mut search) = (mem::take(&mut self.search), None);
        self.rounds(|walk| {
            let (ended, edits) = (walk.fork(), walk.edits.len());
            walk.begin_round(first_read..walk.reads.len());
            let values = next(walk);
            walk.declare_all(names, &values);
            walk.body(body);
            search.get_or_insert(walk.search);
            walk.judge_shifts(over, first_read);
            walk.count_round(&tally, &ended, (variables, tables, edits));
            is_left_at_once |= walk.flow.is_dead;
            ended
        });
        self.search = symbol_of((outer_search, search));
        self.charge(self.reads.len() - first_read);
        tally
            .iter()
            .copied()
            .chain(first_read..self.reads.len())
            .for_each(|read| _ = self.reads[read].search.get_or_insert(symbol_of(search)));
        // A round that leaves the loop has counted too.
        self.count_round(&tally, &before, (variables, tables, first_edit));
        let mut results = self.exits.results.take();
        results.iter_mut().flat_map(|it| &mut it.first).enumerate().for_each(|result| add_tally(result, &tally));
        self.exits.results = earlier_results.into_iter().chain(results).reduce(Values::or);
        // Such a loop asks whether its table is empty.
        if is_left_at_once {
            self.note_use(&tally, Use::Tested);
            self.note_unknown_test(tally);
        }
    }

    /// The reads that stand for the number of rounds over a listing.
    fn tally_of(&mut self, listed: &Value<'t>) -> BTreeSet<ReadId> {
        self.tallies_of(&listed.sources.iter().copied().filter(|read| self.reads[*read].depth == 1).collect())
    }

    /// The same reads again, for a value that only depends on them.
    pub fn tallies_of(&mut self, reads: &BTreeSet<ReadId>) -> BTreeSet<ReadId> {
        let reads =
            reads.iter().map(|read| (&self.reads[*read], self.flow.gap_after(*read))).filter(|it| !it.0.is_tally);
        let places = BTreeSet::from_iter(reads.map(|(read, gap)| (read.place.clone(), read.depth, gap)));
        let tally = BTreeSet::from_iter(places.into_iter().map(|(place, depth, gap)| self.read(place, depth, gap)));
        tally.iter().for_each(|read| self.reads[*read].is_tally = true);
        tally
    }

    /// All that a round has changed outside its loop is made from the number of rounds too, as after `count += 1`.
    fn count_round(
        &mut self,
        tally: &BTreeSet<ReadId>,
        before: &Flow<'t>,
        (variables, tables, edits): (usize, usize, usize),
    ) {
        let is_changed = |cell: &Cell, now: &Value| before.assigned.get(cell).is_none_or(|old| old.key != now.key);
        let add = |value: (usize, &mut Value)| add_tally(value, tally);
        if tally.is_empty() {
            return;
        }
        self.flow
            .assigned
            .range_mut(..variables)
            .filter(|(cell, now)| is_changed(cell, now))
            .map(|(_, now)| now)
            .enumerate()
            .for_each(add);
        for table in BTreeSet::from_iter(self.edits[edits..].iter().filter(|table| **table < tables)) {
            let Table { fields, others, .. } = &mut self.tables[*table];
            fields.values_mut().chain(others).take_while(|_| !effort::is_spent()).enumerate().for_each(add);
        }
    }

    fn begin_round(&mut self, earlier_reads: Range<ReadId>) {
        self.flow.begin_round(earlier_reads, |read| !self.reads[read].uses.is_empty());
    }

    /// Its locals stay in sight, for the condition of a `repeat`.
    fn body(&mut self, body: &'t Block) {
        self.statements(body);
        let continued = mem::replace(&mut self.exits.continued, Flow::dead());
        self.join(continued);
    }

    /// Walks a loop until a round hands nothing new to the next. A `round` returns the paths that end the loop.
    fn rounds(&mut self, mut round: impl FnMut(&mut Self) -> Flow<'t>) {
        let outer_broken = mem::replace(&mut self.exits.broken, Flow::dead());
        let outer_continued = mem::replace(&mut self.exits.continued, Flow::dead());
        let (scope, start) = (self.scope, (self.variables.len(), self.tables.len(), self.edits.len()));
        let (mut ended, mut carried) = (Flow::dead(), self.carried(start));
        let outer_start = self.loop_start;
        let first_read = self.reads.len();
        self.loop_start.get_or_insert(first_read);
        while !self.flow.is_dead && self.given_up_at.is_none() {
            self.earlier_rounds.push(first_read..self.reads.len());
            ended.join(round(self), &self.variables);
            self.earlier_rounds.pop();
            self.scope = scope;
            let known = carried.len();
            carried.extend(self.carried(start));
            // A round's reads are new even if their line has had others.
            carried.extend((self.reads.len() > first_read).then_some(Symbol::default()));
            if carried.len() == known {
                break;
            }
        }
        self.loop_start = outer_start;
        // A loop that has run no round has had nothing to use.
        let used = mem::replace(&mut self.flow, ended).used;
        let broken = mem::replace(&mut self.exits.broken, outer_broken);
        self.exits.continued = outer_continued;
        self.join(broken);
        let used = Vec::from_iter(used.into_iter().filter(|(read, _)| self.flow.gap_after(*read).is_none()));
        self.flow.used.extend(used);
    }

    /// Sums up what the next round would find, in terms that do not grow with the rounds. The numbers are those of the
    /// variables, tables and edits at the loop's start.
    fn carried(&mut self, (variables, tables, edits): (usize, usize, usize)) -> BTreeSet<Symbol> {
        let mut held: Vec<_> = self.flow.assigned.range(..variables).map(|(at, it)| (*at, it.clone())).collect();
        for table in BTreeSet::from_iter(self.edits[edits..].iter().copied().filter(|table| *table < tables)) {
            let contents = self.tables[table].values().chain([&self.tables[table].keys]);
            held.extend(contents.map(|value| (variables + table, value.clone())));
        }
        self.charge(2 * self.flow.size() + self.edits.len() - edits + held.len());
        let mut carried: BTreeSet<_> =
            self.flow.current().map(|(read, gap)| symbol_of((self.reads[read].line, gap.is_some()))).collect();
        for (holder, value) in held {
            for read in self.sources_in(&value) {
                carried.insert(symbol_of((holder, self.reads[read].line, self.flow.gap_after(read).is_some())));
            }
            carried.extend(value.referents.iter().map(|referent| match referent {
                Referent::Closure(closure) => symbol_of((holder, &raw const *self.closures[*closure].function)),
                Referent::Builtin(global, member) => symbol_of((holder, global, member)),
                other => symbol_of((holder, mem::discriminant(other))),
            }));
        }
        carried
    }
}

fn add_tally((position, value): (usize, &mut Value), tally: &BTreeSet<ReadId>) {
    if !tally.is_empty() && effort::afford(tally.len()) {
        value.sources.extend(tally);
        value.formula = Some(Formula::unknown(("what a loop has found", position)));
    }
}
