//! What each line of a handler may do or see.

use super::replies::Awaited;
use super::{
    CHANGED, GOODS, Handler, ITEMS, Moment, PURSE, READ, Request, Rule, SENDS, Spec, TIMERS, Timer, UNUSED, later,
};
use crate::hold::ids;
use crate::hold::program::{Ask, DENIED, FAILED, OFFER, Op, PURSE_AT, REPLY, Scenario, TIMEOUT, X, Y, successor};

impl Handler {
    fn has_changes(&self) -> bool {
        self.fields != [None; 2]
            || self.timers != [None; 2]
            || !self.sends.is_empty()
            || self.has_coin
            || self.cancels_replies
            || self.minted + self.burned > 0
    }

    pub(super) fn see(&mut self, value: i8, from: Moment) {
        (self.last, self.known) = (value, later(self.known, from));
        self.result.push(value);
    }
}

impl Spec {
    /// Runs a handler up to its next wait, or through that wait.
    pub(super) fn run_line(&self, at: usize, scenario: &Scenario, next: &mut Vec<Spec>) {
        let (handler, mut spec) = (&self.handlers[at], self.clone());
        let lines = &scenario.programs[handler.program];
        if spec.run_local(at, lines) {
            while spec.run_local(at, lines) {}
            return next.push(spec);
        }
        let op = lines.get(handler.line).copied();
        let ends_turn = match op {
            Some(Op::Trade | Op::Redeem) => handler.has_coin,
            Some(Op::View(_) | Op::Fresh(_)) => handler.has_effect || handler.has_coin,
            _ => true,
        };
        let acts_on_old_refusal = handler.must_be_idle && ends_turn && (op.is_some() || handler.has_changes());
        if acts_on_old_refusal || (handler.is_leaf && op.is_some_and(|op| !op.suits_a_leaf())) {
            return;
        }
        let Some(op) = op else {
            spec.finish(at);
            return next.push(spec);
        };
        // Others can see the turn's changes long before the wait is over, so the end of a turn is a step of its own.
        if ends_turn && handler.has_changes() {
            spec.end_turn(at);
            return next.push(spec);
        }
        spec.handlers[at].has_effect |= ends_turn;
        if ends_turn && !handler.is_outside && self.rule != Rule::Alone && scenario.only_views(&lines[handler.line..]) {
            let mut spec = spec.clone();
            spec.end_stretch(at);
            spec.handlers[at].is_outside = true;
            next.push(spec);
        }
        let must_wait_for = |other| !handler.is_outside && self.let_go_for(handler.object).any(|it| it == other);
        match op {
            Op::View(other) | Op::Fresh(other) if must_wait_for(other) => {}
            Op::Trade | Op::Redeem if must_wait_for(PURSE_AT) => {}
            Op::View(other) => spec.view(at, other, false, next),
            Op::Fresh(other) => spec.view(at, other, true, next),
            Op::Trade => spec.trade(at, next),
            Op::Redeem => spec.redeem(at, next),
            Op::Sleep => next.push(spec.sleep(at)),
            _ => spec.post(at, op, scenario, next),
        }
    }

    /// Runs the next line if it needs no other object, and says whether it did.
    pub(super) fn run_local(&mut self, at: usize, lines: &[Op]) -> bool {
        let Some(&op) = lines.get(self.handlers[at].line) else { return false };
        match op {
            Op::Get(field) => self.note_own(at, field, READ),
            Op::Put(field) | Op::Set(field, _) | Op::Add(field) => self.note_own(at, field, CHANGED),
            Op::After(_) | Op::Cancel => self.note_own(at, TIMERS, CHANGED),
            Op::Also(_) => self.note_own(at, TIMERS + 1, CHANGED),
            Op::Send(..) => self.note_own(at, SENDS, CHANGED),
            Op::Inquire(..) => [SENDS, TIMERS + REPLY].into_iter().for_each(|part| self.note_own(at, part, CHANGED)),
            Op::CancelReplies => self.note_own(at, TIMERS + REPLY, CHANGED),
            Op::Mint | Op::Burn => self.note_own(at, GOODS, CHANGED),
            _ => {}
        }
        let handler = &mut self.handlers[at];
        let object = &self.objects[handler.object];
        match op {
            Op::Get(field) => match handler.fields[field] {
                Some(own) => handler.see(own, handler.known),
                None => handler.see(object.fields[field], object.changed_at[field]),
            },
            Op::Put(field) => handler.fields[field] = Some(successor(handler.last)),
            Op::Set(field, value) => handler.fields[field] = Some(value),
            Op::Add(field) => {
                let old = handler.fields[field].unwrap_or(object.fields[field]);
                handler.fields[field] = Some((old + successor(handler.last)) % 8);
            }
            Op::StopIf if handler.last != 0 => handler.line = lines.len(),
            Op::StopUnless if handler.last == 0 => handler.line = lines.len(),
            Op::StopIf | Op::StopUnless => {}
            Op::Now => {
                handler.has_looked = true;
                handler.see(self.clock.0, self.clock.1);
            }
            Op::After(program) => handler.timers[0] = Some(Some(program)),
            Op::Also(program) => handler.timers[1] = Some(Some(program)),
            Op::Cancel => handler.timers[0] = Some(None),
            Op::Send(other, program) => handler.sends.push((Ask::Run(other, program), None)),
            Op::Inquire(other, program, reply) => handler.sends.push((Ask::Run(other, program), Some(reply))),
            Op::CancelReplies => {
                handler.cancels_replies = true;
                handler.sends.iter_mut().for_each(|(_, reply)| *reply = None);
            }
            Op::Mint => handler.minted += 1,
            Op::Burn => {
                let (goods, since) = object.goods;
                let has_one = goods + handler.minted > handler.burned;
                handler.burned += u8::from(has_one);
                handler.see(has_one.into(), since);
            }
            Op::Fail => {
                (handler.fields, handler.timers, handler.sends, handler.has_coin, handler.has_redeemed) =
                    Default::default();
                (handler.cancels_replies, handler.minted, handler.burned) = Default::default();
                handler.line = lines.len();
                handler.result.push(FAILED);
            }
            _ => return false,
        }
        handler.line += 1;
        true
    }

