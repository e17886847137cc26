//! Stops a running handler from changing what another has changed since it was read, unless the walk has accepted that.
//!
//! It compares values at the places of the refused changes. Where such a place has a computed key that is not
//! taken straight from the event, any entry counts. Nothing sees what is done to a table, so a guarded one is frozen before the script
//! gets it.

use super::barred::Barred;
use super::changes::{Deed, Fault, Mistake, Stage};
use super::reasons::Reason;
use super::retest::Facts;
use super::values::{Key, Place, Symbol, symbol_of};
use super::walk::{Waits, Walk};
use crate::Finding;
use crate::context::Context;
use crate::luau::{Stack, Val};
use crate::meter::Stop;
use crate::notes::{self, Tag};
use crate::releases::Quirk;
use crate::run::Run;
use crate::value::{self, look_alike};
use bytes::Bytes;
use lanternfall_model::{Code, Error, Map, Name, Packed, Value, handler_of};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

/// In the engine's units, of a step of the walk and of a byte that is parsed.
const STEP_COST: usize = 100;
const BYTE_COST: usize = 40;
/// A handler with more guarded places than this is guarded everywhere, so that one comparison will do.
const PLACES_MAX: usize = 16;

/// What a handler changes.
#[derive(Clone, Copy, PartialEq)]
pub enum Part<'a> {
    Field(&'a str),
    Key(&'a Name, &'a Name),
    /// Any key of a store whose count has changed.
    Store(&'a Name),
}

impl Part<'_> {
    pub fn name(self) -> String {
        match self {
            Part::Field(field) => format!("self.state.{}", value::excerpt(field.as_bytes())),
            Part::Key(store, key) => format!("key \"{}\" of store {store}", value::excerpt(key.as_bytes())),
            Part::Store(store) => format!("store {store}"),
        }
    }
}

pub fn lost_update(path: &str) -> Error {
    let advice = "use only what you read after the wait, or give the sleep or lock { hold = true }";
    Code::Conflict.because(format!("{path} changed while this handler waited; {advice}"))
}

/// What another handler's change to a part means for this one.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Change {
    #[default]
    None,
    Harmless,
    /// The walk has found no fault, but may have missed a test. To change the part starts the handler again, if it can be.
    Doubtful,
    /// This handler could overwrite it.
    Guarded,
}

/// One key of a place, as far as it is known before the handler runs.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Step {
    Name(Name),
    Computed(Symbol),
    Any,
}

/// A rival's change at one of these is harmless only as long as all its reasons stand.
#[derive(Default)]
struct Places(BTreeMap<Vec<Step>, BTreeSet<Reason>>);

impl Places {
    fn everywhere() -> Places {
        Places([(Vec::new(), [Reason::unknown()].into())].into())
    }

    fn add(&mut self, place: Vec<Step>, reasons: &[Reason]) {
        self.0.entry(place).or_default().extend(reasons.iter().cloned());
        if self.0.len() > PLACES_MAX {
            *self = Places::everywhere();
        }
    }

    fn are_upset_by(&self, facts: &Facts, event: &[(Symbol, &[u8])]) -> bool {
        let changed = self.0.iter().filter(|(place, _)| may_show_at(place, event, facts.part, facts.values));
        changed.flat_map(|(_, reasons)| reasons).any(|reason| !reason.stands(facts))
    }
}

/// What the walk has found in one handler.
#[derive(Default)]
struct Guarded {
    /// Those that it may not overwrite, and those that it may not update. An empty one stands for all.
    overwrites: Places,
    updates: Places,
    /// Those that it has spent before a gap and changes after.
    doubts: Places,
    /// Its other refused effects, each with the places whose old values it rests on.
    premises: BTreeMap<Deed, Places>,
    /// Those that it changes before a gap, by a write or call to its own object.
    lettered: Places,
    may_edit_event: bool,
    /// Whether it has met a gap, and followed the handler to its end.
    has_followed_gaps: bool,
    may_pass_sleeps: bool,
    /// Why it cannot run with tables that last one turn.
    misled: Option<Finding>,
}

