//! The language of the model's handlers, and what a scenario is made of.

pub type Object = usize;

pub const OBJECTS: usize = 4;
pub const A: Object = 0;
pub const B: Object = 1;
pub const C: Object = 2;
pub const D: Object = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Part {
    /// `P` and `Q` stand for all fields, keys and timers.
    P,
    Q,
    /// A field that holds another object's id.
    Route,
    Items,
    /// To take the time is to change this part.
    Clock,
}

impl Part {
    /// Those that a view shows.
    pub const VISIBLE: [Part; 4] = [Part::P, Part::Q, Part::Route, Part::Items];
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Target {
    /// A constant, or a live value such as an argument.
    Named(Object),
    /// The object's own [`Part::Route`].
    Route,
    /// One that comes from an answer, so that no walk can know it.
    Hidden(Object),
}

/// One line of a handler.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Op {
    Get(Part),
    Set(Part),
    /// `+=`, which tells nothing of the sum.
    Add(Part),
    /// Sets the route.
    Redirect(Object),
    /// Reads a part, and skips so many lines if anyone has changed it.
    If(Part, usize),
    /// A fresh view.
    View(Target),
    Trade(Target),
    /// Sets the target's `P`.
    Write(Target),
    /// With the number of a program.
    Call(Target, usize),
    /// A call in a `world.all` with the letter on the next line.
    Also(Target, usize),
    /// Catches the error of the letter before it. So many lines run only if there was one.
    Rescue(usize),
    /// Runs so many earlier lines once more.
    Repeat(usize),
    Sleep,
}

/// What a letter runs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Code {
    Write,
    Program(usize),
}

impl Op {
    pub fn letter(self) -> Option<(Target, Code)> {
        match self {
            Op::Write(to) => Some((to, Code::Write)),
            Op::Call(to, program) | Op::Also(to, program) => Some((to, Code::Program(program))),
            _ => None,
        }
    }

    pub fn suits_a_leaf(self) -> bool {
        self.letter().is_none() && !matches!(self, Op::Trade(_))
    }
}

/// Whether a stretch of code has at most one letter, and no trade or sleep.
pub fn has_one_letter(ops: &[Op]) -> bool {
    ops.iter().filter(|op| op.letter().is_some()).count() <= 1
        && !ops.iter().any(|op| matches!(op, Op::Trade(_) | Op::Sleep))
}

pub fn has_only_views(ops: &[Op]) -> bool {
    ops.iter().all(|op| matches!(op, Op::View(Target::Named(_) | Target::Hidden(_))))
}

/// No program names its own object. One that would means the next object.
pub fn other_than(own: Object, named: Object) -> Object {
    if named == own { (named + 1) % OBJECTS } else { named }
}

#[derive(Clone, Debug)]
pub struct Scenario {
    pub programs: Vec<Vec<Op>>,
    /// Each is an object and a program. They come at any time, in any order.
    pub events: Vec<(Object, usize)>,
    /// What each object's route is at first.
    pub routes: [Object; OBJECTS],
    /// At any time, the second program may replace the first.
    pub deploy: Option<(usize, usize)>,
    /// How many letters may time out for no reason, and how many owners may fail.
    pub timeouts: u8,
    pub failovers: u8,
    /// Whether a handler that has only read takes its one callee for a leaf, with no question.
    pub has_guesses: bool,
    /// An object that answers nothing.
    pub cut_off: Option<Object>,
    pub reaction: Option<Reaction>,
    /// Whether the first two events are one client's. The second then starts once the first has had a turn.
    pub has_client: bool,
}

/// An outsider that acts on news of the last event. The judge counts what it does as that event's work.
#[derive(Clone, Copy, Debug)]
pub struct Reaction {
    pub cue: Cue,
    /// It sets this object's `P`.
    pub at: Object,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Cue {
    FirstTurn,
    Answer,
}

impl Scenario {
    /// All routes lead to `D`, whose own leads to `C`. Nothing fails.
    pub fn new(programs: &[&[Op]], events: &[(Object, usize)]) -> Scenario {
        Scenario {
            programs: programs.iter().map(|ops| ops.to_vec()).collect(),
            events: events.to_vec(),
            routes: [D, D, D, C],
            deploy: None,
            timeouts: 0,
            failovers: 0,
            has_guesses: false,
            cut_off: None,
            reaction: None,
            has_client: false,
        }
    }

    pub fn lines(&self, code: Code) -> &[Op] {
        match code {
            Code::Write => &[Op::Set(Part::P)],
            Code::Program(program) => &self.programs[program],
        }
    }
}
