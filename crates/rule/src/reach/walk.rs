//! Finds a reach from the code ahead and from what callees' owners have answered (clauses 1, 2 and 5).

use super::Setting;
use super::mistake::Mistake::*;
use super::program::{Code, OBJECTS, Object, Op, Part, Target, other_than};
use super::set::{Mode, Place, Reach};
use std::collections::BTreeMap;

/// How many calls deep the questions go.
const DEPTH: usize = 3;

/// Where a handler is in its code.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Cursor {
    pub line: usize,
    pub has_repeated: bool,
}

#[derive(Clone, Copy, Debug)]
pub enum Question {
    /// Which code an object runs under a handler's name.
    Code(Object, Code),
    Route(Object),
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Answers {
    pub codes: BTreeMap<(Object, Code), Code>,
    pub routes: [Option<Object>; OBJECTS],
    /// Whether the draft has stopped waiting for answers about the code ahead, which is then unknown.
    pub are_overdue: bool,
}

/// Why a walk has found no reach.
#[derive(Clone, Copy, Debug)]
pub enum Stop {
    Unknown,
    Asks(Question),
}

/// What a letter or the code ahead can do.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Found {
    pub reach: Reach,
    /// Whether a callee may take more than one turn.
    pub is_deep: bool,
}

impl Found {
    pub const UNKNOWN: Found = Found { reach: Reach::EVERYTHING, is_deep: true };
}

/// Every line that may still run, on any path, up to the end or to a sleep that no path avoids.
pub fn stretch(setting: Setting, code: Code, from: Cursor) -> Vec<Op> {
    ahead(setting, code, from, true)
}

fn ahead(setting: Setting, code: Code, mut at: Cursor, stops_at_sleep: bool) -> Vec<Op> {
    let (lines, mut ops, mut optional_until) = (setting.scenario.lines(code), Vec::new(), 0);
    while let Some(&op) = lines.get(at.line) {
        let is_optional = at.line < optional_until && !setting.has(AnySleepEndsTheWalk);
        at.line += 1;
        match op {
            Op::Sleep if stops_at_sleep && !is_optional => break,
            Op::Rescue(count) if setting.has(WalkSkipsRescues) => at.line += count,
            Op::If(_, count) | Op::Rescue(count) => optional_until = optional_until.max(at.line + count),
            Op::Repeat(count) if !at.has_repeated && !setting.has(WalkSkipsLoops) => {
                at = Cursor { line: at.line - 1 - count, has_repeated: true };
            }
            _ => {}
        }
        ops.extend((!matches!(op, Op::Rescue(_) | Op::Repeat(_))).then_some(op));
    }
    ops
}

/// One walk, through a turn's letters and then through the code ahead.
pub struct Walk<'a> {
    pub setting: Setting<'a>,
    pub answers: &'a Answers,
    /// The handler's object, and its route at the end of the turn.
    pub home: Object,
    pub route: Object,
    /// The objects whose routes the lines so far may have changed.
    pub changed: [bool; OBJECTS],
    /// Whether the walk has relied on the home's route.
    pub has_read_route: bool,
}

