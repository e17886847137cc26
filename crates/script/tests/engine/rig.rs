//! One scripted object on a mock host.

use lanternfall_model::stores::{Found, Store, StoreQuery};
use lanternfall_model::{Code, Error, Items, Name, Packed};
use lanternfall_script::*;
use serde_json::{Value as Json, json};

/// The first byte of the notes that releases 5364db3 and 76422ca wrote.
pub const FIRST_FORMAT: u8 = 2;
pub const SECOND_FORMAT: u8 = 3;
/// Release 62b93f0's, 7cc21189's, 0.2.0's, and today's.
pub const THIRD_FORMAT: u8 = 4;
pub const FOURTH_FORMAT: u8 = 5;
pub const FIFTH_FORMAT: u8 = 6;
pub const FORMAT: u8 = 7;

thread_local! {
    static KEEPS_TABLES: std::cell::Cell<bool> = const { std::cell::Cell::new(true) };
}

/// Runs a test with scripts that version 0.2.0 has deployed, and then with new ones. It is told whether they keep their tables.
pub fn under_both_rules(test: impl Fn(bool)) {
    for keeps in [false, true] {
        KEEPS_TABLES.set(keeps);
        test(keeps);
    }
}

pub fn packed(json: Json) -> Packed {
    Packed::from_json(&json)
}

#[derive(Default)]
pub struct Mock {
    pub state: Packed,
    pub version: u64,
    /// It stands for every store.
    pub store: Store,
    /// Those of a turn that has not ended.
    pub sets: Vec<(Name, Packed)>,
    pub had_effect: bool,
    /// Whether reads wait.
    pub cold: bool,
    /// Whether a wait only pauses the turn.
    pub pauses: bool,
    /// Whether a read's wait does, in any case.
    pub pauses_reads: bool,
    /// Whether every read gets `not_found`.
    pub finds_nothing: bool,
    pub wants_looks: bool,
    pub has_let_go: bool,
    pub needs_last_format: bool,
    pub creator: &'static str,
    /// Whether the upgrade from version 0.3.0 is unfinished.
    pub runs_refused_handlers: bool,
    pub calls: Vec<Call>,
    pub waiting: Vec<(Ticket, Call)>,
    pub prefetched: Vec<Vec<Name>>,
    pub printed: Vec<String>,
    pub clock_ms: u64,
    pub seed: u64,
}

/// Every object holds one of each item and has its id in its state, but `gone` does not exist. A call echoes.
pub fn answer(call: &Call) -> Answer {
    let view = |id: &Name| View {
        id: id.clone(),
        creator: "bo".into(),
        state: packed(json!({"me": id})),
        version: 7,
        age_ms: 3,
    };
    Ok(match call {
        Call::Read { query: Query::State(id) | Query::Count(id, _), .. } | Call::Call { id, .. } if id == "gone" => {
            return Err(Code::NotFound.because("no such object"));
        }
        Call::Read { query: Query::State(id), .. } => Answered::View(view(id)),
        Call::Read { query: Query::States(ids), .. } => Answered::Views(ids.iter().map(view).collect()),
        Call::Read { query: Query::Count(..), .. } => Answered::Count { count: 1, version: 7, age_ms: 3 },
        Call::Read { .. } => Answered::Items { items: Items::of([("coins", 5)]), version: 7, age_ms: 3 },
        Call::Call { args, .. } => Answered::Value(args.clone()),
        Call::Write { .. } => Answered::Value(Packed::number(8.0)),
        Call::Spawn { name, .. } => Answered::Value(Packed::text(&format!("r:{name}"))),
        _ => Answered::Value(Packed::NIL),
    })
}

impl Mock {
    pub fn is_reading(&self) -> bool {
        matches!(self.waiting[..], [(_, Call::Read { .. })])
    }
}

impl Host for Mock {
    fn object(&self) -> (&Packed, u64) {
        (&self.state, self.version)
    }

    fn read_store(&self, _: &Name, query: &StoreQuery) -> Found {
        self.store.answer(query)
    }

