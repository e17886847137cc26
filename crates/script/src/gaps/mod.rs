//! Keeps a handler from overwriting what others have changed while it slept.
//!
//! A *gap* is a sleep or a lock that does not spell out `hold`. Between the branches of a `world.all`, every wait is one.
//! A deploy walks each handler's syntax tree, with the script's functions inlined, and notes each read of the state or
//! of a store, and which values are made from it. After a gap it allows only these changes:
//!
//! - An update in place, such as `+=`, `x = f(x)` or an insert, if the place's old value has only been shown or waited for. Any other
//!   use *spends* it, and a test or a lookup that can raise is one of its `reasons`. Neither counts if the handler acted on the value
//!   at once, and a test is not old if the handler has made it again.
//! - A change to a place that the handler has not read before the gap, or whose test it has made again since.
//! - A change to a place that the handler has set itself on every path, such as its own flag.
//!
//! The last two may use no value that was read before the gap, except to ask whether it is still the same. Nor may the key
//! of a change, or any call of `world` that has an effect, unless the handler took that value out of the state at once. What a loop's
//! earlier round has used counts as read, unless this round stands on its own. A write or call to `self.id` is followed like any other code,
//! and so are the handlers that it has run `later`. Nor may it look at an entry of a `kept` table that others edit,
//! or make one of the `stale_edits`. A handler that is too intricate to follow is refused.
//!
//! A script may have been stored before the walk refused it. Once the world is in format 9, its refused handlers are `barred` from waiting.
//! Those that began earlier go on, so a node walks a handler again once something that it has read
//! may have changed under it. `guard` then stops its refused changes of that, and `premises` its other refused effects. But a change that
//! rests only on tests goes through if those pass a `retest`.

#![allow(clippy::mutable_key_type, reason = "formulas are ordered by their spelling, which never changes")]

mod barred;
mod calls;
mod changes;
mod effort;
mod expressions;
mod flow;
mod formula;
mod guard;
mod kept;
mod later;
mod premises;
mod reasons;
mod retest;
mod shifts;
mod stale_edits;
mod values;
mod walk;

pub use barred::{Barred, barred_handlers};
pub use changes::Deed;
pub use guard::{Change, Guards, Part, lost_update};
pub use premises::Unfounded;

use crate::Finding;
use changes::{Fault, Mistake, Read};
use flow::{Flow, Gap, GapKind};
use formula::{Formula, Operation};
use kept::{Kept, Look};
use lanternfall_luau::syntax::{self, Function};
use lanternfall_model::Name;
use lanternfall_model::source::{self, Token};
use std::collections::{BTreeMap, BTreeSet};
use values::{Closure, Key, Line, Place, Scope, Symbol, Value, Values};
use walk::{Waits, Walk};

/// The symbol of a handler's `event`.
const EVENT: Symbol = 1;

/// One file of a bundle.
struct File<'a> {
    /// None for the script itself.
    module: Option<&'a str>,
    text: &'a str,
    code: Function,
}

/// The bundle's modules in the order in which they load, and then the script.
fn parse(bundle: &str) -> Option<Vec<File<'_>>> {
    let texts = source::modules(bundle).map(|(module, text)| (Some(module), text));
    let files = texts.chain([(None, source::own_text(bundle))]).map(|(module, text)| {
        let body = syntax::parse(text.strip_prefix('\u{feff}').unwrap_or(text))?;
        Some(File { module, text, code: Function { parameters: Vec::new(), body } })
    });
    files.collect()
}

/// What the walk has found in one handler.
struct Verdict<'t> {
    faults: Vec<Fault<'t>>,
    reads: Vec<Read<'t>>,
    changed_by_letter: BTreeMap<Place<'t>, bool>,
    shifts: Vec<(Line, Place<'t>)>,
    kept: Kept<'t>,
    first_gap: Option<Gap>,
    may_edit_event: bool,
    compares_ages: bool,
    given_up_at: Option<Line>,
    steps: usize,
}