impl Walk<'_> {
    /// With no deploy in the scenario an answer cannot go out of date, so the model spares the step of asking.
    pub fn code_of(&self, object: Object, name: Code) -> Result<Code, Stop> {
        match self.setting.scenario.deploy {
            Some((old, _)) if name == Code::Program(old) => {
                self.answers.codes.get(&(object, name)).copied().ok_or(Stop::Asks(Question::Code(object, name)))
            }
            _ => Ok(name),
        }
    }

    fn resolve(&mut self, target: Target, at: Object, own: &mut Reach) -> Result<Object, Stop> {
        let named = match target {
            Target::Named(object) => object,
            Target::Hidden(_) => return Err(Stop::Unknown),
            Target::Route if self.changed[at] && !self.setting.has(WalkTrustsAChangedRoute) => {
                return Err(Stop::Unknown);
            }
            Target::Route if at == self.home => {
                self.has_read_route = true;
                self.route
            }
            Target::Route => self.answers.routes[at].ok_or(Stop::Asks(Question::Route(at)))?,
        };
        if target == Target::Route {
            *own |= Reach::of(Place::Own(Part::Route), Mode::Read);
        }
        let object = other_than(at, named);
        if object == self.home && !self.setting.has(CallerIsLikeAnyObject) { Err(Stop::Unknown) } else { Ok(object) }
    }

    /// The reach of the handler's own code.
    pub fn own_code(&mut self, ops: &[Op]) -> Result<Found, Stop> {
        self.code(ops, self.home, 0)
    }

    /// The reach of a letter that the handler posts. It changes its target whatever the callee does.
    pub fn letter(&mut self, to: Object, name: Code) -> Result<Found, Stop> {
        self.callee(to, name, 1)
    }

    fn callee(&mut self, object: Object, name: Code, depth: usize) -> Result<Found, Stop> {
        if depth > DEPTH {
            return Err(Stop::Unknown);
        }
        let ops = ahead(self.setting, self.code_of(object, name)?, Cursor::default(), false);
        let inner = self.code(&ops, object, depth)?.reach;
        let mode = match inner.mode_of_object() {
            Mode::Change if self.setting.has(DeeperChangesAreCounts) && depth > 1 => Mode::Count,
            Mode::Count if self.setting.has(NoCalleeCounts) => Mode::Change,
            mode => mode,
        };
        self.changed[object] |= mode == Mode::Change;
        let onward = if self.setting.has(OnlyDirectTargets) { Reach::NOTHING } else { inner.others() };
        let reach = onward | Reach::of(Place::Other(object), if depth == 1 { Mode::Change } else { mode });
        let is_deep =
            ops.iter().any(|op| op.letter().is_some() || (*op == Op::Sleep && !self.setting.has(SleeperIsOneTurn)));
        Ok(Found { reach, is_deep })
    }

    fn code(&mut self, ops: &[Op], at: Object, depth: usize) -> Result<Found, Stop> {
        let mut found = Found::default();
        for (index, &op) in ops.iter().enumerate() {
            let reach = &mut found.reach;
            match op {
                Op::Set(Part::Clock) if self.setting.has(ClockIsNoPart) => {}
                Op::Get(part) | Op::If(part, _) => *reach |= Reach::of(Place::Own(part), Mode::Read),
                Op::Add(part) => *reach |= Reach::of(Place::Own(part), Mode::Count),
                Op::Set(part) => *reach |= Reach::of(Place::Own(part), Mode::Change),
                Op::Redirect(_) => {
                    self.changed[at] = true;
                    *reach |= Reach::of(Place::Own(Part::Route), Mode::Change);
                }
                Op::View(_) if depth > 0 && self.setting.has(NoCalleesViews) => {}
                Op::View(target) => {
                    let object = self.resolve(target, at, reach)?;
                    *reach |= of_view(self.setting, object);
                }
                Op::Trade(target) => {
                    let object = self.resolve(target, at, reach)?;
                    *reach |= of_trade(self.setting, object);
                }
                Op::Write(_) | Op::Call(..) | Op::Also(..) => {
                    let (target, name) = op.letter().expect("it is a letter");
                    let object = self.resolve(target, at, reach)?;
                    let mut letter = self.callee(object, name, depth + 1)?;
                    // Branches race, so the first of them may find a route that the second has changed.
                    if index > 0
                        && let Op::Also(first, program) = ops[index - 1]
                    {
                        let object = self.resolve(first, at, reach)?;
                        letter.reach |= self.callee(object, Code::Program(program), depth + 1)?.reach;
                    }
                    *reach |= letter.reach;
                    found.is_deep |= letter.is_deep;
                }
                Op::Sleep | Op::Rescue(_) | Op::Repeat(_) => {}
            }
        }
        Ok(found)
    }
}

pub fn of_view(setting: Setting, object: Object) -> Reach {
    let order =
        if setting.has(ViewsKeepNoOrder) { Reach::NOTHING } else { Reach::of(Place::Views(object), Mode::Change) };
    order | Reach::of(Place::Other(object), Mode::Read)
}

pub fn of_trade(setting: Setting, party: Object) -> Reach {
    let items =
        if setting.has(ItemsAreNoPart) { Reach::NOTHING } else { Reach::of(Place::Own(Part::Items), Mode::Change) };
    if setting.has(PartyIsNotReached) { items } else { items | Reach::of(Place::Other(party), Mode::Change) }
}
