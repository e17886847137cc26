//! All that the model remembers: the handlers, and what each object's owner keeps.

use super::Setting;
use super::order::{Order, Stretch};
use super::program::{Code, OBJECTS, Object, Part, has_one_letter};
use super::set::Reach;
use super::walk::{Answers, Cursor, Found, stretch};
use std::collections::{BTreeMap, BTreeSet};

/// A number in base 256. Its first digit names an event, and each further digit a letter of the handler before it.
pub type Id = u64;

pub fn id_of_event(event: usize) -> Id {
    1 + event as Id
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Stage {
    /// It has no rank, and its first turn can run again.
    Draft,
    /// It would keep everything. It has a rank, and its first turn will stand once this object has answered.
    Knocking(Object),
    /// That object has answered.
    Admitted,
    /// A turn has stood.
    Open,
}

/// What a draft that knocks for less than everything would keep. Only knocks wait for it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Intent {
    pub kept: Reach,
    /// The object that has yet to answer its knock.
    pub awaits: Option<Object>,
}

/// A letter that is out, as its sender knows it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Letter {
    pub id: Id,
    pub to: Object,
    pub found: Found,
}

/// What a letter allows its callee, and the callee's callees.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Bound {
    pub sender: Object,
    pub found: Found,
    /// The callee must be a leaf.
    pub is_for_leaf: bool,
}

/// A view or a vote that a turn has fetched, and has yet to stand on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Fetched {
    pub is_vote: bool,
    /// Only the judge knows this: another handler of the same object has changed the target since.
    pub is_outdated: bool,
}

/// How a handler's stretch began.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Beginning {
    First,
    /// It had only read, and its letter was refused.
    Restart,
    AfterSleep,
}

#[derive(Clone, Debug, Hash)]
pub struct Handler {
    pub stretch: Stretch,
    pub beginning: Beginning,
    /// The program that was asked for. Once a turn has stood, the program that it runs.
    pub code: Code,
    pub cursor: Cursor,
    pub stage: Stage,
    /// The handlers that wait for it, outermost first. A timeout cuts the list off.
    pub callers: Vec<Stretch>,
    /// Of its letter and all that caused it, outermost first.
    pub bounds: Vec<Bound>,
    /// Whether it began inside a caller at its own object.
    pub is_call_back: bool,
    /// Its reach, without its letters'.
    pub ahead: Found,
    /// The same after its first turn.
    pub first_ahead: Found,
    /// What it has used of its object's state, unless it is light.
    pub premises: Reach,
    pub intent: Option<Intent>,
    pub letters: Vec<Letter>,
    pub has_failed_letter: bool,
    /// Whether clause 9 covers it.
    pub is_light: bool,
    /// Whether it has only read and posted one letter, so that it can start again.
    pub is_reader: bool,
    /// Whether a deadlock has freed it from clause 7.
    pub ignores_bars: bool,
    pub answers: Answers,
    pub fetched: [Option<Fetched>; OBJECTS],
}

/// A place in an object's order. It outlasts its handler while an older one is open.
#[derive(Clone, Copy, Debug, Hash)]
pub struct Rank {
    pub open: Option<Id>,
    pub used: Reach,
}

#[derive(Clone, Debug, Default, Hash)]
pub struct Owner {
    pub route: Object,
    /// The parts that anyone has changed, which is all that a program can test.
    pub changed: BTreeSet<Part>,
    /// Oldest first.
    pub ranks: Vec<Rank>,
    /// The drafts that wait, oldest first, with what each wants.
    pub queue: Vec<(Id, Reach)>,
    /// The letters whose first turns have yet to stand, by sender and then in the order of posting.
    pub lanes: Vec<(Object, Id)>,
}

/// What a step has shown. The judge takes it out, so it is no part of a state.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum News {
    Fault(&'static str),
    Conflict,
    /// A deadlock has lasted until a timeout.
    Timeout,
    /// A handler has taken a rank before the first event, which was waiting when it came.
    Overtaking,
}

#[derive(Clone, Debug, Hash)]
pub struct World {
    pub handlers: BTreeMap<Id, Handler>,
    pub owners: [Owner; OBJECTS],
    pub order: Order,
    /// A second judge, of whether a call back is whole even beside its own caller.
    pub order_of_calls_back: Order,
    /// The stretch whose news the scenario's outsider has, and has yet to act on.
    pub cue: Option<Stretch>,
    pub is_deployed: bool,
    /// The objects for which someone else has changed a route.
    pub is_rerouted: [bool; OBJECTS],
    pub timeouts: u8,
    pub failovers: u8,
    pub news: Vec<News>,
}