impl Guarded {
    fn count(&self) -> usize {
        self.premises.values().chain([&self.overwrites, &self.updates, &self.doubts]).map(|it| it.0.len()).sum()
    }
}

/// What has been found for one loaded script. Most scripts never need any of it.
pub struct Guards {
    /// As the script has it, which may be folded.
    source: Bytes,
    may_have_gaps: Option<bool>,
    by_handler: Map<(Name, Waits), Guarded>,
    /// It is found at the first need, unless the engine has been told.
    pub barred: Option<Arc<Barred>>,
    /// Of the walks that no turn has reported yet. A rival's change is not the handler's fault, so its budget does not pay.
    pub unreported_cost: u64,
}

impl Guards {
    pub fn new(source: Bytes, barred: Option<Arc<Barred>>) -> Guards {
        Guards { source, may_have_gaps: None, by_handler: Map::default(), barred, unreported_cost: 0 }
    }

    fn barred(&mut self) -> &Barred {
        self.barred.get_or_insert_with(|| {
            let source = text_of(&self.source);
            let (barred, steps) = str::from_utf8(&source).map(Barred::find).unwrap_or_default();
            self.unreported_cost += (STEP_COST * steps + BYTE_COST * source.len()) as u64;
            Arc::new(barred)
        })
    }

    /// Whether a handler may have a gap, and go on to a step that the walk refuses.
    pub(super) fn has_premises(&mut self, handler: &str, has_had_gap: bool) -> bool {
        (has_had_gap || self.may_have_gaps()) && self.of(handler, Waits::Unsure).count() > 0
    }

    fn may_have_gaps(&mut self) -> bool {
        *self.may_have_gaps.get_or_insert_with(|| {
            let source = text_of(&self.source);
            ["sleep", "world.lock"].iter().any(|word| memchr::memmem::find(&source, word.as_bytes()).is_some())
        })
    }

    /// Whether a handler that starts again need not sleep again. That spares a crowd from queueing,
    /// but would make one moment of two for a handler that compares what it read before and after.
    pub fn may_pass_sleeps(&self, event: &str) -> bool {
        self.by_handler.get(&(Name::new(handler_of(event)), Waits::Unsure)).is_some_and(|it| it.may_pass_sleeps)
    }

    fn of(&mut self, handler: &str, waits: Waits) -> &Guarded {
        self.by_handler.entry((Name::new(handler), waits)).or_insert_with(|| {
            let source = text_of(&self.source);
            let (guarded, steps) = find_guarded(&source, handler, waits);
            self.unreported_cost += (STEP_COST * steps + BYTE_COST * source.len()) as u64;
            guarded
        })
    }
}

/// Also returns the steps of the walk.
fn text_of(source: &Bytes) -> Bytes {
    crate::sealed::unfold(source).map_or_else(|| source.clone(), |script| script.source)
}

