//! One object's owner: its state, its gate, and what of them is in the log.

use super::Mistake;
use super::footprint::Footprint;
use super::handler::{Changes, GOODS_INPUT, Handler, Reply, Request, Run, Wait};
use crate::hold::ids::{self, Id};
use crate::hold::program::{Ask, FAILED, OBJECTS, Op, REPLY, picture, successor};

#[derive(Clone, Copy, Hash, PartialEq)]
pub struct Timer {
    pub which: usize,
    pub program: usize,
    /// Its handler's.
    pub id: Id,
    /// A reply is not due while it awaits this send's receipt.
    pub awaits: Option<Id>,
    /// What it has heard since.
    pub heard: Option<i8>,
}

impl Timer {
    pub fn handler(self) -> Handler {
        let mut run = Run::default();
        if let Some(value) = self.heard {
            run.see(value);
        }
        Handler { base: run.clone(), run, ..Handler::new(self.id, self.program) }
    }
}

#[derive(Clone, Default, Hash, PartialEq)]
pub struct Owner {
    pub object: usize,
    pub fields: [i8; 2],
    /// What a view of each version gives.
    pub versions: Vec<i8>,
    /// In the order in which they fall due, but for the replies.
    pub timers: Vec<Timer>,
    pub timers_set: u8,
    pub watch_runs: u8,
    /// The oldest version that the watch's next run may get.
    pub watch_floor: u8,
    pub fired: Vec<Vec<i8>>,
    /// How many coins it has taken.
    pub coins: u8,
    pub goods: u8,
    /// The holders. Only the last may run.
    pub gate: Vec<Id>,
    /// By id, so that equal states are equal values.
    pub handlers: Vec<Handler>,
    pub outbox: Vec<Request>,
    pub replies: Vec<(Id, Reply)>,
    /// The handlers that have started again after a refused letter, and the sends whose first try has failed.
    pub restarts: Vec<Id>,
    /// The version of each other object that its node has, and the least that a view may have.
    pub replicas: [u8; OBJECTS],
    pub floors: [u8; OBJECTS],
}

impl Owner {
    pub fn find(&self, id: Id) -> Option<usize> {
        self.handlers.iter().position(|handler| handler.id == id)
    }

    pub fn handler(&self, id: Id) -> Option<&Handler> {
        self.handlers.iter().find(|handler| handler.id == id)
    }

    pub fn handler_mut(&mut self, id: Id) -> &mut Handler {
        self.handlers.iter_mut().find(|handler| handler.id == id).expect("the handler is under way")
    }

    pub fn take(&mut self, id: Id) -> Handler {
        self.handlers.remove(self.find(id).expect("the handler is under way"))
    }

    pub fn keep(&mut self, handler: Handler) {
        let at = self.handlers.partition_point(|other| other.id < handler.id);
        self.handlers.insert(at, handler);
    }

    pub fn version(&self) -> u8 {
        self.versions.len() as u8 - 1
    }

    pub fn reply(&self, id: Id) -> Option<&Reply> {
        self.replies.iter().find(|(answered, _)| *answered == id).map(|(_, reply)| reply)
    }

    pub fn answer(&mut self, id: Id, reply: Reply) {
        self.replies.push((id, reply));
        self.replies.sort();
    }

    pub fn posted(&self, letter: Id) -> Request {
        *self.outbox.iter().find(|posted| posted.id == letter).expect("the letter was posted")
    }

    pub fn note_restart(&mut self, id: Id) {
        if let Err(at) = self.restarts.binary_search(&id) {
            self.restarts.insert(at, id);
        }
    }

    pub fn finish(&mut self, handler: Handler) {
        if ids::is_timer(handler.id) || ids::is_send(handler.id) {
            self.fired.push(handler.run.result.clone());
            self.fired.sort();
        }
        self.answer(handler.id, Reply::Done(handler.run.result, self.version()));
    }

    /// Whether the request has ended a first turn that can no longer be undone.
    pub fn has_stood(&self, id: Id) -> bool {
        self.reply(id).is_some() || self.handler(id).is_some_and(|handler| handler.is_logged && !handler.can_restart)
    }

