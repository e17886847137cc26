//! The rule for creators, read naively.
//!
//! There are no drafts, logs, replicas or failovers here, and no line runs twice. Every past state is kept, so that the
//! rule can say how old a view may be. A step that the rule forbids has no successor, and a history that gets stuck has no
//! outcome.

mod lines;
mod overlap;
mod replies;
mod requests;
mod starts;

use crate::hold::ids::{self, Id};
use crate::hold::program::{A, Ask, B, OBJECTS, Outcome, Scenario, picture};

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
pub enum Rule {
    #[default]
    AsWritten,
    /// Stricter: no fresh view or refusal is older than the line that gets it.
    NothingOld,
    /// Stricter: no handler passes another, and none lets go at a letter.
    Alone,
}

/// The purse has a past of its own, after the objects'.
const PURSE: usize = OBJECTS;
/// A point in time: how many changes each object and the purse have had.
type Moment = [u8; OBJECTS + 1];

fn later(one: Moment, other: Moment) -> Moment {
    std::array::from_fn(|at| one[at].max(other[at]))
}

/// How each part of an object was used. The two fields come first.
type Uses = [u8; 8];
const TIMERS: usize = 2;
const ITEMS: usize = 5;
const GOODS: usize = 6;
const SENDS: usize = 7;
const UNUSED: Uses = [0; 8];
const READ: u8 = 1;
const CHANGED: u8 = 2;

fn clash(one: Uses, other: Uses) -> bool {
    one.iter().zip(other).any(|(one, other)| one + other > CHANGED)
}

#[derive(Clone, Default, Hash)]
struct Object {
    fields: [i8; 2],
    changed_at: [Moment; 2],
    /// How many it has, and since when.
    goods: (u8, Moment),
    /// The holder, and then the calls back inside it.
    inside: Vec<Id>,
    /// By all who have been inside since it was last empty.
    used: Uses,
    /// The newest version that was made by one who passed a holder.
    passed: u8,
    /// The newest version of each other object that it has seen or made.
    seen: [u8; OBJECTS],
    /// When its last letter that held was answered.
    acted_at: Moment,
    /// In the order in which they fall due.
    timers: Vec<Timer>,
    replies: Vec<replies::Awaited>,
    sends: u8,
    firings: u8,
    fired: Vec<Vec<i8>>,
}

#[derive(Clone, Copy, Hash)]
struct Timer {
    which: usize,
    program: usize,
    set_at: Moment,
}

#[derive(Clone, Default, Hash)]
struct Handler {
    id: Id,
    object: usize,
    program: usize,
    /// The object that called it or sent it.
    from: Option<usize>,
    /// Its caller took it for a leaf.
    is_leaf: bool,
    line: usize,
    last: i8,
    result: Vec<i8>,
    /// These, up to `has_coin`, are the changes of its present turn.
    fields: [Option<i8>; 2],
    timers: [Option<Option<usize>>; 2],
    /// Each may have the program of its reply.
    sends: Vec<(Ask, Option<usize>)>,
    cancels_replies: bool,
    minted: u8,
    burned: u8,
    has_coin: bool,
    /// That coin came by the standing offer.
    has_redeemed: bool,
    has_effect: bool,
    has_looked: bool,
    /// Its letters that have no answer yet, with their targets.
    awaits: Vec<(Id, usize)>,
    /// The start's letters that run inside it.
    guests: Vec<Id>,
    /// The latest moment that anything it has seen comes from.
    known: Moment,
    /// When its turn could first have begun.
    arrived: Moment,
    /// When it was called, if it was.
    called: Moment,
    /// It was given a refusal from before `known`, which is harmless only if it changes nothing.
    must_be_idle: bool,
    /// It has let go, and waits for this object.
    let_go_for: Option<usize>,
    /// It has let go, and has only views left.
    is_outside: bool,
    used: Uses,
    /// What others have used since it let go, but for the counts of those that had let go too.
    missed: Uses,
    missed_counts: Uses,
    /// Those of its object that had let go before it did.
    elders: Vec<Id>,
}

#[derive(Clone, Copy, Hash)]
struct Request {
    id: Id,
    ask: Ask,
    from: Option<usize>,
    sent_at: Moment,
    /// Its sender has let go.
    is_declared: bool,
    /// Its caller has had `timeout`, or it is a send whose first try ended in a circle.
    is_given_up: bool,
    wants_reply: bool,
}