impl<'t> Walk<'t> {
    /// Walks the top-level code, which leaves the handlers and their constants.
    fn load(files: &'t [File]) -> Walk<'t> {
        let mut walk = Walk::default();
        effort::take();
        for (file, File { module, code, .. }) in files.iter().enumerate() {
            walk.loading = *module;
            let closure = Closure { function: code, scope: Scope(None), file };
            walk.handlers = walk.inline(closure, &Values::default()).get(0).clone();
            walk.modules.extend(module.map(|module| (module, walk.handlers.clone())));
        }
        walk.charge(0);
        for (cell, value) in std::mem::take(&mut walk.flow).assigned {
            walk.variables[cell].value = value;
        }
        walk.constant_tables = walk.tables.len();
        walk.work += effort::take();
        walk
    }

    /// Each handler that has a constant name, and then any others.
    fn handler_names(&self) -> Vec<Key<'t>> {
        let named = self.handlers.tables().flat_map(|table| self.tables[table].fields.keys().copied().map(Key::text));
        named.chain([Key::constant("any other")]).collect()
    }

    fn handler(&mut self, name: Key<'t>, waits: Waits) -> Verdict<'t> {
        let (variables, closures, given_up_at) = (self.variables.len(), self.closures.len(), self.given_up_at);
        (self.waits, self.flow, self.work) = (waits, Flow::default(), 0);
        let event = Value::data(Key::computed(EVENT)).with(Formula::new(Operation::Event, []));
        self.call_handler(&Value::data(name), event);
        let faults = self.settle_faults();
        self.charge(0);
        self.work += effort::take();
        self.variables.truncate(variables);
        self.globals.retain(|_, cell| *cell < variables);
        self.closures.truncate(closures);
        self.tables.truncate(self.constant_tables);
        self.conjunctions.clear();
        self.loop_keys.clear();
        (self.sequels, self.changed) = Default::default();
        Verdict {
            faults,
            changed_by_letter: std::mem::take(&mut self.changed_by_letter),
            reads: std::mem::take(&mut self.reads),
            shifts: std::mem::take(&mut self.shifts).found,
            kept: std::mem::take(&mut self.kept),
            first_gap: self.first_gap.take(),
            may_edit_event: std::mem::take(&mut self.may_edit_event),
            compares_ages: std::mem::take(&mut self.compares_ages),
            given_up_at: std::mem::replace(&mut self.given_up_at, given_up_at),
            steps: self.steps(),
        }
    }
}

/// Lines, each with what is wrong there.
type Problems = Vec<(Line, String)>;

/// What the check has found in a bundle.
#[derive(Default)]
struct Review<'t> {
    /// What each handler could get wrong beside a rival. No name stands for the handlers that have no constant one.
    by_handler: Vec<(Option<&'t str>, Problems)>,
    /// The loops that change their own list. They are right in a script whose tables last one turn.
    shifts: Problems,
    steps: usize,
}

/// The files of a bundle, unless it plainly has nothing to check.
fn parse_if_it_waits(bundle: &str) -> Option<Vec<File<'_>>> {
    may_have_gaps(bundle).then(|| parse(bundle))?
}

/// If not, none of its handlers is barred. It only looks for words, so it is quick.
pub fn may_have_gaps(bundle: &str) -> bool {
    let is_wait = |token: &Token| {
        matches!(token, Token::Word("sleep" | "lock" | "all" | "hold") | Token::Text("sleep" | "lock" | "all"))
    };
    let may_wait = source::tokens(bundle).iter().any(|(_, token)| is_wait(token));
    may_wait || shifts::may_be_in(bundle.as_bytes())
}

fn review<'t>(files: &'t [File]) -> Review<'t> {
    let (mut walk, mut review) = (Walk::load(files), Review::default());
    let (bare_gap, says_hold) = (first_bare_gap(files), files.iter().any(|file| file.text.contains("hold")));
    let (mut all_looks, mut edits) = (Vec::new(), BTreeMap::new());
    review.steps = walk.steps();
    for name in walk.handler_names() {
        let Verdict { mut faults, reads, shifts, kept, first_gap, given_up_at, steps, .. } =
            walk.handler(name, Waits::Open);
        review.steps += steps;
        review.shifts.extend(shifts.into_iter().map(|(line, list)| {
            let remedy = "loop over a table.clone of it, or change it after the loop";
            (line, format!("this changes the length of {list} inside a loop over it, which would skip or repeat entries; {remedy}"))
        }));
        if name.text.is_some_and(is_start) {
            continue;
        }
        let mut looks = BTreeSet::from_iter(kept.looks);
        if says_hold {
            let opening = walk.handler(name, Waits::Opening);
            review.steps += opening.steps;
            looks.extend(opening.kept.looks);
        }
        edits.extend(kept.edits);
        // A late change is named once, at its own line.
        let late = BTreeSet::from_iter(faults.iter().filter(|it| it.mistake == Mistake::TakesLate).map(|it| it.read));
        faults.retain(|fault| fault.mistake != Mistake::StoresOldValue || !late.contains(&fault.read));
        // Only a line's first fault is shown, and any other says more than this one.
        faults.sort_by_key(|fault| fault.mistake == Mistake::UsesOldKey);
        let mut findings =
            Vec::from_iter(faults.iter().map(|fault| (fault.line, explain(files, fault, &reads[fault.read]))));
        if let Some((lost_at, gap)) = given_up_at.zip(first_gap.map(|gap| gap.line).or(bare_gap)) {
            let message = format!(
                "other handlers or branches run during this wait, and the code at {} is too intricate to tell whether it \
                 could overwrite their changes; pass {{ hold = false }} to allow that, or {{ hold = true }} to keep other \
                 handlers out of a sleep or lock",
                name_of(files, lost_at, gap)
            );
            findings.push((gap, message));
        }
        review.by_handler.push((name.text, findings));
        all_looks.push(looks);
    }
    for ((_, findings), looks) in review.by_handler.iter_mut().zip(all_looks) {
        findings.extend(looks.iter().filter_map(|look| {
            let (_, edited_at) = edits.iter().find(|(place, _)| look.may_miss(place))?;
            Some((look.line, explain_look(files, look, *edited_at)))
        }));
    }
    review
}