    pub fn top(&self) -> Option<Id> {
        self.gate.last().copied()
    }

    /// A free gate admits anyone, and a held one admits the top holder's calls back.
    pub fn admits(&self, id: Id, mistake: Mistake) -> bool {
        let Some(top) = self.top().and_then(|top| self.handler(top)) else { return true };
        match (top.wait, mistake) {
            (Wait::Letter(_), Mistake::LateCallBackEnters) => ids::stems_from(id, top.id),
            (Wait::Letter(letter), Mistake::OnlyOneBranchIsCalledBack) => ids::stems_from(id, letter),
            _ => top.waits_for(id),
        }
    }

    pub fn is_call_back(&self, id: Id, mistake: Mistake) -> bool {
        !self.gate.is_empty() && self.admits(id, mistake)
    }

    /// What the holders have used.
    pub fn held(&self, mistake: Mistake) -> Footprint {
        let depth = if mistake == Mistake::PasserIgnoresCallsBack { 1 } else { self.gate.len() };
        let holders = self.gate.iter().take(depth).filter_map(|id| self.handler(*id));
        holders.fold(Footprint::NONE, |all, holder| all.with(holder.run.used))
    }

    /// The holder that waits for this reader, if its footprint does not yet cover a view.
    pub fn holder_to_join(&self, reader: Id) -> Option<Id> {
        let lacks_view = |holder: &&Handler| holder.base.used.with(Footprint::VIEW) != holder.base.used;
        let mut holders = self.gate.iter().filter_map(|id| self.handler(*id)).filter(lacks_view);
        holders.find(|holder| holder.waits_for(reader)).map(|holder| holder.id)
    }

    pub fn join_top(&mut self, used: Footprint) {
        if let Some(top) = self.top() {
            self.handler_mut(top).join(used);
        }
    }

    /// For a draft that has had too many setbacks. It gets the gate only if there is no holder and no sharer.
    pub fn try_gate(&mut self, id: Id, mistake: Mistake) {
        let is_shared = self.handlers.iter().any(Handler::is_sharer) && mistake != Mistake::HolderJoinsSharers;
        if self.gate.is_empty() && !is_shared {
            self.gate.push(id);
            self.outdate(0, mistake);
        }
    }

    /// Ends the stretch of a handler that has been taken out of `handlers`.
    pub fn leave(&mut self, handler: &mut Handler, mistake: Mistake) {
        if self.top() == Some(handler.id) {
            self.gate.pop();
            if mistake != Mistake::CallBackUsesAreForgotten {
                self.join_top(handler.run.used);
            }
        }
        (handler.keeps_gate, handler.run.used, handler.base.used) = (false, Footprint::NONE, Footprint::NONE);
    }

    /// The handlers whose declared letters have no receipt: those to one target, or all.
    pub fn declared(&self, to: Option<usize>) -> impl Iterator<Item = &Handler> {
        self.handlers.iter().filter(move |it| it.declared_to.is_some() && (to.is_none() || to == it.declared_to))
    }

    /// The first of the declared handlers that this one has met and still waits for.
    pub fn first_unanswered(&self, waiter: &Handler) -> Option<&Handler> {
        self.declared(None).find(|declared| waiter.met.contains(&declared.id))
    }

    /// The sharers that keep out a turn which has used `used`, and would go on to keep `keeps`.
    pub fn sharers_against(&self, used: Footprint, keeps: Footprint) -> Vec<Id> {
        let clashes = |sharer: &&Handler| {
            let counts = if sharer.keeps_counts { sharer.kept.counts } else { 0 };
            used.clashes(Footprint { counts, ..sharer.kept }) || keeps.clashes(sharer.kept)
        };
        self.handlers.iter().filter(clashes).map(|sharer| sharer.id).collect()
    }