impl Request {
    fn new(id: Id, ask: Ask, from: Option<usize>, sent_at: Moment) -> Request {
        Request { id, ask, from, sent_at, is_declared: false, is_given_up: false, wants_reply: false }
    }
}

#[derive(Clone, Default, Hash)]
pub struct Spec {
    rule: Rule,
    objects: [Object; OBJECTS],
    /// Every value that each object and the purse has had, and since when.
    past: [Vec<(i8, Moment)>; OBJECTS + 1],
    clock: (i8, Moment),
    /// By id, so that equal states are equal values.
    handlers: Vec<Handler>,
    requests: Vec<Request>,
    /// Each has the version of the object that gave it.
    answers: Vec<(Id, Vec<i8>, u8)>,
    /// How many requests each client has sent.
    sent: Vec<usize>,
    timeouts_left: u8,
    watch_runs: u8,
    /// The oldest version that the watch's next run may get.
    watch_floor: u8,
}

impl Spec {
    pub fn new(scenario: &Scenario, rule: Rule) -> Spec {
        let opening = |of| vec![(if of == PURSE { scenario.coins as i8 } else { 0 }, Moment::default())];
        let (past, sent) = (std::array::from_fn(opening), vec![0; scenario.clients.len()]);
        let mut spec = Spec { rule, past, sent, timeouts_left: scenario.timeouts, ..Spec::default() };
        if let Some((object, program)) = scenario.start {
            spec.begin(ids::START, object, program, Moment::default());
        }
        spec.send_clients_requests(scenario);
        spec
    }

    pub fn steps(&self, scenario: &Scenario) -> Vec<Spec> {
        let mut next = Vec::new();
        for at in 0..self.requests.len() {
            self.serve(at, scenario, &mut next);
        }
        for at in 0..self.handlers.len() {
            self.go_on(at, scenario, &mut next);
        }
        next.extend((0..OBJECTS).filter_map(|object| self.fire_timer(object)));
        next.extend(self.fire_watch(scenario));
        (0..OBJECTS).for_each(|object| self.run_replies(object, &mut next));
        self.invite_start(&mut next);
        for spec in &mut next {
            spec.send_clients_requests(scenario);
        }
        next
    }

    /// A history that got stuck has none.
    pub fn outcome(&self) -> Option<Outcome> {
        let answers = self.answers.iter().filter(|(id, ..)| ids::is_clients(*id));
        (self.handlers.is_empty() && self.requests.is_empty()).then(|| Outcome {
            answers: answers.map(|(id, result, _)| (*id, result.clone())).collect(),
            fired: self.objects.iter().map(|object| object.fired.clone()).collect(),
            fields: self.objects.iter().map(|object| object.fields).collect(),
            goods: self.objects.iter().map(|object| object.goods.0).collect(),
            coins: self.coins() as u8,
        })
    }

    fn go_on(&self, at: usize, scenario: &Scenario, next: &mut Vec<Spec>) {
        let handler = &self.handlers[at];
        let is_innermost = self.objects[handler.object].inside.last() == Some(&handler.id);
        if self.is_inside(handler) && !is_innermost {
            return;
        }
        if !handler.awaits.is_empty() {
            self.take_answer(at, scenario, next);
        } else if is_innermost || handler.is_outside {
            self.run_line(at, scenario, next);
        } else if self.is_open(handler.object, handler.id) {
            let mut spec = self.clone();
            spec.enter(at);
            next.push(spec);
        } else {
            self.clone().pass(handler.id, scenario, next);
        }
    }

    fn fire_timer(&self, object: usize) -> Option<Spec> {
        let timer = self.objects[object].timers.first().filter(|_| self.is_idle(object))?;
        let mut spec = self.clone();
        spec.objects[object].timers.remove(0);
        spec.objects[object].firings += 1;
        let at = spec.begin(ids::of_timer(object, spec.objects[object].firings), object, timer.program, timer.set_at);
        spec.enter(at);
        spec.note_own(at, TIMERS + timer.which, CHANGED);
        Some(spec)
    }

    fn fire_watch(&self, scenario: &Scenario) -> Option<Spec> {
        let is_idle = self.is_idle(A) && !self.handlers.iter().any(|it| ids::is_watch(it.id));
        let is_due = self.watch_runs < ids::WATCH_RUNS && self.watch_floor <= self.now()[B];
        let program = scenario.watch.filter(|_| is_idle && is_due)?;
        let mut spec = Spec { watch_runs: self.watch_runs + 1, ..self.clone() };
        let at = spec.begin(ids::of_watch(self.watch_runs), A, program, Moment::default());
        spec.enter(at);
        Some(spec)
    }