/// No handler passes a start, so only a plain write could be lost there, and that is left to the guard.
fn is_start(handler: &str) -> bool {
    matches!(handler, "_init" | "_upgrade")
}

/// The changes for which a deploy refuses a bundle that compiles.
pub fn refusals(bundle: &str) -> Vec<Finding> {
    let Some(files) = parse(bundle) else { return Vec::new() };
    let Review { by_handler, shifts, .. } = if may_have_gaps(bundle) { review(&files) } else { Review::default() };
    let findings = shifts.into_iter().chain(by_handler.into_iter().flat_map(|(_, findings)| findings));
    locate(&files, findings.chain(failing_edits(&files).0).collect())
}

/// These walks begin no further handler after so many steps, so that they make no script too slow to deploy.
const EDIT_STEPS_MAX: usize = 20 * walk::STEPS_MAX;

/// Also returns the steps that it has taken.
fn failing_edits(files: &[File]) -> (Problems, usize) {
    let (mut walk, mut problems, mut steps) = (Walk::load(files), Vec::new(), 0);
    for name in walk.handler_names() {
        if steps > EDIT_STEPS_MAX {
            break;
        }
        // No rival passes a start.
        for waits in [Waits::Turns, Waits::Open].into_iter().take(if name.text.is_some_and(is_start) { 1 } else { 2 }) {
            walk.stale_edits = Some(Default::default());
            steps += walk.handler(name, waits).steps;
            for (line, held, gap) in walk.stale_edits.take().into_iter().flat_map(|edits| edits.found) {
                let (gap_at, when) = (
                    name_of(files, gap.line, line),
                    if waits == Waits::Open { " if another handler has changed it since" } else { "" },
                );
                let message = format!(
                    "this changes {held} through a table from before the wait on {gap_at}, which raises `conflict`{when}; \
                     fetch the table again after the wait"
                );
                problems.push((line, message));
            }
        }
    }
    (problems, steps)
}

/// The looks for which a handler is stopped if version 0.2.0 could have deployed its script.
pub fn misled_looks(bundle: &str) -> Vec<Finding> {
    let Some(files) = parse(bundle) else { return Vec::new() };
    let mut walk = Walk::load(&files);
    let found =
        walk.handler_names().into_iter().filter_map(|name| walk.handler(name, Waits::Turns).kept.first_misled());
    locate(&files, found.map(|(line, held)| (line, explain_misled(&held))).collect())
}

/// Keeps each line's first.
fn locate(files: &[File], mut findings: Problems) -> Vec<Finding> {
    findings.sort_by_key(|(line, _)| *line);
    findings.dedup_by_key(|(line, _)| *line);
    let located = |(line, message): (Line, String)| Finding {
        module: files[line.file].module.map(Name::new),
        line: line.number,
        message,
    };
    findings.into_iter().map(located).collect()
}