    /// Whether a new sharer may count as later than all the others, and so wait for them after its letter and not before.
    pub fn may_follow(&self, run: &Run, keeps: Footprint, mistake: Mistake) -> bool {
        // A send may land late, but not behind the letter of one whom the object itself shows to have come later.
        let minds_sends = match mistake {
            Mistake::FollowerPassesASend => false,
            Mistake::NoOneFollowsASender => true,
            _ => self.handlers.iter().any(|sharer| keeps.without_sends().clashes(sharer.kept)),
        };
        let minds_time = run.has_looked() && mistake != Mistake::FollowerHasAnOlderTime;
        let is_earlier = |sharer: &Handler| {
            // Anyone may still come before counts that are not kept, with a newer view than the follower's.
            let has_no_place = sharer.kept.counts != 0 && !sharer.keeps_counts;
            let shows = (minds_sends && sharer.kept.clashes(Footprint::LETTER))
                || (minds_time && (has_no_place || sharer.kept.takes_the_time()));
            !shows && !run.used.clashes(sharer.kept)
        };
        mistake != Mistake::NoOneFollows && self.handlers.iter().all(is_earlier)
    }

    /// Sharers that clash end in the order of their letters. So do those with one target, unless that would pass on a wait.
    pub fn sharer_before(&self, handler: &Handler, has_receipt: bool, mistake: Mistake) -> Option<Id> {
        let has_same_target = |it: &Handler| {
            has_receipt
                && it.declared_to == handler.declared_to
                && mistake != Mistake::SharersResumeInAnyOrder
                && self.sharer_before(it, false, mistake).is_none()
        };
        let is_unordered = matches!(mistake, Mistake::FollowerEndsFirst | Mistake::SharersIgnoreCounts);
        let leads = |it: &Handler| {
            handler.is_sharer()
                && it.is_sharer()
                && (has_same_target(it) || (it.kept.clashes(handler.kept) && !is_unordered))
        };
        let sender = |wait| self.declared(None).find(|it| it.wait == wait && leads(it));
        let waits = self.outbox.iter().map(|letter| Wait::Letter(letter.id));
        waits.take_while(|wait| *wait != handler.wait).find_map(sender).map(|sharer| sharer.id)
    }

    /// Runs a line that needs no other object.
    pub fn run_local(&self, run: &mut Run, op: Op, clock: i8, mistake: Mistake) {
        run.used = run.used.with(Footprint::of(op, mistake));
        let mut get = |field: usize| {
            run.changes.fields[field].unwrap_or_else(|| {
                run.inputs.fields |= 1 << field;
                run.inputs.values.push(self.fields[field]);
                self.fields[field]
            })
        };
        match op {
            Op::Get(field) => {
                let value = get(field);
                run.see(value);
            }
            Op::Add(field) => run.changes.fields[field] = Some((get(field) + successor(run.last)) % 8),
            Op::Put(field) => run.changes.fields[field] = Some(successor(run.last)),
            Op::Set(field, value) => run.changes.fields[field] = Some(value),
            Op::StopIf if run.last != 0 => run.stop(),
            Op::StopUnless if run.last == 0 => run.stop(),
            Op::Now => {
                run.inputs.outside.push(clock);
                run.see(clock);
            }
            Op::After(program) => run.changes.timers[0] = Some(Some(program)),
            Op::Also(program) => run.changes.timers[1] = Some(Some(program)),
            Op::Cancel => run.changes.timers[0] = Some(None),
            Op::Send(other, program) => run.changes.sends.push((Ask::Run(other, program), None)),
            Op::Inquire(other, program, reply) => run.changes.sends.push((Ask::Run(other, program), Some(reply))),
            Op::CancelReplies => {
                run.changes.cancels_replies = true;
                run.changes.sends.iter_mut().for_each(|(_, reply)| *reply = None);
            }
            Op::Mint => run.changes.minted += 1,
            Op::Burn => {
                let has_one = self.goods + run.changes.minted > run.changes.burned;
                if mistake != Mistake::FreshAnswerIgnoresGoods {
                    run.inputs.fields |= GOODS_INPUT;
                    run.inputs.values.push(has_one.into());
                }
                run.changes.burned += u8::from(has_one);
                run.see(has_one.into());
            }
            Op::Fail => {
                (run.changes, run.has_traded) = (Changes::default(), false);
                run.result.push(FAILED);
                run.stop();
            }
            _ => {}
        }
    }

