//! Runs a handler's next turn on the side, and finds the reach that would follow it.

use super::Setting;
use super::mistake::Mistake::*;
use super::program::{Code, OBJECTS, Object, Op, Part, Target, other_than};
use super::set::{Mode, Place, Reach};
use super::state::{Beginning, Handler, Id, Letter, Stage, World};
use super::walk::{Cursor, Found, Question, Stop, Walk, of_trade, of_view, stretch};

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Ending {
    Returns,
    /// A letter has failed, and nothing catches the error.
    Fails,
    Sleeps,
    Waits,
}

#[derive(Clone, Debug)]
pub struct Turn {
    pub code: Code,
    pub uses: Vec<(Part, Mode)>,
    pub views: Vec<Object>,
    pub trades: Vec<Object>,
    pub posts: Vec<(Id, Object, Code)>,
    pub route: Object,
    pub cursor: Cursor,
    pub ending: Ending,
    /// Its uses, views and trades, as the rule sees them.
    pub used: Reach,
}

/// What a handler would keep after a turn.
#[derive(Clone, Debug, Default)]
pub struct Claim {
    pub letters: Vec<Letter>,
    pub ahead: Found,
    /// The state that the walk has relied on.
    pub read: Reach,
    /// The handler's premises, with this turn's.
    pub premises: Reach,
    /// The objects whose routes its letters may change.
    pub reroutes: [bool; OBJECTS],
    /// Whether clause 9 covers the handler.
    pub is_light: bool,
}

impl Turn {
    /// Whether it has changed anything. The time is only looked at.
    pub fn has_changes(&self) -> bool {
        !self.trades.is_empty() || self.uses.iter().any(|(part, mode)| *mode != Mode::Read && *part != Part::Clock)
    }

    pub fn has_looked(&self) -> bool {
        !self.views.is_empty() || self.uses.iter().any(|(part, _)| *part == Part::Clock)
    }

    /// Whether its handler could start again if its letter were refused.
    pub fn is_readers(&self, handler: &Handler) -> bool {
        let is_first = handler.stage != Stage::Open && handler.beginning == Beginning::First;
        is_first && self.posts.len() == 1 && !self.has_changes()
    }

    fn resolve(&mut self, target: Target, own: Object) -> Object {
        if target == Target::Route {
            self.uses.push((Part::Route, Mode::Read));
        }
        let (Target::Named(named) | Target::Hidden(named)) = target else { return other_than(own, self.route) };
        other_than(own, named)
    }
}

impl Claim {
    pub fn reach_of_letters(&self) -> Reach {
        self.letters.iter().fold(Reach::NOTHING, |all, letter| all | letter.found.reach)
    }
}

impl World {
    pub fn next_turn(&self, setting: Setting, handler: &Handler) -> Turn {
        let (own, code) = (handler.object(), self.code_of(setting, handler));
        let (owner, lines) = (&self.owners[own], setting.scenario.lines(code));
        let mut turn = Turn {
            code,
            uses: Vec::new(),
            views: Vec::new(),
            trades: Vec::new(),
            posts: Vec::new(),
            route: owner.route,
            cursor: handler.cursor,
            ending: Ending::Returns,
            used: Reach::NOTHING,
        };
        if handler.has_failed_letter && !matches!(lines.get(turn.cursor.line), Some(Op::Rescue(_))) {
            turn.ending = Ending::Fails;
        }
        while turn.ending == Ending::Returns
            && let Some(&op) = lines.get(turn.cursor.line)
        {
            turn.cursor.line += 1;
            match op {
                Op::Get(part) => turn.uses.push((part, Mode::Read)),
                Op::Set(part) => turn.uses.push((part, Mode::Change)),
                Op::Add(part) => turn.uses.push((part, Mode::Count)),
                Op::Redirect(to) => {
                    turn.route = to;
                    turn.uses.push((Part::Route, Mode::Change));
                }
                Op::If(part, count) => {
                    turn.cursor.line += if owner.changed.contains(&part) { count } else { 0 };
                    turn.uses.push((part, Mode::Read));
                }
                Op::View(target) => {
                    let object = turn.resolve(target, own);
                    turn.views.push(object);
                    turn.used |= of_view(setting, object);
                }
                Op::Trade(target) => {
                    let party = turn.resolve(target, own);
                    turn.trades.push(party);
                    turn.used |= of_trade(setting, party);
                }
                Op::Write(_) | Op::Call(..) | Op::Also(..) => {
                    let (target, name) = op.letter().expect("it is a letter");
                    let digit = turn.cursor.line + 16 * usize::from(turn.cursor.has_repeated);
                    let id = handler.id() * 256 + digit as Id + 32 * Id::from(handler.stretch.number);
                    let to = turn.resolve(target, own);
                    turn.posts.push((id, to, name));
                    turn.ending = if matches!(op, Op::Also(..)) { Ending::Returns } else { Ending::Waits };
                }
                Op::Rescue(count) => turn.cursor.line += if handler.has_failed_letter { 0 } else { count },
                Op::Repeat(count) if !turn.cursor.has_repeated => {
                    turn.cursor = Cursor { line: turn.cursor.line - 1 - count, has_repeated: true };
                }
                Op::Repeat(_) => {}
                Op::Sleep => turn.ending = Ending::Sleeps,
            }
        }
        for (part, mode) in turn.uses.iter().filter(|it| it.0 != Part::Clock || !setting.has(ClockIsNoPart)) {
            turn.used |= Reach::of(Place::Own(*part), *mode);
        }
        turn
    }