fn find_guarded(source: &[u8], handler: &str, waits: Waits) -> (Guarded, usize) {
    let Some(files) = str::from_utf8(source).ok().and_then(super::parse) else { return Default::default() };
    let mut walk = Walk::load(&files);
    let (load_steps, verdict) = (walk.steps(), walk.handler(Key::text(handler), waits));
    let misled = verdict.kept.first_misled().map(|(line, held)| (line, super::explain_misled(&held)));
    let misled = super::locate(&files, Vec::from_iter(misled)).pop();
    let step = |key: &Key| match key.text {
        Some(text) => Step::Name(Name::new(text)),
        None if verdict.may_edit_event => Step::Any,
        None => Step::Computed(key.symbol),
    };
    let steps = |place: &Place| Vec::from_iter(place.0.iter().map(step));
    // A start may need a write to mend it, and a holding wait is a gap only for the plain writes that a release let in.
    let guards_all = waits != Waits::All && !matches!(handler, "_init" | "_upgrade");
    let ([mut overwrites, mut updates, mut doubts], mut premises) = <([Places; 3], BTreeMap<Deed, Places>)>::default();
    for Fault { mistake, deed, place, read, stage, reasons, .. } in &verdict.faults {
        let read = &verdict.reads[*read];
        if *stage != Stage::Own && guards_all {
            premises.entry(Deed::Later).or_default().add(steps(place), reasons);
        }
        let guarded = match (mistake, deed) {
            (Mistake::Overwrites, Deed::Change) => &mut overwrites,
            _ if !guards_all => continue,
            (Mistake::Overwrites, _) if *stage == Stage::Closing => continue,
            (Mistake::TrustsOldRead, Deed::Change) => &mut updates,
            // What it did before its gap was right then, and to stop the update would not undo that.
            (Mistake::TakesLate, _) => &mut doubts,
            // The price that it has been paid stays what it was.
            (Mistake::SendsOldValue | Mistake::StoresOldValue, _) if read.is_traded => continue,
            // If it leaves that place alone, it only acts as if it had come before its rival.
            (Mistake::CopiesOldValue, _) => continue,
            (Mistake::SendsOldValue, Deed::Other) if read.late_change.is_none() && !read.is_changed_by_later => {
                continue;
            }
            _ => premises.entry(*deed).or_default(),
        };
        guarded.add(steps(place), reasons);
    }
    if guards_all && verdict.given_up_at.is_some() {
        premises = Deed::ALL.map(|deed| (deed, Places::everywhere())).into();
    }
    let mut lettered = Places::default();
    for (place, _) in verdict.changed_by_letter.iter().filter(|(_, precedes_gap)| **precedes_gap) {
        lettered.add(steps(place), &[Reason::unknown()]);
    }
    let has_followed_gaps = verdict.given_up_at.is_none() && verdict.first_gap.is_some();
    let may_pass_sleeps = (has_followed_gaps || !verdict.faults.is_empty()) && !verdict.compares_ages;
    (
        Guarded {
            overwrites,
            updates,
            doubts,
            premises,
            lettered,
            may_edit_event: verdict.may_edit_event,
            has_followed_gaps,
            may_pass_sleeps,
            misled,
        },
        load_steps + verdict.steps,
    )
}

/// The values of `event.avatar`, `event.args` and its fields that are text, by the symbols that the walk gives them.
fn texts_of<'a>(avatar: &'a Option<Name>, args: &'a Packed) -> Vec<(Symbol, &'a [u8])> {
    let inside = |table: Symbol, name: &str| symbol_of((table, Key::text(name).symbol));
    let of_args = inside(super::EVENT, "args");
    let fields = args.fields().filter_map(|(name, value)| Some((inside(of_args, str::from_utf8(name).ok()?), value)));
    let texts = fields.chain([(of_args, args.bytes())]).filter_map(|(symbol, value)| match Value::read(value) {
        Value::Text(text) => Some((symbol, text)),
        _ => None,
    });
    texts.chain(avatar.iter().map(|avatar| (inside(super::EVENT, "avatar"), avatar.as_bytes()))).collect()
}

/// Whether a change of `part` from `old` to `new` may show at this place.
fn may_show_at(place: &[Step], event: &[(Symbol, &[u8])], part: Part, [mut old, mut new]: [&[u8]; 2]) -> bool {
    let mut keys = place.iter().map(|step| match step {
        Step::Name(name) => Some(name.as_bytes()),
        Step::Computed(symbol) => event.iter().find(|(known, _)| known == symbol).map(|(_, text)| *text),
        Step::Any => None,
    });
    let own_keys = match part {
        Part::Field(field) => &["state", field][..],
        Part::Key(store, key) => &["store", store, key],
        Part::Store(store) => &["store", store],
    };
    if own_keys.iter().any(|own| keys.next().flatten().is_some_and(|key| key != own.as_bytes())) {
        return false;
    }
    for key in keys.map_while(|key| key) {
        let (Value::Map(old_fields), Value::Map(new_fields)) = (Value::read(old), Value::read(new)) else { break };
        let entry = |(name, value)| (name == key).then_some(value);
        [old, new] = [old_fields, new_fields].map(|mut fields| fields.find_map(entry).unwrap_or_default());
    }
    !look_alike(old, new)
}

