//! What an owner does with a request that has reached it.
//!
//! Outside `questions`, the model keeps no line. A request that cannot be served now is tried again at every later step.

use super::footprint::Footprint;
use super::handler::{Changes, Handler, Reply, Request, Wait};
use super::{Mistake, Setting, World};
use crate::hold::ids::{self, Id};
use crate::hold::program::{Ask, OFFER, only, picture};

impl World {
    pub(super) fn serve(&self, request: Request, setting: Setting) -> Option<World> {
        let (Request { id, ask, .. }, mistake) = (request, setting.mistake);
        let Some(object) = ask.target() else { return Some(self.with(|world| world.fund_or_tick(request))) };
        let owner = &self.owners[object];
        if setting.scenario.cut_off == Some(object) || self.has_begun(object, id) || self.is_held_back(request, setting)
        {
            return None;
        }
        match ask {
            Ask::Run(..) => self.begin_request(request, setting),
            _ if self.keeper(request, mistake).is_some() => None,
            Ask::Write(_, field, value) => Some(self.with(|world| {
                let owner = &mut world.owners[object];
                if owner.is_call_back(id, mistake) {
                    owner.join_top(Footprint::change(field));
                }
                owner.apply(id, Changes { fields: only(field, value), ..Changes::default() }, mistake);
                owner.answer(id, Reply::Done(Vec::new(), owner.version()));
            })),
            Ask::Withdraw(_) => Some(self.with(|world| {
                world.owners[object].apply(id, Changes { fields: only(OFFER, 0), ..Changes::default() }, mistake);
                world.owners[object].answer(id, Reply::Done(vec![owner.fields[OFFER]], 0));
            })),
            Ask::Discard(_) => Some(self.with(|world| {
                let burned = owner.goods.min(1);
                world.owners[object].apply(id, Changes { burned, ..Changes::default() }, mistake);
                world.owners[object].answer(id, Reply::Done(vec![burned as i8], 0));
            })),
            _ => Some(self.with(|world| world.owners[object].answer(id, Reply::Done(vec![picture(owner.fields)], 0)))),
        }
    }

    fn fund_or_tick(&mut self, request: Request) {
        self.done.push(request.id);
        self.done.sort_unstable();
        match request.ask {
            Ask::Fund => self.funds += 1,
            _ => self.clock += 1,
        }
    }

    pub(super) fn has_begun(&self, object: usize, id: Id) -> bool {
        self.owners[object].reply(id).is_some() || self.owners[object].find(id).is_some()
    }

    /// Whether its lane keeps it from even beginning. A handler may run as a draft behind its lane, if the gate is free.
    fn is_held_back(&self, request: Request, setting: Setting) -> bool {
        let (object, is_handler) = (request.target(), matches!(request.ask, Ask::Run(..)));
        let owner = &self.owners[object];
        if request.from.is_some() {
            let passes_start = setting.mistake == Mistake::WritePassesSendsAtAStart
                && self.is_closed_to(object, request.id, setting.scenario);
            let may_begin = if is_handler { owner.gate.is_empty() } else { passes_start };
            return !may_begin && self.ahead_in_lane(object, request.id, setting).is_some();
        }
        let (first, second) = ids::PIPED;
        if !setting.scenario.is_piped || request.id != second || setting.mistake == Mistake::WritePassesItsClientsEvent
        {
            return false;
        }
        let has_met_sharer = owner.handler(first).is_some_and(|it| it.wait == Wait::Declared && !it.is_logged);
        let must_follow = !is_handler && setting.mistake != Mistake::WritePassesAClashingEvent;
        // An event that has been turned away from a held gate must not stall all that its client asks of the object.
        let event = Request::new(first, setting.scenario.clients[0][0], None);
        let is_at_gate = || !is_handler && self.begin_request(event, setting).is_none();
        (!self.has_begun(object, first) && !is_at_gate()) || (has_met_sharer && must_follow)
    }

    /// The holder or sharer that stands in the request's way. A handler may still pass such a holder.
    pub(super) fn keeper(&self, request: Request, mistake: Mistake) -> Option<Id> {
        let owner = &self.owners[request.target()];
        let holder = owner.top().filter(|_| !owner.admits(request.id, mistake));
        match request.ask {
            Ask::Run(..) => holder,
            Ask::Write(_, field, _) => {
                let used = Footprint::change(field);
                let clashes = used.clashes(owner.held(Mistake::None)) && mistake != Mistake::WritesAlwaysPass;
                let sharer = owner.sharers_against(used, Footprint::NONE).first().copied();
                holder.filter(|_| clashes).or(sharer.filter(|_| mistake != Mistake::WritesPassSharers))
            }
            _ => None,
        }
    }

    /// Gives nothing for a plain request, or for a handler that can neither enter nor pass.
    pub(super) fn begin_request(&self, request: Request, setting: Setting) -> Option<World> {
        let Ask::Run(object, program) = request.ask else { return None };
        if request.is_wrong_guess && setting.mistake != Mistake::GuessIsNotChecked {
            return Some(self.with(|world| world.owners[object].answer(request.id, Reply::Again)));
        }
        let is_leaf = request.is_declared && !request.is_wrong_guess;
        self.begin(object, Handler { is_leaf, ..Handler::new(request.id, program) }, setting)
    }

    pub(super) fn begin(&self, object: usize, handler: Handler, setting: Setting) -> Option<World> {
        let id = handler.id;
        if self.is_closed_to(object, id, setting.scenario) && setting.mistake != Mistake::EventsPassAStart {
            return None;
        }
        let begun = self.with(|world| world.owners[object].keep(handler.clone())).run(object, id, setting);
        begun.or_else(|| self.join_line(handler, setting))
    }
}