    /// Only a draft asks questions. For anyone else, what has not been answered is unknown.
    pub fn claim_after(&self, setting: Setting, handler: &Handler, turn: &Turn) -> Result<Claim, Question> {
        let is_first = handler.stage != Stage::Open;
        let is_light = if is_first { self.stretch_of(setting, handler).has_one_letter } else { handler.is_light };
        let mut claim = Claim { is_light: is_light && !setting.has(NoExceptions), ..Claim::default() };
        claim.premises = handler.premises | turn.used.of_state();
        if turn.ending != Ending::Waits {
            return Ok(claim);
        }
        // A reach never grows, so the last one bounds what a later walk cannot show.
        let widest = if is_first || setting.has(ReachGrowsWhenAnswersAreLost) { Found::UNKNOWN } else { handler.ahead };
        let settle = |found: Result<Found, Stop>| match found {
            Err(Stop::Asks(question)) if handler.stage == Stage::Draft => Err(question),
            Err(Stop::Unknown) if setting.has(UnknownIsNothing) => Ok(Found::default()),
            found => Ok(found.unwrap_or(widest)),
        };
        let mut walk = Walk {
            setting,
            answers: &handler.answers,
            home: handler.object(),
            route: turn.route,
            changed: [false; OBJECTS],
            has_read_route: false,
        };
        // Branches race, so the first is walked again after the second.
        let again = turn.posts.first().filter(|_| turn.posts.len() > 1);
        for &(id, to, name) in turn.posts.iter().chain(again) {
            let is_guess = setting.scenario.has_guesses && turn.is_readers(handler) && name != Code::Write;
            let is_leaf = |code: Code| setting.scenario.lines(code).iter().all(|op| op.suits_a_leaf());
            let any_leaf = Found { reach: Reach::ANY_VIEW | Reach::of(Place::Other(to), Mode::Change), is_deep: true };
            let found = if claim.is_light && is_guess {
                any_leaf
            } else {
                claim.is_light &= walk.code_of(to, name).is_ok_and(is_leaf) || setting.has(AnyCalleeIsALeaf);
                match walk.letter(to, name) {
                    Err(Stop::Unknown | Stop::Asks(Question::Route(_))) if claim.is_light => any_leaf,
                    Err(Stop::Unknown) if !setting.has(UnknownIsNothing) => {
                        walk.changed = [true; OBJECTS];
                        widest
                    }
                    found => settle(found)?,
                }
            };
            claim.letters.retain(|letter| letter.id != id);
            claim.letters.push(Letter { id, to, found });
        }
        claim.letters.sort_by_key(|letter| letter.id);
        claim.reroutes = walk.changed;
        let ops = stretch(setting, turn.code, turn.cursor);
        claim.ahead = match walk.own_code(&ops) {
            Err(Stop::Asks(_)) if handler.answers.are_overdue => widest,
            found => settle(found)?,
        };
        if walk.has_read_route && !setting.has(WalkReadsNothing) {
            claim.read = Reach::of(Place::Own(Part::Route), Mode::Read);
        }
        claim.premises |= claim.read;
        if setting.has(OnlyOwnParts) {
            claim.ahead.reach = claim.ahead.reach.own();
        }
        Ok(claim)
    }
}