    fn call(&mut self, ticket: Ticket, call: Call) -> Option<Answer> {
        if let Call::Set { key, value, .. } = &call {
            self.sets.push((key.clone(), value.clone()));
        }
        if self.finds_nothing && matches!(call, Call::Read { .. }) {
            return Some(Err(Code::NotFound.because("no such object")));
        }
        self.calls.push(call.clone());
        let waits = match call {
            Call::Read { .. } => self.cold,
            Call::Write { .. } | Call::Call { .. } | Call::Trade { .. } | Call::Sleep { .. } => true,
            _ => false,
        };
        if waits {
            self.waiting.push((ticket, call));
            return None;
        }
        Some(answer(&call))
    }

    fn blocks(&self) -> bool {
        self.pauses && self.cold
    }

    fn pause(&mut self) -> Option<usize> {
        (self.pauses || (self.pauses_reads && self.is_reading())).then_some(0)
    }

    fn has_had_effect(&self) -> bool {
        self.had_effect
    }

    fn needs_last_format(&self) -> bool {
        self.needs_last_format
    }

    fn has_let_go(&self) -> bool {
        self.has_let_go
    }

    fn checks_counts(&self) -> bool {
        self.has_let_go
    }

    fn wants_looks(&self) -> bool {
        self.wants_looks
    }

    fn notes_whole_values(&self) -> bool {
        self.runs_refused_handlers
    }

    fn runs_refused_handlers(&self) -> bool {
        self.runs_refused_handlers
    }

    fn prefetch(&mut self, ids: &[Name]) {
        self.prefetched.push(ids.to_vec());
    }

    fn print(&mut self, line: &str) {
        self.printed.push(line.into());
    }

    fn unix_ms(&mut self) -> u64 {
        self.clock_ms += 1;
        self.clock_ms
    }

    fn random_seed(&mut self) -> u64 {
        self.seed += 1;
        self.seed
    }

    fn creator(&self) -> &str {
        self.creator
    }
}

pub enum Step {
    Waits(Handler),
    Done(Json),
    Failed(Error, Option<String>),
    Restart,
}

impl Step {
    #[track_caller]
    pub fn waits(self) -> Handler {
        match self {
            Step::Waits(handler) => handler,
            other => panic!("expected a wait, got {:?}", other.outcome()),
        }
    }

    #[track_caller]
    pub fn outcome(self) -> Result<Json, Error> {
        match self {
            Step::Done(result) => Ok(result),
            Step::Failed(error, _) => Err(error),
            Step::Waits(_) => panic!("the handler waits"),
            Step::Restart => panic!("the handler restarts"),
        }
    }
}

pub struct Rig {
    pub engine: Engine,
    pub script: Script,
    pub event: Invocation,
    pub host: Mock,
    pub patches: Vec<Json>,
    pub slice_costs: Vec<u64>,
    /// Of the last handler that started, as far as they have been taken.
    pub notes: Vec<u8>,
    pub was_foregone: bool,
}

/// A script whose handler `go` has this body, which starts on line 2.
pub fn handler(body: &str) -> String {
    format!("return {{ go = function(self, event)\n{body}\nend }}")
}

impl Rig {
    #[track_caller]
    pub fn module(source: &str, state: Json) -> Rig {
        Rig {
            engine: Engine::new(None),
            script: compile("s", source).unwrap().keeping_tables(KEEPS_TABLES.get()),
            event: Invocation { object: "r:me".into(), name: "go".into(), ..Invocation::default() },
            host: Mock { state: packed(state), version: 1, ..Mock::default() },
            patches: Vec::new(),
            slice_costs: Vec::new(),
            notes: Vec::new(),
            was_foregone: false,
        }
    }

    #[track_caller]
    pub fn new(body: &str, state: Json) -> Rig {
        Rig::module(&handler(body), state)
    }

    /// With false, it is a script that version 0.2.0 has deployed.
    pub fn keeping_tables(self, keeps: bool) -> Rig {
        Rig { script: self.script.keeping_tables(keeps), ..self }
    }

    /// In a world of format 8, where a handler that a deploy would refuse still begins, and is guarded.
    pub fn before_the_finish(mut self) -> Rig {
        self.host.runs_refused_handlers = true;
        self
    }