impl Handler {
    pub fn new(id: Id, object: Object, code: Code, callers: Vec<Stretch>, bounds: Vec<Bound>) -> Handler {
        Handler {
            stretch: Stretch { object, handler: id, number: 0, has_one_letter: false },
            beginning: Beginning::First,
            code,
            cursor: Cursor::default(),
            stage: Stage::Draft,
            callers,
            bounds,
            is_call_back: false,
            ahead: Found::default(),
            first_ahead: Found::default(),
            premises: Reach::NOTHING,
            intent: None,
            letters: Vec::new(),
            has_failed_letter: false,
            is_light: false,
            is_reader: false,
            ignores_bars: false,
            answers: Answers::default(),
            fetched: [None; OBJECTS],
        }
    }

    pub fn id(&self) -> Id {
        self.stretch.handler
    }

    pub fn object(&self) -> Object {
        self.stretch.object
    }

    /// The handler that has called it from this object and still waits, if any has.
    pub fn caller_at(&self, object: Object) -> Option<Id> {
        self.callers.iter().find(|it| it.object == object).map(|it| it.handler)
    }

    /// The object that has yet to answer its knock.
    pub fn awaited_knock(&self) -> Option<Object> {
        if let Stage::Knocking(to) = self.stage { Some(to) } else { self.intent?.awaits }
    }

    pub fn is_awaited_by(&self, other: Id) -> bool {
        self.callers.iter().any(|it| it.handler == other)
    }

    pub fn reach_of_letters(&self) -> Reach {
        self.letters.iter().fold(Reach::NOTHING, |all, letter| all | letter.found.reach)
    }

    pub fn reach(&self) -> Reach {
        self.ahead.reach | self.reach_of_letters()
    }

    pub fn is_deep(&self) -> bool {
        self.ahead.is_deep || self.letters.iter().any(|letter| letter.found.is_deep)
    }
}

impl World {
    pub fn new(setting: Setting) -> World {
        let scenario = setting.scenario;
        let event = |(event, &(object, program))| {
            let id = id_of_event(event);
            (id, Handler::new(id, object, Code::Program(program), Vec::new(), Vec::new()))
        };
        World {
            handlers: scenario.events.iter().enumerate().map(event).collect(),
            owners: scenario.routes.map(|route| Owner { route, ..Owner::default() }),
            order: Order::default(),
            order_of_calls_back: Order::default(),
            cue: None,
            is_deployed: false,
            is_rerouted: [false; OBJECTS],
            timeouts: scenario.timeouts,
            failovers: scenario.failovers,
            news: Vec::new(),
        }
    }

    pub fn handler_mut(&mut self, id: Id) -> &mut Handler {
        self.handlers.get_mut(&id).expect("it has not ended")
    }

    pub fn newest(&self, setting: Setting, name: Code) -> Code {
        match setting.scenario.deploy {
            Some((old, new)) if self.is_deployed && name == Code::Program(old) => Code::Program(new),
            _ => name,
        }
    }

    /// A handler on which nothing stands runs the newest code.
    pub fn code_of(&self, setting: Setting, handler: &Handler) -> Code {
        let is_fresh = handler.stage == Stage::Draft && handler.beginning != Beginning::AfterSleep;
        if is_fresh { self.newest(setting, handler.code) } else { handler.code }
    }

    /// The handler's stretch as the judge will know it, once its first turn stands.
    pub fn stretch_of(&self, setting: Setting, handler: &Handler) -> Stretch {
        match handler.stage {
            Stage::Open => handler.stretch,
            _ => {
                let ops = stretch(setting, self.code_of(setting, handler), handler.cursor);
                Stretch { has_one_letter: has_one_letter(&ops), ..handler.stretch }
            }
        }
    }

    /// The handlers at this object that have ranks, oldest first.
    pub fn ranked_at(&self, object: Object) -> impl Iterator<Item = &Handler> {
        self.owners[object].ranks.iter().filter_map(|rank| rank.open).map(|id| &self.handlers[&id])
    }

    /// Those that can keep a handler waiting. A call back runs inside its callers.
    pub fn older_than<'a>(&'a self, handler: &'a Handler) -> impl Iterator<Item = &'a Handler> {
        let older = self.ranked_at(handler.object()).take_while(|it| it.id() != handler.id());
        older.filter(|it| !handler.is_awaited_by(it.id()))
    }
}