/// For a walk that has given up before it met a gap: the first `world.sleep`, `lock` or `all` that has no `hold`.
fn first_bare_gap(files: &[File]) -> Option<Line> {
    files.iter().enumerate().find_map(|(file, File { text, .. })| {
        let tokens = source::tokens(text);
        // Each wait whose brackets are still open, by the depth outside them.
        let (mut open, mut depth) = (Vec::new(), 0);
        for (at, (number, token)) in tokens.iter().enumerate() {
            match token {
                Token::Word("sleep" | "lock" | "all") if at >= 2 && tokens[at - 2].1 == Token::Word("world") => {
                    // Otherwise it is an argument, as of `pcall`.
                    let is_called = matches!(tokens.get(at + 1), Some((_, Token::Sign(b'(' | b'{'))));
                    open.push((depth - i32::from(!is_called), *number));
                }
                Token::Word("hold") => _ = open.pop(),
                Token::Sign(b'(' | b'{') => depth += 1,
                Token::Sign(b')' | b'}') if open.last().is_some_and(|(outside, _)| *outside == depth - 1) => break,
                Token::Sign(b')' | b'}') => depth -= 1,
                _ => {}
            }
        }
        open.last().map(|(_, number)| Line { file, number: *number })
    })
}

/// As a message that stands at `from` names a line.
fn name_of(files: &[File], line: Line, from: Line) -> String {
    match files[line.file].module {
        _ if line.file == from.file => format!("line {}", line.number),
        Some(module) => format!("line {} of {module}", line.number),
        None => format!("line {} of the script", line.number),
    }
}

fn explain_look(files: &[File], Look { line, held, gap, .. }: &Look, edited_at: Line) -> String {
    let (gap_at, edited_at) = (name_of(files, gap.line, *line), name_of(files, edited_at, *line));
    format!(
        "this looks at {held} as it was before the wait on {gap_at}, and would miss what other handlers do to it on \
         {edited_at}; fetch it again after the wait, or copy what you need before it"
    )
}

fn explain_misled(held: &Place) -> String {
    format!(
        "this reads {held} by a name from before the handler changed it, which version 0.2.0 did not treat as Luau does. \
         If the script was deployed before the upgrade, the handler fails; fetch the table again here, or keep a table.clone"
    )
}

fn explain(files: &[File], fault: &Fault, read: &Read) -> String {
    let Fault { mistake, place, gap, line, .. } = fault;
    let (read_at, gap_at) = (name_of(files, read.line, *line), name_of(files, gap.line, *line));
    let problem = match mistake {
        Mistake::Overwrites => format!("this changes {place}, which {read_at} read"),
        Mistake::StoresOldValue => format!("this stores {place}, which {read_at} read"),
        Mistake::CopiesOldValue => format!("this sets {place} from {}, which {read_at} read", read.place),
        Mistake::TrustsOldRead | Mistake::TakesLate => {
            format!("this update of {place} relies on what {read_at} read there")
        }
        Mistake::UsesOldKey => format!("this changes an entry that is chosen by {place}, which {read_at} read"),
        Mistake::SendsOldValue => format!("this passes on {place}, which {read_at} read"),
    };
    let (wait, call) = match gap.kind {
        GapKind::Sleep => ("sleep", "world.sleep(ms"),
        GapKind::Lock => ("lock", "world.lock(name"),
        GapKind::BetweenBranches | GapKind::Holding => {
            return format!(
                "{problem} before the wait on {gap_at}, and another branch of world.all may change it during that wait; \
                 wait first and read afterwards, or return the result and change {place} after world.all, or write \
                 world.all(functions, {{ hold = false }}) if this is safe"
            );
        }
    };
    let advice = match mistake {
        Mistake::TakesLate => "use the same value meanwhile; use and update it on the same side of",
        _ => "change it meanwhile; read it or repeat the test after",
    };
    format!(
        "{problem} before the {wait} on {gap_at}, and other handlers may {advice} \
         the {wait}, or write {call}, {{ hold = true }}) to keep them out, or {{ hold = false }} if this is safe"
    )
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Bug 11506.
    #[test]
    fn the_search_for_failing_edits_does_not_grow_with_a_large_script() {
        let tests = String::from_iter((0..150).map(|n| format!("if self.state.a{n} then total += {n} end\n")));
        let quests = String::from_iter((0..600).map(|n| format!("function t.q{n}(self) return score(self) end\n")));
        let source = format!(
            "local t = {{}}\nlocal function score(self) local total = 0\n{tests}return total end\n{quests}return t"
        );
        let (problems, steps) = failing_edits(&parse(&source).unwrap());
        assert!(problems.is_empty() && steps <= EDIT_STEPS_MAX + 2 * walk::STEPS_MAX, "{steps} steps");
    }
}