    fn is_idle(&self, object: usize) -> bool {
        self.objects[object].inside.is_empty() && !self.is_starting(object)
    }

    fn now(&self) -> Moment {
        std::array::from_fn(|of| self.past[of].len() as u8 - 1)
    }

    fn coins(&self) -> i8 {
        self.past[PURSE][self.past[PURSE].len() - 1].0
    }

    fn record(&mut self, of: usize, value: i8) -> Moment {
        let mut now = self.now();
        now[of] += 1;
        self.past[of].push((value, now));
        now
    }

    fn change(&mut self, object: usize, changes: [Option<i8>; 2], is_passing: bool) {
        let old = self.objects[object].fields;
        let new = std::array::from_fn(|field| changes[field].unwrap_or(old[field]));
        if new == old {
            return;
        }
        let now = self.record(object, picture(new));
        let own = &mut self.objects[object];
        own.fields = new;
        own.changed_at =
            std::array::from_fn(|field| if new[field] == old[field] { own.changed_at[field] } else { now });
        if is_passing {
            own.passed = now[object];
        }
    }

    fn answer(&mut self, id: Id, result: Vec<i8>, version: u8) {
        self.answers.push((id, result, version));
        self.answers.sort();
    }

    fn is_answered(&self, id: Id) -> bool {
        self.answers.iter().any(|answer| answer.0 == id)
    }

    fn find(&self, id: Id) -> Option<usize> {
        self.handlers.iter().position(|handler| handler.id == id)
    }

    fn is_inside(&self, handler: &Handler) -> bool {
        self.objects[handler.object].inside.contains(&handler.id)
    }

    /// Whether this handler waits for a call that has led to the request.
    fn has_caused(&self, handler: Id, request: Id) -> bool {
        let mut calls = self.find(handler).into_iter().flat_map(|at| &self.handlers[at].awaits);
        calls.any(|(call, _)| ids::stems_from(request, *call))
    }

    /// The same, or it waits for a start that has.
    fn waits_for(&self, handler: Id, request: Id) -> bool {
        let mut guests = self.find(handler).into_iter().flat_map(|at| &self.handlers[at].guests);
        self.has_caused(handler, request) || guests.any(|guest| ids::stems_from(request, *guest))
    }

    /// An empty object is open to all. Otherwise it is open to the innermost handler's calls back.
    fn is_open(&self, object: usize, id: Id) -> bool {
        self.objects[object].inside.last().is_none_or(|innermost| self.waits_for(*innermost, id))
    }

    /// The objects for which this one's handlers have let go.
    fn let_go_for(&self, object: usize) -> impl Iterator<Item = usize> {
        self.handlers.iter().filter(move |handler| handler.object == object).filter_map(|handler| handler.let_go_for)
    }

    /// Returns the new handler's index.
    fn begin(&mut self, id: Id, object: usize, program: usize, sent_at: Moment) -> usize {
        let called = if ids::is_letter(id) { sent_at } else { Moment::default() };
        let handler = Handler { id, object, program, known: sent_at, arrived: sent_at, called, ..Handler::default() };
        let at = self.handlers.partition_point(|other| other.id < id);
        self.handlers.insert(at, handler);
        at
    }

    fn enter(&mut self, at: usize) {
        let handler = &mut self.handlers[at];
        let object = &mut self.objects[handler.object];
        object.inside.push(handler.id);
        handler.known = later(handler.known, object.acted_at);
    }

    fn leave(&mut self, at: usize) {
        let handler = &self.handlers[at];
        let object = &mut self.objects[handler.object];
        object.inside.retain(|id| *id != handler.id);
        if object.inside.is_empty() {
            object.used = UNUSED;
        }
    }

    /// Records a use for its user, for the object's holders if it is theirs, and for all who have let go.
    fn note(&mut self, object: usize, user: Id, is_inside: bool, part: usize, how: u8) {
        let raise = |uses: &mut Uses| uses[part] = uses[part].max(how);
        if is_inside {
            raise(&mut self.objects[object].used);
        }
        for handler in self.handlers.iter_mut().filter(|handler| handler.object == object) {
            if handler.id == user {
                raise(&mut handler.used);
            } else if handler.let_go_for.is_some() {
                raise(&mut handler.missed);
            }
        }
    }

    fn note_own(&mut self, at: usize, part: usize, how: u8) {
        let handler = &self.handlers[at];
        self.note(handler.object, handler.id, self.is_inside(handler), part, how);
    }
}