    /// A view may be of any version that is no older than what its object has seen or done.
    fn view(mut self, at: usize, other: usize, is_fresh: bool, next: &mut Vec<Spec>) {
        let (handler, newest) = (self.handlers[at].clone(), self.now()[other]);
        let is_watchs = ids::is_watch(handler.id) && handler.line == 0;
        let mut oldest = match is_fresh {
            _ if is_watchs => self.watch_floor,
            false => 0,
            true if handler.has_effect || self.rule == Rule::NothingOld => newest,
            true => handler.known[other],
        };
        oldest = oldest.max(self.objects[handler.object].seen[other]);
        // A callee that views a caller sees what the caller would, and the fields are then held as if the caller had read them.
        if other != handler.object && self.objects[other].inside.iter().any(|it| self.has_caused(*it, handler.id)) {
            let caller = &mut self.objects[other];
            oldest = oldest.max(handler.called[other]).max(caller.passed);
            for field in [X, Y] {
                caller.used[field] = caller.used[field].max(READ);
            }
        }
        self.handlers[at].line += 1;
        self.handlers[at].has_looked = true;
        for version in oldest..=newest {
            let (mut spec, (value, from)) = (self.clone(), self.past[other][version as usize]);
            if !handler.is_outside {
                spec.objects[handler.object].seen[other] = version;
            }
            if is_watchs {
                spec.watch_floor = version + 1;
            }
            spec.handlers[at].see(value, from);
            next.push(spec);
        }
    }

    /// A trade may be refused if the purse has been empty at any time since the turn could have begun.
    fn trade(mut self, at: usize, next: &mut Vec<Spec>) {
        self.note_own(at, ITEMS, CHANGED);
        self.handlers[at].line += 1;
        let newest = self.now()[PURSE];
        let oldest = if self.rule == Rule::NothingOld { newest } else { self.handlers[at].arrived[PURSE] };
        for version in oldest..=newest {
            if let (0, from) = self.past[PURSE][version as usize] {
                let mut spec = self.clone();
                let handler = &mut spec.handlers[at];
                handler.must_be_idle |= version < handler.known[PURSE];
                handler.see(0, from);
                next.push(spec);
            }
        }
        if self.coins() as usize > self.handlers.iter().filter(|other| other.has_coin).count() {
            let (_, first_coin_at) = *self.past[PURSE].iter().find(|(coins, _)| *coins > 0).expect("there is a coin");
            self.handlers[at].has_coin = true;
            self.handlers[at].see(1, first_coin_at);
            next.push(self);
        }
    }

    fn redeem(mut self, at: usize, next: &mut Vec<Spec>) {
        self.note_own(at, OFFER, CHANGED);
        let handler = &mut self.handlers[at];
        if handler.fields[OFFER].unwrap_or(self.objects[handler.object].fields[OFFER]) == 0 {
            handler.line += 1;
            handler.see(DENIED, handler.known);
            return next.push(self);
        }
        let first = next.len();
        self.trade(at, next);
        for handler in next[first..].iter_mut().map(|spec| &mut spec.handlers[at]).filter(|it| it.has_coin) {
            (handler.fields[OFFER], handler.has_redeemed) = (Some(0), true);
        }
    }

    fn sleep(mut self, at: usize) -> Spec {
        let (now, handler) = (self.now(), &mut self.handlers[at]);
        (handler.known, handler.arrived) = (now, now);
        handler.line += 1;
        self.end_stretch(at);
        self
    }

    fn end_stretch(&mut self, at: usize) {
        (self.handlers[at].used, self.handlers[at].has_looked) = (UNUSED, false);
        self.leave(at);
    }

