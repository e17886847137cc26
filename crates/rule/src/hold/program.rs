//! The language of the model's handlers, and what a scenario is made of.

use crate::hold::ids::Id;

pub const OBJECTS: usize = 3;
pub const A: usize = 0;
pub const B: usize = 1;
pub const C: usize = 2;
/// An object's two fields.
pub const X: usize = 0;
pub const Y: usize = 1;
/// Where offers stand, this field is not 0 while one does. `Set` places it, and `Get` looks at it.
pub const OFFER: usize = Y;
/// Every trade is with this object, which has the only purse.
pub const PURSE_AT: usize = C;
/// An awaited reply is a timer of a third kind, after `Op::After`'s and `Op::Also`'s.
pub const REPLY: usize = 2;

/// A handler sees one of these in place of an answer.
pub const TIMEOUT: i8 = -1;
pub const CONFLICT: i8 = -2;
/// It ends the result of a handler that raised an error.
pub const FAILED: i8 = -3;
pub const DENIED: i8 = -4;

/// One line of a handler. A handler returns every value that it has seen, so nothing that it learns is hidden.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Op {
    Get(usize),
    /// `field = last + 1`, where `last` is the last value seen.
    Put(usize),
    Set(usize, i8),
    /// `field += last + 1`
    Add(usize),
    /// Returns unless `last` is 0.
    StopIf,
    StopUnless,
    Now,
    /// Sets the first timer to run a program. All timers have one delay, so they fall due in the order of setting.
    After(usize),
    /// Sets the second timer.
    Also(usize),
    /// Cancels the first timer.
    Cancel,
    Fail,
    /// Reads both fields of an object, as one value.
    View(usize),
    Fresh(usize),
    /// Tries to take a coin from the purse, and sees 1 or 0. A trade of several legs is the same to its handler: the purse's
    /// vote stands for the last of them.
    Trade,
    /// The same under the standing offer, which it uses up. It sees `DENIED` if there is none.
    Redeem,
    /// Adds one to the object's own goods.
    Mint,
    /// Tries to destroy one of them, and sees 1 or 0.
    Burn,
    /// The object, the field and the value.
    Write(usize, usize, i8),
    /// The object and the program.
    Call(usize, usize),
    /// A call with `hold = false`.
    Open(usize, usize),
    /// A `world.all` that calls the two other objects, with a program for each.
    Both(usize, usize),
    Send(usize, usize),
    /// A send with a reply. The last is the reply's program, which first sees what the send's handler saw last.
    Inquire(usize, usize, usize),
    CancelReplies,
    Sleep,
}

impl Op {
    pub fn suits_a_leaf(self) -> bool {
        !matches!(self, Op::Trade | Op::Redeem | Op::Write(..) | Op::Call(..) | Op::Open(..) | Op::Both(..))
    }

    pub fn is_read(self) -> bool {
        self.viewed().is_some()
    }

    pub fn viewed(self) -> Option<usize> {
        if let Op::View(other) | Op::Fresh(other) = self { Some(other) } else { None }
    }

    fn uses_its_object(self) -> bool {
        use Op::*;
        matches!(self, Get(_) | Put(_) | Set(..) | Add(_) | After(_) | Also(_) | Cancel | Send(..))
            || matches!(self, Inquire(..) | CancelReplies)
    }

    fn is_plain(self) -> bool {
        self.suits_a_leaf() && !matches!(self, Op::Sleep | Op::Mint | Op::Burn)
    }