impl Context<'_> {
    /// Another handler has changed a part from the first value to the second, since this one saw it in that turn.
    #[cold]
    pub fn judge_change(&mut self, stack: Stack, part: Part, values: [&[u8]; 2], seen_in: u32) -> Change {
        let would_sleep_anew = self.run.has_learnt() || self.host.as_deref().is_some_and(|host| host.has_slept_anew());
        let Run { event, avatar, opened_in, last_gap_in, lost, notes, prefetch, unfounded, state, .. } = &mut *self.run;
        if let Some(lost) = lost {
            lost.entries.note_change(part, values);
        }
        let Some(guards) = self.guards.as_deref_mut().filter(|_| !notes.rules.have(Quirk::NoGuard)) else {
            return Change::Harmless;
        };
        let follows_gap = *last_gap_in >= Some(seen_in);
        let waits = match *opened_in >= Some(seen_in) {
            true if follows_gap => Waits::Unsure,
            true => Waits::Open,
            // Releases let plain writes land during any wait. Today only a call back can, and that runs inside its caller.
            false if notes.rules.have(Quirk::NoGate) => Waits::All,
            false => return Change::Harmless,
        };
        let guarded = guards.of(handler_of(event), waits);
        let count = guarded.count();
        let own = unfounded.own_value(part, seen_in).filter(|_| waits != Waits::All);
        let values = [own.as_ref().map_or(values[0], Packed::bytes), values[1]];
        let texts = if count == 0 { Vec::new() } else { texts_of(avatar, &prefetch.args) };
        stack.meter().charge(count * (values[0].len() + 8 * prefetch.args.bytes().len()) / 4);
        let event = (!guarded.may_edit_event).then_some((&*avatar, &prefetch.args));
        let object = self.host.as_deref().map(|host| host.object().0);
        let facts = Facts { part, values, state, object, event, steps: 0.into() };
        let is_rivals = unfounded.knows_own_changes_since(seen_in) || !guarded.lettered.are_upset_by(&facts, &texts);
        for (deed, places) in guarded.premises.iter().filter(|_| follows_gap && is_rivals) {
            if places.are_upset_by(&facts, &texts) {
                unfounded.note(*deed, part);
            }
        }
        // The walk does not know that a table which is assigned to `self.state` becomes the state.
        let is_followed = guarded.has_followed_gaps && !(state.replacement.is_some() && matches!(part, Part::Field(_)));
        let is_guarded = (follows_gap && !is_followed)
            || guarded.overwrites.are_upset_by(&facts, &texts)
            || (is_rivals && guarded.updates.are_upset_by(&facts, &texts));
        // A handler that would have to sleep anew does so only for an entry that it has spent.
        let is_doubtful = follows_gap
            && ((guarded.may_pass_sleeps && !would_sleep_anew) || guarded.doubts.are_upset_by(&facts, &texts));
        guards.unreported_cost += facts.cost();
        if is_guarded && waits == Waits::All {
            let is_watched = self.watch_entries(part, values);
            return if is_watched { Change::Harmless } else { Change::Guarded };
        }
        match (is_guarded, is_doubtful) {
            (true, _) => Change::Guarded,
            (_, true) => Change::Doubtful,
            _ => Change::Harmless,
        }
    }

    /// Call it before a turn ends in a wait, or replaces the state. Nothing of a first turn stands if it fails.
    #[inline]
    pub fn refuse_if_misled(&mut self, stack: Stack) -> Result<(), Error> {
        let is_due = self.run.notes.rules.refuse_misled() && self.run.turn == 0 && self.host.is_some();
        let Some(guards) = self.guards.as_deref_mut().filter(|_| is_due) else { return Ok(()) };
        let Some(finding) = &guards.of(handler_of(&self.run.event), Waits::Turns).misled else { return Ok(()) };
        let error = Code::ScriptError.because(finding.to_error(&self.run.script).message);
        Err(self.end_with(stack, error))
    }

    /// Call it before a turn ends in a wait.
    #[inline]
    pub fn refuse_if_barred(&mut self, stack: Stack) -> Result<(), Error> {
        let is_due = self.run.turn == 0
            && self.run.notes.rules.have(Quirk::TablesLastOneTurn)
            && self.host.as_deref().is_some_and(|host| !host.runs_refused_handlers());
        let Some(guards) = self.guards.as_deref_mut().filter(|_| is_due) else { return Ok(()) };
        let Some(finding) = guards.barred().reason(handler_of(&self.run.event)) else { return Ok(()) };
        let reason = finding.to_error(&self.run.script).message;
        let error =
            Code::ScriptError.because(format!("{reason}. The handler has done nothing; mend the script and deploy it"));
        Err(self.end_with(stack, error))
    }

    /// In place of a `conflict`, and for a doubtful change. To start again loses nothing, and a replay never does.
    #[cold]
    pub fn restart_unless_bound(&mut self, stack: Stack) -> Result<(), Stop> {
        let is_free = self.host.as_deref().is_some_and(|host| !host.has_had_effect());
        if is_free && !self.run.notes.rules.have(Quirk::NoGuard) {
            Err(stack.meter().stop(Stop::Restart))
        } else {
            Ok(())
        }
    }

    /// For an assignment to a part that another has changed. A replay goes by its notes, which a release may have made.
    #[cold]
    pub fn guard(&mut self, stack: Stack, part: Part, change: Change) -> Result<(), Error> {
        if change == Change::Doubtful {
            self.restart_unless_bound(stack)?;
        }
        if self.run.notes.replaying() || change == Change::Guarded { self.refuse_write(stack, part) } else { Ok(()) }
    }

    /// For the table of such a part, which the script is about to get.
    #[cold]
    pub fn guard_table<'a>(
        &mut self,
        stack: Stack<'a>,
        table: Val<'a>,
        part: Part,
        change: Change,
    ) -> Result<(), Error> {
        let name = part.name();
        let place = notes::place_of_write(&name, 0);
        if self.run.notes.replaying() {
            if !self.run.notes.replay_if_next(Tag::Frozen, &place) {
                return Ok(());
            }
        } else if change == Change::Guarded {
            self.restart_unless_bound(stack)?;
            stack.meter().allocated_outside(self.run.notes.put(Tag::Frozen, &place));
        } else {
            return Ok(());
        }
        self.run.last_guarded = Some(name);
        Ok(value::freeze_all(stack, table)?)
    }

    /// Stops a write that would lose an update. A replay stops only those that its first run did.
    #[cold]
    pub fn refuse_write(&mut self, stack: Stack, part: Part) -> Result<(), Error> {
        let name = part.name();
        if self.run.notes.replaying() {
            self.replay_refusal_inside(stack, part)?;
            return self.replay_refusal(stack, &name);
        }
        Err(self.note_refusal(stack, &name))
    }

    /// The error for a write to the part or entry of this name, in a first run.
    pub fn note_refusal(&mut self, stack: Stack, name: &str) -> Error {
        if self.host.as_deref().is_some_and(|host| !host.has_had_effect()) {
            return stack.meter().stop(Stop::Restart).into();
        }
        let notes = &mut self.run.notes;
        stack.meter().allocated_outside(match notes.rules.have(Quirk::BareLostNotes) {
            true => notes.put(Tag::Lost, &()),
            false => notes.put(Tag::Lost, &notes::place_of_write(name, stack.line().unwrap_or(0))),
        });
        lost_update(name)
    }

    /// Refuses the running write, to the entry of this name, if the next note says so.
    pub fn replay_refusal(&mut self, stack: Stack, name: &str) -> Result<(), Error> {
        let (notes, place) = (&mut self.run.notes, notes::place_of_write(name, stack.line().unwrap_or(0)));
        if !notes.is_next(Tag::Lost) || notes.next_place().is_some_and(|noted| noted != place) {
            return Ok(());
        }
        let is_refused = self.run.lost.as_ref().is_none_or(|lost| lost.refuses(stack));
        if !is_refused {
            return Ok(());
        }
        notes.skip_refusal();
        self.expect_refusal();
        Err(lost_update(name))
    }
}