    /// Runs a turn to its end, and applies its patch.
    pub fn settle(&mut self, mut turn: Turn) -> Step {
        let (step, patch) = loop {
            self.slice_costs.push(turn.cost);
            match turn.end {
                TurnEnd::Preempted { handler } => turn = self.engine.proceed(handler, &mut self.host),
                TurnEnd::Finished { result, patch, is_foregone, .. } => {
                    self.was_foregone = is_foregone;
                    break (Step::Done(result.to_json()), patch);
                }
                TurnEnd::Suspended { handler, patch } => break (Step::Waits(handler), patch),
                TurnEnd::Paused { handler, .. } => return Step::Waits(handler),
                TurnEnd::Failed { error, place, .. } => return Step::Failed(error, place.and_then(|it| it.line)),
                TurnEnd::Restart { .. } => return Step::Restart,
            }
        };
        self.host.sets.drain(..).for_each(|(key, value)| self.host.store.set(key, value));
        if patch.has_fields() {
            self.patches.push(patch.to_json());
            self.host.state = self.host.state.patched(&patch);
            self.host.state.check("the state").unwrap();
            self.host.version += 1;
        }
        step
    }

    pub fn start(&mut self) -> Step {
        self.notes.clear();
        self.host.sets.clear();
        let turn = self.engine.start(&self.script, &self.event, &mut self.host);
        self.settle(turn)
    }

    pub fn replay(&mut self, script: &Script, notes: &[u8]) -> Result<Handler, Error> {
        let slice = self.engine.replay(script, &self.host.creator().into(), &self.event, notes);
        self.finish_replay(slice)
    }

    /// Rebuilds a handler from its notes, as if a release had written them in this format.
    pub fn as_format(&mut self, mut handler: Handler, format: Option<u8>) -> Handler {
        let Some(format) = format else { return handler };
        self.engine.take_notes(&mut handler, &mut self.notes);
        self.engine.discard(handler);
        self.notes[0] = format;
        self.replay(&self.script.clone(), &self.notes.clone()).unwrap()
    }

    /// Puts other text of the same length into the compiled script, and starts a new engine.
    pub fn change_constant(&mut self, old: &str, new: &str) {
        let mut bytecode = self.script.bytecode.to_vec();
        let at = bytecode.windows(old.len()).position(|window| window == old.as_bytes()).unwrap();
        bytecode[at..at + old.len()].copy_from_slice(new.as_bytes());
        (self.script.bytecode, self.engine) = (bytecode.into(), Engine::new(None));
    }

    pub fn finish_replay(&mut self, mut slice: (Result<Handler, Error>, u64)) -> Result<Handler, Error> {
        loop {
            self.slice_costs.push(slice.1);
            match slice.0? {
                handler if handler.is_replaying() => slice = self.engine.replay_more(handler),
                handler => return Ok(handler),
            }
        }
    }

    /// Answers the waiting call at this position.
    pub fn resume(&mut self, handler: Handler, position: usize) -> Step {
        let (ticket, call) = self.host.waiting.remove(position);
        let turn = self.engine.resume(handler, ticket, answer(&call), &mut self.host);
        self.settle(turn)
    }

    pub fn finish(&mut self, mut step: Step) -> Result<Json, Error> {
        while let Step::Waits(handler) = step {
            step = self.resume(handler, 0);
        }
        step.outcome()
    }

    pub fn run(&mut self) -> Result<Json, Error> {
        self.host.waiting.clear();
        let step = self.start();
        self.finish(step)
    }

    /// Another handler's change.
    pub fn set(&mut self, fields: Json) {
        self.host.state = self.host.state.patched(&packed(fields));
    }

    pub fn state(&self) -> Json {
        self.host.state.to_json()
    }
}

/// Replaces each of these words, wherever it stands, with any one of its choices.
pub fn fill(random: &mut fastrand::Rng, mut text: String, words: &[(&str, &[&str])]) -> String {
    for (word, choices) in words {
        while text.contains(word) {
            text = text.replacen(word, random.choice(*choices).unwrap(), 1);
        }
    }
    text
}

#[track_caller]
pub fn result_of(body: &str) -> Json {
    Rig::new(body, json!({})).run().unwrap()
}

#[track_caller]
pub fn assert_error<T: std::fmt::Debug>(outcome: Result<T, Error>, code: Code, part: &str) {
    let error = outcome.expect_err(part);
    assert!(error.code == code && error.message.contains(part), "expected {code:?} with {part:?}, got {error}");
}

#[track_caller]
pub fn assert_fails(body: &str, code: Code, part: &str) {
    assert_error(Rig::new(body, json!({})).run(), code, part);
}
