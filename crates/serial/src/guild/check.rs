//! Judges a guild at rest. Each use applied once or not at all, and one order of whole handlers agrees with every two uses that clash.
//!
//! The rule leaves three things open, and [`Use::must_follow`] allows just those.

use super::steps::{Cause, Kind, Step};
use super::{Act, Guild, HALL, Object, PEARLS, Part, Visit};
use lanternfall_model::protocol::ObjectView;
use lanternfall_model::{Code, Error, limits};
use std::collections::{BTreeMap, BTreeSet};

type Place = (Object, Part);

/// A part at some moment.
#[derive(Clone, Copy, Debug, Default)]
struct Moment {
    /// Of the log, in bytes.
    length: u64,
    total: u64,
}

/// What a use did, and so where it is among the others.
#[derive(Clone, Copy, Debug)]
enum Trace {
    /// With what it found.
    Stamp(Moment),
    Sight(Moment),
    /// With its weight.
    Count(u64),
}

/// A step that has happened.
#[derive(Clone, Copy, Debug)]
struct Use {
    run: usize,
    step: Step,
    trace: Trace,
    /// Whether its letter may have timed out.
    may_be_late: bool,
}

impl Use {
    /// Whether it clashes with the other, and came first.
    fn precedes(&self, other: &Use) -> bool {
        use Trace::*;
        self.step.place == other.step.place
            && match (self.trace, other.trace) {
                (Stamp(mine), Stamp(theirs) | Sight(theirs)) => mine.length < theirs.length,
                (Sight(mine), Stamp(theirs)) => mine.length <= theirs.length,
                (Count(weight), Stamp(theirs) | Sight(theirs)) => theirs.total & weight != 0,
                (Stamp(mine) | Sight(mine), Count(weight)) => mine.total & weight == 0,
                (Sight(_), Sight(_)) | (Count(_), Count(_)) => false,
            }
    }

    /// Whether its run must count as later than that of a use which came first.
    ///
    /// - A letter that has timed out may land at any time.
    /// - A handler's closing views may show what later handlers have done.
    /// - Once the hall has let go for a letter, only its target's lane keeps that letter ahead of later writes, and of later
    ///   letters for which the hall lets go.
    fn must_follow(&self, first: &Use) -> bool {
        let is_overtaken = self.step.is_let_go
            && (first.step.is_let_go || first.step.cause == Cause::Write)
            && (self.step.is_outside_lane || first.step.is_outside_lane);
        !self.may_be_late && !self.step.is_closing_view && !is_overtaken
    }
}

/// The rows of a log or an answer, each with its offset.
fn rows(text: &str) -> Result<Vec<(u64, Vec<u64>)>, String> {
    let mut offset = 0;
    let row = |row: &str| {
        let numbers = row.trim_end_matches(';').split(' ').map(str::parse).collect::<Result<_, _>>();
        let start = offset;
        offset += row.len() as u64;
        Ok((start, numbers.map_err(|_| format!("{row:?} is garbled"))?))
    };
    text.split_inclusive(';').map(row).collect()
}

/// What the objects hold at the end.
#[derive(Default)]
struct Remains {
    /// By run, line and place. Each is taken out when its step is found.
    stamps: BTreeMap<(usize, usize, Place), Moment>,
    totals: BTreeMap<Place, u64>,
    /// Each length that a log has had.
    lengths: BTreeSet<(Place, u64)>,
}

impl Remains {
    fn of(objects: &[ObjectView]) -> Result<Remains, String> {
        let mut remains = Remains::default();
        for (object, view) in objects.iter().enumerate() {
            let state = view.state.to_json();
            let total = state["total"].as_f64().ok_or_else(|| format!("{} has no total", view.id))? as u64;
            let pearls = if object == HALL { 0 } else { view.items.count(PEARLS.as_bytes()) };
            for (part, log, total) in
                [(Part::Ledger, "log", total), (Part::Memo, "memo", 0), (Part::Pearls, "", pearls)]
            {
                let (place, log) = ((object, part), state[log].as_str().unwrap_or_default());
                remains.totals.insert(place, total);
                remains.lengths.insert((place, log.len() as u64));
                for (length, row) in rows(log)? {
                    let [run, line, total] = row[..] else { return Err(format!("{} has the stamp {row:?}", view.id)) };
                    let earlier = remains.stamps.insert((run as usize, line as usize, place), Moment { length, total });
                    require!(earlier.is_none(), "line {line} of run {run} has stamped {} twice", view.id);
                    remains.lengths.insert((place, length));
                }
            }
        }
        Ok(remains)
    }

    fn has_been(&self, place: Place, moment: Moment) -> bool {
        self.lengths.contains(&(place, moment.length)) && moment.total & !self.totals[&place] == 0
    }
}

