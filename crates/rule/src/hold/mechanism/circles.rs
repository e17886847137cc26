//! Finds handlers that wait for each other in a circle, and parts them where that costs least.
//!
//! The search here sees all owners at once. `tracer` has the real one, which takes many times the states.

use super::footprint::Footprint;
use super::handler::{Handler, Reply, Wait};
use super::owner::Owner;
use super::{Mistake, Setting, World};
use crate::hold::ids::{self, Id};
use crate::hold::program::{Ask, CONFLICT};

/// What creators see of a parting, best first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Cost {
    Nothing,
    /// A letter goes with no knock. It may pass, or else close the circle again.
    Waiver,
    Conflict,
    /// Plain code does not expect an error, so it is spared if anything else can give way.
    DeclaredConflict,
    Timeout,
}

impl World {
    pub(super) fn part_circles(&self, setting: Setting, next: &mut Vec<World>) {
        for handler in self.owners.iter().flat_map(|owner| &owner.handlers) {
            let circle = self.circle_through(handler.id, setting).unwrap_or_default();
            let ways = Vec::from_iter(circle.into_iter().flat_map(|id| self.partings(id, setting)));
            let least = ways.iter().map(|(cost, _)| *cost).min();
            next.extend(ways.into_iter().filter(|(cost, _)| Some(*cost) == least).map(|(_, world)| world));
        }
    }

    fn circle_through(&self, start: Id, setting: Setting) -> Option<Vec<Id>> {
        let (mut path, mut next) = (vec![start], self.awaited(start, setting)?);
        while !path.contains(&next) {
            path.push(next);
            next = self.awaited(next, setting)?;
        }
        (next == start).then_some(path)
    }

    /// The handler or letter for which this one waits first.
    pub(super) fn awaited(&self, id: Id, setting: Setting) -> Option<Id> {
        let (mistake, letter) = (setting.mistake, self.letter(id));
        let home = self.owners.iter().position(|owner| owner.find(id).is_some());
        let object = home.or(letter.map(|letter| letter.target()))?;
        let owner = &self.owners[object];
        if owner.reply(id).is_some() {
            return None;
        }
        let ahead = self.ahead_in_lane(object, id, setting).filter(|_| mistake != Mistake::TracerIgnoresLanes);
        let Some(handler) = owner.handler(id) else {
            let letter = letter?;
            let is_parked = matches!(letter.ask, Ask::Run(..)) && self.is_closed_to(object, id, setting.scenario);
            return is_parked
                .then_some(ids::START)
                .or(ahead)
                .or_else(|| self.keeper(letter, mistake).filter(|_| self.begin_request(letter, setting).is_none()));
        };
        let holds = owner.gate.contains(&id);
        match (handler.wait, owner.first_unanswered(handler)) {
            _ if holds && owner.top() != Some(id) => owner.top(),
            (Wait::Letter(letter), _) => owner.sharer_before(handler, true, mistake).or(Some(letter)),
            (Wait::Knock(letter), _) if self.keeper(letter, mistake).is_some() => self.keeper(letter, mistake),
            (Wait::Fetch(..) | Wait::Vote | Wait::Question(_), _) => None,
            _ if handler.is_outside => None,
            (Wait::Declared, Some(declared)) => match mistake {
                Mistake::TracerIgnoresDeclared => None,
                Mistake::TracerIgnoresSharers if declared.is_sharer() => None,
                _ => Some(declared.id),
            },
            _ if holds => None,
            _ if ahead.is_some() => ahead,
            _ if owner.admits(id, mistake) => None,
            _ => owner.top().filter(|_| self.clone().run(object, id, setting).is_none()),
        }
    }

    pub(super) fn partings(&self, id: Id, setting: Setting) -> impl Iterator<Item = (Cost, World)> {
        let let_go = self.let_go(id, setting).map(|world| (Cost::Nothing, world));
        let waiver = self.waive_knock(id).filter(|_| setting.mistake != Mistake::KnocksAreNeverWaived);
        let loan = self.lend_causes(id, setting).map(|world| (Cost::Nothing, world));
        [let_go, loan, waiver.map(|world| (Cost::Waiver, world)), self.refuse(id, setting)].into_iter().flatten()
    }

    fn waive_knock(&self, id: Id) -> Option<World> {
        let knocks = |owner: &Owner| owner.handler(id).is_some_and(|handler| matches!(handler.wait, Wait::Knock(_)));
        let object = self.owners.iter().position(knocks)?;
        let mut world = self.clone();
        let handler = world.owners[object].handler_mut(id);
        (handler.has_knocked, handler.wait) = (true, Wait::Ready);
        Some(world)
    }

    /// Makes a holder a draft again, if it is alone at the gate and has ended no turn.
    pub(super) fn let_go(&self, id: Id, setting: Setting) -> Option<World> {
        let object = self.owners.iter().position(|owner| owner.gate == [id])?;
        let wait = self.owners[object].handler(id).filter(|holder| !holder.keeps_gate)?.wait;
        let mut world = self.clone();
        let owner = &mut world.owners[object];
        let holder = owner.handler_mut(id);
        (holder.is_outdated, holder.setbacks, holder.has_knocked) = (true, 0, false);
        owner.gate.clear();
        // The circle's letter may come from this send's sender, and would wait behind the send for ever.
        let is_tried_again = ids::is_send(id) && !self.letter(id).is_some_and(|send| send.wants_reply);
        if matches!(wait, Wait::Knock(_)) && is_tried_again && setting.mistake != Mistake::SendKeepsItsLane {
            owner.note_restart(id);
        }
        if setting.mistake == Mistake::HolderComesStraightBack { world.run(object, id, setting) } else { Some(world) }
    }

    /// Refuses a letter or a send with a reply, if its handler has ended no turn.
    fn refuse(&self, id: Id, setting: Setting) -> Option<(Cost, World)> {
        let letter = self.letter(id).filter(|letter| !ids::is_send(id) || letter.wants_reply)?;
        let waits = |caller: &&Handler| caller.wait == Wait::Letter(id) || caller.second == Some(id);
        let caller = self.owners[letter.from?].handlers.iter().find(waits);
        if self.owners[letter.target()].handler(id).is_some_and(|callee| callee.is_logged) {
            // A leaf that has slept cannot be refused, and it posts no letter that could be.
            let home = &self.owners[letter.from?];
            let caller =
                caller.filter(|it| letter.is_declared && home.sharer_before(it, false, setting.mistake).is_none())?;
            return Some((Cost::Timeout, self.clone().take_receipt(letter.from?, caller.id, None, setting)));
        }
        let mut world = self.clone();
        let owner = &mut world.owners[letter.target()];
        if owner.find(id).is_some() {
            let mut callee = owner.take(id);
            callee.run.used = Footprint::NONE;
            owner.leave(&mut callee, setting.mistake);
        }
        let conflict = Reply::Done(vec![CONFLICT], 0);
        let (cost, reply) = match caller {
            None => (Cost::Nothing, conflict),
            Some(caller) if caller.can_restart => (Cost::Nothing, Reply::Again),
            Some(_) if letter.is_declared => (Cost::DeclaredConflict, conflict),
            Some(_) => (Cost::Conflict, conflict),
        };
        owner.answer(id, reply);
        Some((cost, world))
    }
}