    /// Posts a write or call. Where the rule lets the handler go, both letting go and holding are tried.
    fn post(mut self, at: usize, op: Op, scenario: &Scenario, next: &mut Vec<Spec>) {
        let (&Handler { id, object, line, .. }, now) = (&self.handlers[at], self.now());
        let (Some(ask), second) = op.letters(object) else { unreachable!("{op:?} posts no letter") };
        let may_let_go = self.may_let_go(at, scenario);
        self.handlers[at].line += 1;
        // Whoever passes from now on counts as earlier, and its sends would come later.
        self.objects[object].used[SENDS] = self.objects[object].used[SENDS].max(READ);
        let letters = [(ids::of_letter(id, line, false), Some(ask)), (ids::of_second_letter(id, line), second)];
        for (id, ask) in letters.into_iter().filter_map(|(id, ask)| Some((id, ask?))) {
            self.handlers[at].awaits.extend(ask.target().map(|target| (id, target)));
            self.requests.push(Request::new(id, ask, Some(object), now));
        }
        if may_let_go {
            let mut spec = self.clone();
            spec.requests[self.requests.len() - 1].is_declared = true;
            let elders = self.handlers.iter().filter(|other| other.object == object && other.let_go_for.is_some());
            spec.handlers[at].elders = elders.map(|elder| elder.id).collect();
            spec.handlers[at].let_go_for = ask.target();
            spec.leave(at);
            next.push(spec);
        }
        if matches!(op, Op::Open(..)) {
            self.end_stretch(at);
        }
        // A callee may look at any object, so a call that holds waits for all letters whose senders have let go.
        if !matches!(op, Op::Call(..) | Op::Both(..)) || self.let_go_for(object).next().is_none() {
            next.push(self);
        }
    }

    /// Ends the wait for a handler's first open letter, by its answer or by a timeout.
    pub(super) fn take_answer(&self, at: usize, scenario: &Scenario, next: &mut Vec<Spec>) {
        let (handler, now, mut spec) = (&self.handlers[at], self.now(), self.clone());
        let (letter, target) = spec.handlers[at].awaits.remove(0);
        spec.handlers[at].arrived = now;
        spec.handlers[at].guests.clear();
        let mut go_on = |spec: Spec| match handler.let_go_for {
            Some(_) => spec.come_back(at, scenario, next),
            None => next.push(spec),
        };
        // A circle through a leaf that has slept can only end by a timeout, so that one is not counted.
        let has_leaf_slept = self.handlers.iter().any(|it| it.id == letter && it.is_leaf && it.has_effect);
        if self.timeouts_left > 0 || has_leaf_slept {
            let mut spec = spec.clone();
            spec.timeouts_left -= u8::from(!has_leaf_slept);
            if let Some(request) = spec.requests.iter_mut().find(|request| request.id == letter) {
                request.is_given_up = true;
            }
            spec.handlers[at].see(TIMEOUT, now);
            go_on(spec);
        }
        let Some(found) = self.answers.iter().position(|answer| answer.0 == letter) else { return };
        let (_, result, version) = spec.answers.remove(found);
        let object = &mut spec.objects[handler.object];
        object.seen[target] = object.seen[target].max(version);
        if handler.let_go_for.is_none() {
            object.acted_at = now;
        }
        spec.handlers[at].result.extend(&result);
        spec.handlers[at].see(result.last().copied().unwrap_or(0), now);
        go_on(spec);
    }

    fn end_turn(&mut self, at: usize) {
        let object = self.handlers[at].object;
        let is_passing = !self.objects[object].inside.is_empty() && !self.is_inside(&self.handlers[at]);
        let handler = &mut self.handlers[at];
        let (fields, timers) = (std::mem::take(&mut handler.fields), std::mem::take(&mut handler.timers));
        let (sends, has_coin) = (std::mem::take(&mut handler.sends), std::mem::take(&mut handler.has_coin));
        (handler.has_effect, handler.has_redeemed) = (true, false);
        let (minted, burned) = (std::mem::take(&mut handler.minted), std::mem::take(&mut handler.burned));
        if handler.cancels_replies {
            handler.cancels_replies = false;
            self.objects[object].replies.clear();
        }
        if has_coin {
            self.record(PURSE, self.coins() - 1);
        }
        self.change(object, fields, is_passing);
        let (now, own) = (self.now(), &mut self.objects[object]);
        for (which, program) in (0..2).filter_map(|which| Some((which, timers[which]?))) {
            own.timers.retain(|timer| timer.which != which);
            own.timers.extend(program.map(|program| Timer { which, program, set_at: now }));
        }
        if minted != burned {
            own.goods = (own.goods.0 + minted - burned, now);
        }
        for (ask, reply) in sends {
            let send = ids::of_send(object, own.sends);
            self.requests.push(Request { wants_reply: reply.is_some(), ..Request::new(send, ask, Some(object), now) });
            if let Some((program, target)) = reply.zip(ask.target()) {
                own.replies.push(Awaited { send, target, program, answer: None, sent_at: now, version: 0 });
            }
            own.sends += 1;
        }
    }

    pub(super) fn finish(&mut self, at: usize) {
        self.end_turn(at);
        self.leave(at);
        let Handler { id, object, result, .. } = self.handlers.remove(at);
        if ids::is_timer(id) || ids::is_send(id) {
            self.answer_send(id, result.last().copied().unwrap_or(0), self.now()[object]);
            self.objects[object].fired.push(result);
            self.objects[object].fired.sort();
        } else {
            self.answer(id, result, self.now()[object]);
        }
    }
}
