//! How each wait of a handler ends: by a view, a vote, a receipt or a timeout, or because its way has cleared.

use super::footprint::Footprint;
use super::handler::{Handler, Reply, Run, Wait};
use super::{Mistake, Setting, World};
use crate::hold::ids::Id;
use crate::hold::program::{OBJECTS, TIMEOUT};

impl Handler {
    /// Takes the answer to the fresh read or the trade that it has just asked for.
    fn hear(&mut self, version: u8) {
        for memo in &mut self.memos {
            memo.version.get_or_insert(version);
        }
        self.wait = Wait::Ready;
    }
}

impl World {
    pub(super) fn resume(&self, object: usize, handler: &Handler, setting: Setting, next: &mut Vec<World>) {
        let (owner, id, mistake) = (&self.owners[object], handler.id, setting.mistake);
        let is_top = owner.top() == Some(id);
        if owner.gate.contains(&id) && !is_top {
            return;
        }
        // A view or a vote may be overdue, and a holder that has ended no turn then waits on as a draft.
        if matches!(handler.wait, Wait::Fetch(..) | Wait::Vote) {
            next.extend(self.let_go(id, setting));
        }
        match handler.wait {
            Wait::Ready | Wait::Line => next.extend(self.run_or_lapse(object, handler, false, setting)),
            Wait::Question(other) if setting.scenario.cut_off == Some(other) => {}
            Wait::Question(_) => next.push(self.with(|world| world.owners[object].handler_mut(id).wait = Wait::Ready)),
            Wait::Lane => {
                let is_behind = self.ahead_in_lane(object, id, setting).is_some();
                next.extend(self.run_or_lapse(object, handler, is_behind, setting));
            }
            Wait::Declared => {
                let must_wait = owner.first_unanswered(handler).is_some();
                // Any letter may become overdue, and a holder that has ended no turn does not wait for such a one.
                if must_wait && mistake != Mistake::HolderOutwaitsAFailure {
                    next.extend(self.let_go(id, setting));
                }
                next.extend(self.run_or_lapse(object, handler, must_wait, setting));
            }
            Wait::Knock(letter) if self.keeper(letter, mistake).is_some() => {
                next.extend(self.run_or_lapse(object, handler, true, setting));
            }
            Wait::Knock(_) => next.push(self.with(|world| {
                let handler = world.owners[object].handler_mut(id);
                (handler.has_knocked, handler.wait) = (is_top || mistake == Mistake::KnockHoldsNothing, Wait::Ready);
            })),
            Wait::Fetch(other, None) => next.push(self.with(|world| world.receive_fetch(object, id, other, mistake))),
            Wait::Fetch(other, Some(version)) if self.can_answer_fetch(other, version, id, mistake) => {
                next.push(self.with(|world| {
                    world.owners[object].replicas[other] = owner.replicas[other].max(version);
                    world.owners[object].handler_mut(id).hear(version);
                }));
            }
            Wait::Fetch(..) => {}
            Wait::Vote => next.extend(self.vote(object, id)),
            Wait::Letter(letter) => {
                let reply = self.saved(owner.posted(letter).target()).reply(letter);
                if let Some(reply) = reply.filter(|_| owner.sharer_before(handler, true, mistake).is_none()) {
                    next.push(self.clone().take_receipt(object, id, Some(reply), setting));
                }
                if let Some(timeouts_left) = self.timeouts_left.checked_sub(1)
                    && owner.sharer_before(handler, false, mistake).is_none()
                {
                    next.push(World { timeouts_left, ..self.clone() }.take_receipt(object, id, None, setting));
                }
            }
        }
    }

    /// Runs the handler if it can run. Otherwise its vote lapses, since the reserved coin may be what others wait for.
    fn run_or_lapse(&self, object: usize, handler: &Handler, must_wait: bool, setting: Setting) -> Option<World> {
        if !must_wait && let Some(world) = self.clone().run(object, handler.id, setting) {
            return Some(world);
        }
        let keeps_vote = matches!(
            (setting.mistake, handler.wait),
            (Mistake::VotesNeverLapse, _)
                | (Mistake::VotesOutwaitDeclared, Wait::Declared)
                | (Mistake::VotesOutwaitKnocks, Wait::Knock(_))
        );
        let lapse = |world: &mut World| {
            let handler = world.owners[object].handler_mut(handler.id);
            (handler.has_vote, handler.is_outdated, handler.is_barred) = (false, true, !must_wait);
            handler.memos.clear();
            handler.run = Run { used: handler.run.used, ..handler.base.clone() };
        };
        (handler.has_vote && !keeps_vote).then(|| self.with(lapse))
    }

