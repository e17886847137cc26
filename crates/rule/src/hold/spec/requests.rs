//! When a request may be served, and when it may be refused.

use super::{CHANGED, Handler, PURSE, Request, Spec};
use crate::hold::ids;
use crate::hold::program::{A, Ask, CONFLICT, OFFER, Op, Scenario, only, picture};

impl Spec {
    pub(super) fn send_clients_requests(&mut self, scenario: &Scenario) {
        for (client, asks) in scenario.clients.iter().enumerate() {
            while let Some(&ask) = asks.get(self.sent[client]) {
                let id = ids::of_client(client, self.sent[client]);
                let has_heard_all = (0..self.sent[client]).all(|step| self.is_answered(ids::of_client(client, step)));
                if !(has_heard_all || (scenario.is_piped && id == ids::PIPED.1)) {
                    break;
                }
                let at = self.requests.iter().take_while(|other| other.id < id).count();
                self.requests.insert(at, Request::new(id, ask, None, self.now()));
                self.sent[client] += 1;
            }
        }
    }

    pub(super) fn serve(&self, at: usize, scenario: &Scenario, next: &mut Vec<Spec>) {
        let mut spec = self.clone();
        let request = spec.requests.remove(at);
        let Request { id, ask, .. } = request;
        // A plain request may pass its client's event that waits at a held gate.
        let may_pass =
            !matches!(ask, Ask::Run(..)) && !self.objects[A].inside.is_empty() && self.find(ids::PIPED.0).is_none();
        if scenario.has_avatars_lane() && id == ids::PIPED.1 && !self.has_stood(ids::PIPED.0) && !may_pass {
            return;
        }
        // A letter that has timed out need never apply.
        if request.is_given_up && !ids::is_send(id) {
            next.push(spec.clone());
        }
        let is_open = ask.target().is_none_or(|object| self.is_open(object, id));
        let is_call_back = is_open && ask.target().is_some_and(|object| !self.objects[object].inside.is_empty());
        let is_behind = self.is_behind(at, is_call_back);
        let lines = if let Ask::Run(_, program) = ask { &scenario.programs[program][..] } else { &[] };
        // The rule does not say who gives way in a circle, so any request that could be part of one may.
        let posts = lines.iter().any(|op| matches!(op, Op::Write(..) | Op::Call(..)));
        let may_close_circle = posts && self.objects.iter().any(|object| !object.inside.is_empty());
        if may_close_circle && ids::is_send(id) && !request.is_given_up {
            let mut spec = self.clone();
            spec.requests[at].is_given_up = true;
            next.push(spec);
        }
        let is_busy = !is_open
            || ask.target().is_some_and(|object| self.is_starting(object) || self.let_go_for(object).next().is_some());
        let is_no_leaf = request.is_declared && !lines.iter().all(|op| op.suits_a_leaf());
        if ids::is_letter(id) && (is_busy || may_close_circle || is_no_leaf || (is_call_back && is_behind)) {
            let mut spec = spec.clone();
            spec.answer(id, vec![CONFLICT], 0);
            next.push(spec);
        }
        if request.wants_reply && (is_busy || may_close_circle) {
            let mut spec = spec.clone();
            spec.answer_send(id, CONFLICT, 0);
            next.push(spec);
        }
        match ask {
            _ if is_behind || self.waits_for_start(&request) => return,
            Ask::Run(object, program) => {
                let at = spec.begin(id, object, program, request.sent_at);
                (spec.handlers[at].is_leaf, spec.handlers[at].from) = (request.is_declared, request.from);
                if !is_open {
                    return spec.pass(id, scenario, next);
                }
                spec.enter(at);
            }
            Ask::Write(object, field, _) if !is_open && self.objects[object].used[field] > 0 => return,
            Ask::Write(object, field, value) => {
                spec.note(object, id, is_call_back, field, CHANGED);
                spec.change(object, only(field, value), !is_open);
                spec.answer(id, Vec::new(), spec.now()[object]);
            }
            Ask::Read(object) => spec.answer(id, vec![picture(self.objects[object].fields)], 0),
            // Either the trade comes first, or the withdrawal.
            Ask::Withdraw(object) if self.handlers.iter().any(|it| it.object == object && it.has_redeemed) => return,
            Ask::Withdraw(object) => {
                spec.change(object, only(OFFER, 0), !is_open);
                spec.answer(id, vec![self.objects[object].fields[OFFER]], 0);
            }
            Ask::Discard(object) if self.objects[object].goods.0 == 0 => spec.answer(id, vec![0], 0),
            Ask::Discard(object) => {
                // Either a turn's burn comes first, or the client's.
                let left = self.objects[object].goods.0 - 1;
                if self.handlers.iter().any(|it| it.object == object && it.burned > left + it.minted) {
                    return;
                }
                spec.objects[object].goods = (left, self.now());
                spec.answer(id, vec![1], 0);
            }
            Ask::Fund => {
                spec.record(PURSE, self.coins() + 1);
                spec.answer(id, Vec::new(), 0);
            }
            Ask::Tick => {
                spec.clock = (self.clock.0 + 1, self.now());
                spec.answer(id, Vec::new(), 0);
            }
        }
        next.push(spec);
    }

    fn has_stood(&self, id: ids::Id) -> bool {
        self.is_answered(id) || self.find(id).is_some_and(|at| self.handlers[at].has_effect)
    }

    /// Whether the request must follow one that its object sent earlier to the same target.
    fn is_behind(&self, at: usize, is_call_back: bool) -> bool {
        let request = &self.requests[at];
        let leads = |earlier: &Request| match ids::is_send(earlier.id) {
            true => ids::is_send(request.id) || !(is_call_back || earlier.is_given_up),
            false => earlier.is_declared || matches!(earlier.ask, Ask::Write(..)),
        };
        let has_same_way = |it: &&Request| (it.from, it.ask.target()) == (request.from, request.ask.target());
        // A send that has begun still leads until its first turn has ended.
        let is_unfinished_send = |it: &Handler| {
            ids::is_send(it.id) && !it.has_effect && (it.from, Some(it.object)) == (request.from, request.ask.target())
        };
        request.from.is_some()
            && (self.requests[..at].iter().filter(has_same_way).any(leads)
                || self.handlers.iter().any(is_unfinished_send))
    }
}