    /// Makes every draft run again, and spoils the answers that were asked for after reading a field in `changed`.
    pub fn outdate(&mut self, changed: u8, mistake: Mistake) {
        for handler in &mut self.handlers {
            let matters = match mistake {
                Mistake::OnlyFieldsOutdateADraft => handler.run.inputs.fields & changed != 0,
                Mistake::OnlyDraftsWithChangesAreOutdated => handler.run.has_changes(),
                _ => true,
            };
            handler.is_outdated |= matters && !self.gate.contains(&handler.id);
            for memo in &mut handler.memos {
                memo.is_spoilt |= memo.inputs.fields & changed != 0 && mistake != Mistake::FreshAnswerComparesValues;
            }
        }
    }

    /// Lets the changes of a turn or a plain write stand.
    pub fn apply(&mut self, by: Id, changes: Changes, mistake: Mistake) {
        let old = self.fields;
        self.fields = std::array::from_fn(|field| changes.fields[field].unwrap_or(old[field]));
        if self.fields != old {
            self.versions.push(picture(self.fields));
        }
        self.timers.retain(|timer| timer.id != by);
        for (which, program) in (0..2).filter_map(|which| Some((which, changes.timers[which]?))) {
            self.set_timer(which, program, mistake);
        }
        if changes.cancels_replies {
            for reply in self.timers.extract_if(.., |timer| timer.which == REPLY) {
                self.handlers.retain(|draft| draft.id != reply.id || mistake == Mistake::CancelledReplyRuns);
            }
        }
        for (ask, reply) in changes.sends {
            let sent = self.outbox.iter().filter(|letter| ids::is_send(letter.id)).count();
            let id = ids::of_send(self.object, sent as u8);
            self.outbox.push(Request { wants_reply: reply.is_some(), ..Request::new(id, ask, Some(self.object)) });
            if let Some(program) = reply {
                self.add_timer(REPLY, program, Some(id));
            }
        }
        // Only a mistake burns what is not there.
        self.goods = (self.goods + changes.minted).saturating_sub(changes.burned);
        let fields: u8 = (0..2).map(|field| u8::from(self.fields[field] != old[field]) << field).sum();
        self.outdate(fields | if changes.minted == changes.burned { 0 } else { GOODS_INPUT }, mistake);
    }

    fn set_timer(&mut self, which: usize, program: Option<usize>, mistake: Mistake) {
        if let Some(at) = self.timers.iter().position(|timer| timer.which == which) {
            let old = self.timers.remove(at);
            self.handlers.retain(|draft| draft.id != old.id || mistake == Mistake::CancelledTimerRuns);
        }
        if let Some(program) = program {
            self.add_timer(which, program, None);
        }
    }

    fn add_timer(&mut self, which: usize, program: usize, awaits: Option<Id>) {
        self.timers_set += 1;
        let id = ids::of_timer(self.object, self.timers_set);
        self.timers.push(Timer { which, program, id, awaits, heard: None });
    }

    /// What a new owner would find in the log.
    pub fn logged(&self, mistake: Mistake) -> Owner {
        let mut heir = Owner { replicas: [0; OBJECTS], floors: [0; OBJECTS], ..self.clone() };
        heir.handlers.retain(|handler| handler.is_logged);
        for handler in &mut heir.handlers {
            match mistake {
                Mistake::UsesAreNotLogged => handler.base.used = Footprint::NONE,
                Mistake::FootprintIsNotLogged => handler.kept = Footprint::NONE,
                Mistake::GateIsNotLogged => handler.keeps_gate = false,
                Mistake::DeclaredAreNotLogged => handler.declared_to = None,
                _ => {}
            }
            (handler.run, handler.is_outdated) = (handler.base.clone(), true);
            (handler.memos, handler.met, handler.setbacks) = Default::default();
            (handler.has_vote, handler.has_fetched, handler.has_knocked, handler.is_barred) = Default::default();
            if !matches!(handler.wait, Wait::Letter(_)) {
                handler.wait = Wait::Ready;
            }
        }
        heir.gate.retain(|id| heir.handlers.iter().any(|handler| handler.id == *id && handler.keeps_gate));
        heir
    }
}