    /// What the line's letter asks, and what the second letter of a `world.all` does.
    pub fn letters(self, object: usize) -> (Option<Ask>, Option<Ask>) {
        let call = |step: usize, program| Some(Ask::Run((object + step) % OBJECTS, program));
        match self {
            Op::Write(other, field, value) => (Some(Ask::Write(other, field, value)), None),
            Op::Call(other, program) | Op::Open(other, program) => (Some(Ask::Run(other, program)), None),
            Op::Both(first, second) => (call(1, first), call(2, second)),
            _ => (None, None),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Ask {
    /// The object and the program.
    Run(usize, usize),
    /// The object, the field and the value.
    Write(usize, usize, i8),
    Read(usize),
    /// Ends the object's standing offer, whoever holds the object, and says what stood.
    Withdraw(usize),
    /// Burns one of the object's goods, whoever holds the object, and says whether there was one.
    Discard(usize),
    /// Puts a coin in the purse.
    Fund,
    /// Moves the clock on.
    Tick,
}

impl Ask {
    pub fn target(self) -> Option<usize> {
        match self {
            Ask::Run(object, _) | Ask::Write(object, ..) | Ask::Read(object) | Ask::Withdraw(object) => Some(object),
            Ask::Discard(object) => Some(object),
            Ask::Fund | Ask::Tick => None,
        }
    }
}

#[derive(Clone, Debug, Default)]
pub struct Scenario {
    pub programs: Vec<Vec<Op>>,
    /// A client sends each request once the one before is answered.
    pub clients: Vec<Vec<Ask>>,
    /// The first client sends its first two requests at once. They are for one avatar, unless `has_no_avatar`.
    pub is_piped: bool,
    pub has_no_avatar: bool,
    /// A caller must ask this object which of its handlers are leaves. It has heard that of all others.
    pub unknown: Option<usize>,
    /// This object takes no event until it has run this program, which is its `_init` or `_upgrade`.
    pub start: Option<(usize, usize)>,
    pub coins: u8,
    /// The owners that run ahead of their logs.
    pub lagging: Vec<usize>,
    /// The object whose owner may fail, once.
    pub failover: Option<usize>,
    /// How many letters may time out.
    pub timeouts: u8,
    /// How many setbacks a draft bears before it takes the gate.
    pub patience: u8,
    /// Every callee is taken for a leaf, as may happen across a deploy.
    pub is_redeployed: bool,
    /// A handler that has only read takes its callee for a leaf without asking, until that is refused.
    pub is_guessing: bool,
    /// A watches B with this program, whose first line is the watch's view.
    pub watch: Option<usize>,
    /// The whitelist can read these programs. Otherwise it only sees that a letter is the last line.
    pub is_plain: bool,
    /// The fields are keys of a store.
    pub is_keyed: bool,
    /// The whitelist overlooks the last line of each program.
    pub is_misproved: bool,
    /// Circles are found by a tracer, and not at a glance.
    pub is_traced: bool,
    /// Nothing ever reaches this object.
    pub cut_off: Option<usize>,
}

impl Scenario {
    /// Whether the first client's two requests share a lane.
    pub fn has_avatars_lane(&self) -> bool {
        self.is_piped && !self.has_no_avatar
    }

    pub fn is_leaf(&self, program: usize) -> bool {
        self.programs[program].iter().all(|op| op.suits_a_leaf())
    }

    /// Whether any program that can run at the object writes, calls or trades. Those programs stand for its script.
    pub fn has_letters(&self, object: usize) -> bool {
        let mut asks = self.clients.concat();
        asks.extend(self.watch.map(|program| Ask::Run(A, program)));
        asks.extend(self.start.map(|(object, program)| Ask::Run(object, program)));
        let mut runs = Vec::new();
        while let Some(ask) = asks.pop() {
            let Ask::Run(at, program) = ask else { continue };
            if runs.contains(&(at, program)) {
                continue;
            }
            runs.push((at, program));
            for op in &self.programs[program] {
                let (first, second) = match *op {
                    Op::After(program) | Op::Also(program) => (Some(Ask::Run(at, program)), None),
                    Op::Send(other, program) => (Some(Ask::Run(other, program)), None),
                    Op::Inquire(other, program, reply) => (Some(Ask::Run(other, program)), Some(Ask::Run(at, reply))),
                    op => op.letters(at),
                };
                asks.extend(first.into_iter().chain(second));
            }
        }
        runs.iter().any(|(at, program)| *at == object && !self.is_leaf(*program))
    }

    /// Whether the rest of a handler begins with a view, and the whitelist can tell that it leaves the object alone.
    pub fn only_views(&self, rest: &[Op]) -> bool {
        rest.first().is_some_and(|op| op.is_read()) && self.accepts(rest)
    }

    /// Whether the whitelist accepts what follows a letter: code with no wait, or reads that leave the object alone.
    /// Those may end at a sleep, after which the handler needs the gate anew.
    pub fn accepts(&self, rest: &[Op]) -> bool {
        let ahead = until_sleep(rest);
        let is_mixed = waits_again(rest) && ahead.iter().any(|op| op.uses_its_object());
        rest.is_empty() || (self.is_plain && !is_mixed && ahead.iter().all(|op| op.is_plain()))
    }
}

pub fn until_sleep(lines: &[Op]) -> &[Op] {
    lines.split(|op| *op == Op::Sleep).next().unwrap_or_default()
}

pub fn waits_again(rest: &[Op]) -> bool {
    rest.iter().any(|op| op.is_read() || *op == Op::Sleep)
}

/// All that can be told from outside once nothing is under way.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Outcome {
    /// Of clients' requests.
    pub answers: Vec<(Id, Vec<i8>)>,
    /// For each object, what its start, timers, replies, watches and sends returned.
    pub fired: Vec<Vec<Vec<i8>>>,
    pub fields: Vec<[i8; 2]>,
    pub goods: Vec<u8>,
    pub coins: u8,
}

impl Outcome {
    /// How many clients' answers have this value in them.
    pub fn answers_with(&self, value: i8) -> usize {
        self.answers.iter().filter(|(_, seen)| seen.contains(&value)).count()
    }
}

/// What a view of these fields gives.
pub fn picture(fields: [i8; 2]) -> i8 {
    fields[X] + 8 * fields[Y]
}

/// What `Put` stores and `Add` adds. A field stays below 8, so that `picture` loses nothing.
pub fn successor(last: i8) -> i8 {
    (last + 1).rem_euclid(8)
}

/// The change of one field.
pub fn only(field: usize, value: i8) -> [Option<i8>; 2] {
    std::array::from_fn(|at| (at == field).then_some(value))
}
