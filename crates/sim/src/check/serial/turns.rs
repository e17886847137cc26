//! Follows a handler's lines by what it reported seeing, and cuts them into turns by the rules of `docs/script-api.md`.

use super::model::Access;
use crate::workload::market::{LOCALS, Line, QUEUE, Route, Sum, Visit, WHO, price_of};

/// Lines that no other handler may come between.
#[derive(Clone, Debug, Default)]
pub struct Turn {
    pub accesses: Vec<Access>,
    /// How much it had seen at each note that it sent to the book.
    pub notes: Vec<usize>,
    /// Whether the handler had had an effect when the turn began.
    pub follows_effect: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum End {
    Returned,
    Raised,
    /// The reports stop before the handler does.
    Unknown,
}

pub struct Course {
    /// The turns that must stand.
    pub turns: Vec<Turn>,
    /// The turn that raised, as far as it is known. It must leave nothing.
    pub undone: Turn,
    pub end: End,
    /// The buyer's coins that its trades took.
    pub paid: i64,
    /// Whether some trade moved its goods though it raised or was undone, or the other way round.
    pub is_misled: bool,
}

enum Exit {
    /// An error that `pcall` catches. The handler then reports a 0.
    Error {
        is_reported: bool,
    },
    Stop(End),
}

struct Follower<'a> {
    visit: &'a Visit,
    seen: &'a [i64],
    /// By goods: whether they reached the buyer.
    traded: &'a [bool],
    read: usize,
    locals: [i64; LOCALS],
    has_changed: bool,
    has_effect: bool,
    turn: Turn,
    /// If the open turn holds the first trade: whether its goods arrived. They must if and only if the turn stands.
    first_trade: Option<bool>,
    course: Course,
}

pub fn follow(lines: &[Line], visit: &Visit, seen: &[i64], traded: &[bool]) -> Course {
    let (turn, end) = (Turn::default(), End::Unknown);
    let course = Course { turns: Vec::new(), undone: turn.clone(), end, paid: 0, is_misled: false };
    let mut it = Follower {
        visit,
        seen,
        traded,
        read: 0,
        locals: [0; LOCALS],
        has_changed: false,
        has_effect: false,
        turn,
        first_trade: None,
        course,
    };
    let exit = it.lines(lines);
    let has_last_note = exit.is_err() || !Line::end_with_telling(lines);
    it.course.end = match exit {
        Ok(()) => End::Returned,
        Err(Exit::Error { .. }) => End::Raised,
        Err(Exit::Stop(end)) => end,
    };
    if it.course.end == End::Returned {
        if has_last_note {
            it.note();
        }
        it.end_turn();
    }
    it.course.is_misled |= it.first_trade == Some(true);
    Course { undone: Turn { notes: Vec::new(), ..it.turn }, ..it.course }
}

impl Follower<'_> {
    fn lines(&mut self, lines: &[Line]) -> Result<(), Exit> {
        lines.iter().try_for_each(|line| self.line(line))
    }

    fn next(&mut self) -> Result<i64, Exit> {
        self.read += 1;
        self.seen.get(self.read - 1).copied().ok_or(Exit::Stop(End::Unknown))
    }

    /// A line that can raise reports a 1 once it has not.
    fn outcome(&mut self) -> Result<(), Exit> {
        if self.next()? == 0 { Err(Exit::Error { is_reported: true }) } else { Ok(()) }
    }

    fn note(&mut self) {
        self.turn.notes.extend(self.has_changed.then_some(self.read));
    }

    fn end_turn(&mut self) {
        let next = Turn { follows_effect: self.has_effect, ..Turn::default() };
        self.course.turns.push(std::mem::replace(&mut self.turn, next));
        self.course.is_misled |= self.first_trade.take() == Some(false);
    }

    fn wait(&mut self, always_ends_turn: bool) {
        self.note();
        self.has_effect |= always_ends_turn && self.has_changed;
        if always_ends_turn || self.has_effect {
            self.end_turn();
        }
    }

    fn load(&mut self, local: usize, access: impl FnOnce(i64) -> Access) -> Result<(), Exit> {
        self.locals[local] = self.next()?;
        self.turn.accesses.push(access(self.locals[local]));
        Ok(())
    }

    fn line(&mut self, line: &Line) -> Result<(), Exit> {
        let (who, locals) = (WHO[self.visit.buyer], self.locals);
        let path = |place: &str| place.replace('$', who);
        let sum = |Sum(local, plus): Sum| local.map_or(0, |local| locals[local]) + plus;
        match line {
            Line::Load(local, place) => self.load(*local, |value| Access::Read(path(place), value))?,
            Line::LoadOwnView(local, place) => {
                self.wait(false);
                self.outcome()?;
                self.load(*local, |value| Access::View(path(place), value))?;
            }
            Line::Count(local, place) => self.load(*local, |count| Access::Count(path(place), count))?,
            Line::Keep(_) | Line::Spin => {}
            Line::Store { place, value, .. } => {
                let outcome = self.outcome();
                match outcome {
                    Ok(()) => self.turn.accesses.push(Access::Write(path(place), sum(*value))),
                    Err(Exit::Error { .. }) => self.turn.accesses.push(Access::Conflict(path(place))),
                    Err(Exit::Stop(_)) => {}
                }
                outcome?;
            }
            Line::Push(value) => {
                self.outcome().inspect_err(|exit| self.blame_queue(exit))?;
                self.turn.accesses.push(Access::Push(sum(*value)));
            }
            Line::Pop(local) => {
                self.load(*local, Access::Pop)?;
                self.outcome()?;
            }
            Line::Require { local, least, most, or_raise } if !(least..=most).contains(&&locals[*local]) => {
                return Err(or_raise.map_or(Exit::Stop(End::Returned), |_| Exit::Error { is_reported: false }));
            }
            Line::Require { .. } => {}
            Line::Trade { goods, price, pays_out } => self.trade(*goods, price_of(locals[*price]), *pays_out)?,
            Line::Look(_) | Line::Tell(_) | Line::Sleep(_) | Line::Lock => {
                self.has_changed |= matches!(line, Line::Tell(_));
                self.wait(!matches!(line, Line::Look(_)));
                self.outcome()?;
            }
            Line::Try(lines) => match self.lines(lines) {
                Err(Exit::Error { is_reported: false }) => drop(self.next()?),
                Err(Exit::Error { .. }) => {}
                other => other?,
            },
        }
        self.has_changed |= line.is_change();
        Ok(())
    }

    fn blame_queue(&mut self, exit: &Exit) {
        if matches!(exit, Exit::Error { .. }) {
            self.turn.accesses.push(Access::Conflict(QUEUE.into()));
        }
    }

    fn trade(&mut self, goods: usize, price: i64, pays_out: bool) -> Result<(), Exit> {
        self.wait(false);
        let is_done = self.traded[goods];
        if is_done {
            let has_offer = self.visit.route == Route::Event;
            self.course.paid += if pays_out { -price } else { price * i64::from(has_offer) };
        }
        let outcome = self.outcome();
        self.course.is_misled |= match outcome {
            Ok(()) => self.has_effect && !is_done,
            Err(Exit::Error { .. }) => is_done,
            Err(Exit::Stop(_)) => is_done && !self.has_effect,
        };
        outcome?;
        self.first_trade = (!self.has_effect).then_some(is_done);
        (self.has_changed, self.has_effect) = (true, true);
        Ok(())
    }
}