    /// An owner picks its newest version for a fetch, saved or not. A callee's fetch joins its holder's footprint.
    fn receive_fetch(&mut self, object: usize, reader: Id, other: usize, mistake: Mistake) {
        let source =
            if mistake == Mistake::FreshReadSeesOnlyWhatIsSaved { self.saved(other) } else { &self.owners[other] };
        self.owners[object].handler_mut(reader).wait = Wait::Fetch(other, Some(source.version()));
        if let Some(holder) = self.owners[other].holder_to_join(reader)
            && mistake != Mistake::CalleesViewJoinsNothing
        {
            self.owners[other].handler_mut(holder).join(Footprint::VIEW);
        }
    }

    /// A fetch is answered once its version, and the footprint that it has joined, would outlive a failover.
    pub(super) fn can_answer_fetch(&self, of: usize, version: u8, reader: Id, mistake: Mistake) -> bool {
        let skips_join = matches!(mistake, Mistake::CalleesViewJoinsNothing | Mistake::CalleesViewIsNotLogged);
        version <= self.saved(of).version() && (skips_join || self.saved(of).holder_to_join(reader).is_none())
    }

    /// The purse reserves a free coin. It refuses only when every coin is gone for good, and otherwise waits.
    fn vote(&self, object: usize, id: Id) -> Option<World> {
        let reserved = self.owners.iter().flat_map(|owner| &owner.handlers).filter(|it| it.has_vote).count() as u8;
        if self.funds > reserved + self.owners.iter().map(|owner| owner.coins).sum::<u8>() {
            return Some(self.with(|world| {
                let handler = world.owners[object].handler_mut(id);
                handler.memos.pop();
                (handler.has_vote, handler.wait) = (true, Wait::Ready);
            }));
        }
        let is_empty = self.funds == (0..OBJECTS).map(|other| self.saved(other).coins).sum::<u8>();
        is_empty.then(|| self.with(|world| world.owners[object].handler_mut(id).hear(0)))
    }

    /// A reply falls due with its send's receipt, or else with a timeout.
    pub(super) fn hear_replies(&self, object: usize, mistake: Mistake, next: &mut Vec<World>) {
        for (at, timer) in self.owners[object].timers.iter().enumerate() {
            let Some(send) = timer.awaits.map(|id| self.owners[object].posted(id)) else { continue };
            let hear = |value: i8, version: u8| {
                self.with(|world| {
                    let owner = &mut world.owners[object];
                    (owner.timers[at].awaits, owner.timers[at].heard) = (None, Some(value));
                    if mistake != Mistake::ReplyRaisesNoFloor {
                        owner.floors[send.target()] = owner.floors[send.target()].max(version);
                    }
                })
            };
            if let Some(Reply::Done(result, version)) = self.saved(send.target()).reply(send.id) {
                next.push(hear(result.last().copied().unwrap_or(0), *version));
            }
            next.extend(
                self.timeouts_left.checked_sub(1).map(|timeouts_left| World { timeouts_left, ..hear(TIMEOUT, 0) }),
            );
        }
    }

    /// Ends a handler's wait for its letter. No reply means a timeout.
    pub(super) fn take_receipt(mut self, object: usize, id: Id, reply: Option<&Reply>, setting: Setting) -> World {
        let (owner, mistake) = (&mut self.owners[object], setting.mistake);
        let mut handler = Handler { borrowers: Vec::new(), ..owner.take(id) };
        let Wait::Letter(letter) = handler.wait else { unreachable!("it waits for a letter") };
        let letter = owner.posted(letter);
        match reply {
            None => handler.run.see(TIMEOUT),
            Some(Reply::Again) => {
                owner.note_restart(id);
                owner.leave(&mut handler, mistake);
                return self;
            }
            Some(Reply::Done(result, version)) => {
                owner.floors[letter.target()] = owner.floors[letter.target()].max(*version);
                handler.run.result.extend(result);
                handler.run.see(result.last().copied().unwrap_or(0));
                owner.outdate(0, mistake);
                // A declared letter can have changed only its target. Any other can have changed anything.
                for memo in owner.handlers.iter_mut().flat_map(|draft| &mut draft.memos) {
                    memo.is_spoilt |= match mistake {
                        Mistake::FreshAnswerOutlivesAReceipt => false,
                        Mistake::FreshAnswerOutlivesADeclared => !letter.is_declared,
                        Mistake::EveryDeclaredSpoilsAnswers => true,
                        _ => !letter.is_declared || letter.target() == memo.of,
                    };
                }
            }
        }
        (handler.base, handler.can_restart, handler.declared_to) = (handler.run.clone(), false, None);
        let rest = &setting.scenario.programs[handler.program][handler.run.line..];
        let is_outside = letter.is_declared && setting.scenario.accepts(rest);
        let wait = handler.second.take().map_or(Wait::Ready, Wait::Letter);
        owner.keep(Handler { wait, is_outside, ..handler });
        if is_outside { self.run(object, id, setting).expect("it needs no gate") } else { self }
    }
}