impl Guild {
    /// Takes the answer to each visit, and the objects in the order of their ids. Returns how many pairs of runs it has ordered.
    pub fn check(&self, answers: &[Result<String, Error>], objects: &[ObjectView]) -> Result<usize, String> {
        let (mut remains, mut uses) = (Remains::of(objects)?, Vec::new());
        for (run, answer) in answers.iter().enumerate() {
            let own = self.uses_of(run, answer, &mut remains);
            uses.extend(own.map_err(|fault| format!("{fault}{}", self.describe(run, answer)))?);
        }
        require!(remains.stamps.is_empty(), "no visit makes the stamps {:?}", remains.stamps);
        for (place, total) in &remains.totals {
            let counts = uses.iter().filter(|it| it.step.place == *place);
            let known: u64 = counts.map(|it| if let Trace::Count(weight) = it.trace { weight } else { 0 }).sum();
            require!(known == *total, "{place:?} has the total {total:b}, of which visits explain {known:b}");
        }
        let mut orders = BTreeMap::new();
        for (first, second) in uses.iter().flat_map(|a| uses.iter().map(move |b| (a, b))) {
            if !first.precedes(second) {
                continue;
            }
            if first.run != second.run && second.must_follow(first) {
                orders.entry((first.run, second.run)).or_insert((first, second));
            }
            let is_backwards = first.run == second.run && first.step.stage > second.step.stage && !second.may_be_late;
            require!(
                !is_backwards,
                "{first:?} came before {second:?}{}",
                self.describe(first.run, &answers[first.run])
            );
        }
        let Some(cycle) = shortest_cycle(answers.len(), |a, b| orders.contains_key(&(a, b))) else {
            return Ok(orders.len());
        };
        let mut text = "no order of whole handlers fits".to_owned();
        for (&run, &next) in cycle.iter().zip(cycle.iter().cycle().skip(1)) {
            let (first, second) = orders[&(run, next)];
            let ((object, part), lines) = (first.step.place, (first.step.line, second.step.line));
            text += &format!("\n  run {run} used {part:?} of object {object} before run {next}, by lines {lines:?}");
            text += &self.describe(run, &answers[run]);
        }
        Err(text)
    }

    /// If nothing fails and no queue is short, a visit may wait too long, or be refused because it would. It gets `conflict` only
    /// if a callee can outlast its call and then call the hall, which may be calling that callee's object for another visit.
    pub fn check_calm(&self, answers: &[Result<String, Error>]) -> Result<(), String> {
        let calls_back_late = |visit: &Visit| {
            let is_caught = |step: &Step| matches!(self.handlers[visit.handler][step.stage].act, Act::Try(..));
            let is_hasty = visit.patience_ms < limits::DEFAULT_TIMEOUT_MS;
            is_hasty && self.steps(visit).iter().any(|step| step.place.0 == HALL && is_caught(step))
        };
        for (run, answer) in answers.iter().enumerate() {
            let is_explained = match answer.as_ref().map_err(|error| error.code) {
                Ok(_) | Err(Code::Timeout | Code::Overloaded) => true,
                Err(code) => code == Code::Conflict && self.visits.iter().any(calls_back_late),
            };
            require!(is_explained, "nothing has failed, and yet:{}", self.describe(run, answer));
        }
        Ok(())
    }

    fn describe(&self, run: usize, answer: &Result<String, Error>) -> String {
        let visit = &self.visits[run];
        format!("\n    run {run}: {visit:?} of {:?} got {answer:?}", self.handlers[visit.handler])
    }

    fn uses_of(&self, run: usize, answer: &Result<String, Error>, remains: &mut Remains) -> Result<Vec<Use>, String> {
        let (visit, mut uses) = (&self.visits[run], Vec::new());
        let (lines, steps) = (&self.handlers[visit.handler], self.steps(visit));
        let is_a_mistake = |error: &Error| matches!(error.code, Code::ScriptError | Code::Invalid | Code::NotFound);
        require!(!answer.as_ref().is_err_and(is_a_mistake), "no fault explains this error");
        let told = rows(answer.as_deref().unwrap_or_default())?;
        let told_of = |line: usize| told.iter().find(|(_, row)| row[0] == line as u64).map(|(_, row)| &row[1..]);
        let mut traces = Vec::new();
        for step in &steps {
            traces.push(match step.kind {
                Kind::Stamp => remains.stamps.remove(&(run, step.line, step.place)).map(Trace::Stamp),
                Kind::Count => {
                    let weight = 1 << visit.bits[&step.line];
                    (remains.totals[&step.place] & weight != 0).then_some(Trace::Count(weight))
                }
                Kind::Sight => match told_of(step.line) {
                    Some(&[length, total]) => Some(Trace::Sight(Moment { length, total })),
                    _ => None,
                },
            });
        }
        // With no answer, a line has surely succeeded only if a later one has left a trace, and no `pcall` lies around it.
        let reached = steps.iter().zip(&traces).filter(|it| it.1.is_some()).map(|it| it.0.stage).max().unwrap_or(0);
        let has_succeeded = |stage: usize| match answer {
            Ok(_) => told_of(lines[stage].id) != Some(&[]),
            Err(_) => stage < reached && !matches!(lines[stage].act, Act::Try(..)),
        };
        for (step, trace) in steps.into_iter().zip(traces) {
            let Some(trace) = trace else {
                let is_unheard = step.kind == Kind::Sight && answer.is_err();
                require!(is_unheard || !has_succeeded(step.stage), "{step:?} has left no trace");
                continue;
            };
            if let Trace::Stamp(moment) | Trace::Sight(moment) = trace {
                require!(remains.has_been(step.place, moment), "{step:?} found {moment:?}, which is lost");
            }
            let may_be_late = lines[step.stage].act.is_letter() && !has_succeeded(step.stage);
            uses.push(Use { run, step, trace, may_be_late });
        }
        Ok(uses)
    }
}

/// The runs of a cycle, in order. A short one is the easiest to read.
fn shortest_cycle(runs: usize, leads_to: impl Fn(usize, usize) -> bool) -> Option<Vec<usize>> {
    let from = |start: usize| {
        let (mut paths, mut visited) = (std::collections::VecDeque::from([vec![start]]), BTreeSet::from([start]));
        while let Some(path) = paths.pop_front() {
            let last = path[path.len() - 1];
            if leads_to(last, start) {
                return Some(path);
            }
            let onward = (0..runs).filter(|next| leads_to(last, *next) && visited.insert(*next));
            paths.extend(onward.map(|next| [&path[..], &[next]].concat()));
        }
        None
    };
    (0..runs).filter_map(from).min_by_key(Vec::len)
}
