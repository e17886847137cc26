//! Lists the uses that a visit makes if nothing fails. A guild's handlers have no branch, so the code alone says.

use super::{Act, Guild, HALL, Line, Object, Part, Target, Visit};

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Kind {
    Stamp,
    Count,
    Sight,
}

/// The line of the hall's handler that causes a use.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Cause {
    Write,
    /// A call whose callee makes no write or call.
    Leaf,
    Other,
}

/// One use of one object.
#[derive(Clone, Copy, Debug)]
pub struct Step {
    pub line: usize,
    pub place: (Object, Part),
    pub kind: Kind,
    /// The place of its cause among the lines of the hall's handler.
    pub stage: usize,
    pub cause: Cause,
    /// Whether its cause is a letter for which the hall may let go.
    pub is_let_go: bool,
    /// Whether it is a view by a leaf, or comes after a leaf's sleep. A lane does not keep such a use in order.
    pub is_outside_lane: bool,
    /// Whether it is one of the views with which the hall's handler ends, after an effect. The hall lets go for those.
    pub is_closing_view: bool,
}

impl Act {
    pub fn is_letter(&self) -> bool {
        matches!(self, Act::Write(_) | Act::Call(..) | Act::Try(..) | Act::Each(_) | Act::All(_))
    }

    fn is_view(&self) -> bool {
        matches!(self, Act::View(_) | Act::Audit(_))
    }

    fn cause(&self) -> Cause {
        match self {
            Act::Write(_) => Cause::Write,
            Act::Call(_, lines) | Act::Try(_, lines) if !lines.iter().any(|it| it.act.is_letter()) => Cause::Leaf,
            Act::Each(round) if round.act.cause() == Cause::Write => Cause::Write,
            _ => Cause::Other,
        }
    }
}

/// Whether the hall may let go for this line: it is the handler's only letter, or nothing but views follow it.
fn lets_go(lines: &[Line], stage: usize) -> bool {
    let is_only = lines.iter().filter(|it| it.act.is_letter()).count() == 1;
    let is_last = lines[stage + 1..].iter().all(|it| it.act.is_view());
    let act = &lines[stage].act;
    (is_only || is_last) && act.cause() != Cause::Other && !matches!(act, Act::Each(_))
}

fn is_closing_view(lines: &[Line], stage: usize) -> bool {
    let is_effect = |act: &Act| act.is_letter() || matches!(act, Act::Give(_) | Act::View(Target::Answer(_)));
    lines[..=stage].iter().any(|it| is_effect(&it.act)) && lines[stage..].iter().all(|it| it.act.is_view())
}

/// Where a line runs.
#[derive(Clone, Copy)]
struct Scene {
    object: Object,
    /// The variable of the loop around it.
    member: Option<Object>,
    has_slept: bool,
}

struct Lister<'a> {
    guild: &'a Guild,
    visit: &'a Visit,
    stage: usize,
    steps: Vec<Step>,
}

impl Guild {
    pub(super) fn steps(&self, visit: &Visit) -> Vec<Step> {
        let mut lister = Lister { guild: self, visit, stage: 0, steps: Vec::new() };
        for (stage, line) in self.handlers[visit.handler].iter().enumerate() {
            lister.stage = stage;
            lister.list(line, &mut Scene { object: HALL, member: None, has_slept: false });
        }
        lister.steps
    }
}

impl Lister<'_> {
    fn resolve(&self, target: Target, scene: Scene) -> Object {
        match target {
            Target::Cast(slot) => self.visit.cast[slot],
            Target::Constant(object) => object,
            Target::Next => self.guild.next[scene.object],
            Target::Answer(slot) => self.guild.next[self.visit.cast[slot]],
            Target::Each => scene.member.expect("it is in a loop"),
            Target::Caller => HALL,
        }
    }

    fn list(&mut self, line: &Line, scene: &mut Scene) {
        let (place, kind) = match line.act {
            Act::Stamp(part) => ((scene.object, part), Kind::Stamp),
            Act::Glance(part) => ((scene.object, part), Kind::Sight),
            Act::Tally => ((scene.object, Part::Ledger), Kind::Count),
            Act::View(target) => ((self.resolve(target, *scene), Part::Ledger), Kind::Sight),
            Act::Write(target) => ((self.resolve(target, *scene), Part::Ledger), Kind::Count),
            Act::Give(target) => ((self.resolve(target, *scene), Part::Pearls), Kind::Count),
            Act::Audit(target) => ((self.resolve(target, *scene), Part::Pearls), Kind::Sight),
            Act::Sleep { .. } => return scene.has_slept = true,
            Act::Call(target, ref lines) | Act::Try(target, ref lines) => {
                let mut inner = Scene { object: self.resolve(target, *scene), member: None, has_slept: false };
                return lines.iter().for_each(|line| self.list(line, &mut inner));
            }
            Act::Each(ref round) => {
                let members = &self.visit.cast[..2];
                return members.iter().for_each(|it| self.list(round, &mut Scene { member: Some(*it), ..*scene }));
            }
            Act::All(ref branches) => return branches.iter().for_each(|line| self.list(line, scene)),
        };
        let (lines, stage) = (&self.guild.handlers[self.visit.handler], self.stage);
        let cause = lines[stage].act.cause();
        let is_outside_lane = cause == Cause::Leaf && (scene.has_slept || matches!(line.act, Act::View(_)));
        let (is_let_go, is_closing_view) = (lets_go(lines, stage), is_closing_view(lines, stage));
        self.steps.push(Step { line: line.id, place, kind, stage, cause, is_let_go, is_outside_lane, is_closing_view });
    }
}
