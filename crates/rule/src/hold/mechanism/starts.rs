//! An object is *closed* until its start has ended: it runs only the start's calls back. Plain writes pass as they would any holder.
//!
//! So a parent that calls its new child waits for the child's start, which may call the parent. The start then runs inside
//! the call that waits for it: its letter *borrows* that call's causes, and becomes a call back.

use super::handler::Handler;
use super::{Mistake, Setting, World};
use crate::hold::ids::{self, Id, START};
use crate::hold::program::{Ask, OBJECTS, Scenario};

impl World {
    pub(super) fn begin_start(&self, setting: Setting) -> Option<World> {
        let (object, program) = setting.scenario.start.filter(|(object, _)| !self.has_begun(*object, START))?;
        self.begin(object, Handler::new(START, program), setting)
    }

    /// Whether a handler with this id must wait for the object's start before it begins.
    pub(super) fn is_closed_to(&self, object: usize, id: Id, scenario: &Scenario) -> bool {
        let owner = &self.owners[object];
        let is_starting = scenario.start.is_some_and(|(at, _)| at == object) && owner.reply(START).is_none();
        is_starting && id != START && !owner.handler(START).is_some_and(|start| start.waits_for(id))
    }

    /// Lets a letter of the start's in at a holder that waits for the start.
    pub(super) fn lend_causes(&self, id: Id, setting @ Setting { scenario, mistake }: Setting) -> Option<World> {
        let letter = self.letter(id).filter(|_| ids::stems_from(id, START) && mistake != Mistake::CausesAreNotLent)?;
        let owner = &self.owners[letter.target()];
        let keeper = owner.top().filter(|top| self.awaited(id, setting) == Some(*top) && !owner.gate.contains(&id))?;
        if owner.admits(id, mistake) {
            return None;
        }
        let mut letters = (0..OBJECTS).flat_map(|object| &self.saved(object).outbox);
        let lender = letters.find(|call| {
            let is_parked = matches!(call.ask, Ask::Run(at, _)
                if self.is_closed_to(at, call.id, scenario) && !self.has_begun(at, call.id));
            let is_kept_out = matches!(call.ask, Ask::Write(..))
                && !self.has_begun(call.target(), call.id)
                && self.keeper(**call, mistake) == Some(START);
            (is_parked || is_kept_out || mistake == Mistake::AnyHolderLends)
                && owner.handler(keeper).is_some_and(|it| it.waits_for(call.id))
        })?;
        Some(self.with(|world| {
            for cause in world.owners.iter_mut().flat_map(|owner| &mut owner.handlers) {
                if cause.waits_for(lender.id) && !cause.borrowers.contains(&id) {
                    cause.borrowers.push(id);
                }
            }
        }))
    }
}
