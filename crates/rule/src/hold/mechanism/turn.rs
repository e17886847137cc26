//! Runs a handler until it waits or ends: as a draft, as a holder, or in an attempt to pass one.

use super::footprint::{Footprint, TIMERS};
use super::handler::{Changes, Handler, Inputs, Memo, Reply, Request, Run, Wait};
use super::owner::Owner;
use super::{Mistake, Setting, World};
use crate::hold::ids::{self, Id};
use crate::hold::program::{Ask, CONFLICT, DENIED, OBJECTS, OFFER, Op, PURSE_AT, Scenario, until_sleep};

/// A running handler, which is out of its owner's list meanwhile.
struct Turn<'a> {
    scenario: &'a Scenario,
    mistake: Mistake,
    owner: &'a mut Owner,
    handler: Handler,
    /// What a view of each version of each object gives.
    pictures: [Vec<i8>; OBJECTS],
    /// The objects whose calls have led to it.
    callers: Vec<usize>,
    clock: i8,
    holds: bool,
    is_passing: bool,
    /// Another is ahead in its lane, so no turn of it may end yet.
    is_behind: bool,
    /// An earlier waiter is about to run, so it may post no letter yet.
    is_behind_waiter: bool,
}

/// Why a run has stopped.
enum Stop {
    Waits(Wait),
    Ends,
    /// It was taken for a leaf, and is none.
    IsRefused,
    CannotPass,
}

/// What the wait at the end of a turn keeps from others.
#[derive(Clone, Copy)]
struct Plan {
    is_declared: bool,
    keeps: Footprint,
}

impl World {
    /// Gives nothing if the gate keeps the handler out, and it cannot pass.
    pub(super) fn run(mut self, object: usize, id: Id, setting: Setting) -> Option<World> {
        let (owner, mistake) = (&self.owners[object], setting.mistake);
        let (holds, is_outside) = (owner.top() == Some(id), owner.handler(id)?.is_outside);
        let is_passing = !is_outside && !holds && !owner.admits(id, mistake);
        if is_passing && !self.may_try_to_pass(object, id, setting) {
            return None;
        }
        let is_behind = self.ahead_in_lane(object, id, setting).is_some();
        let letters = ids::lineage(id).filter(|id| ids::is_letter(*id));
        let mut turn = Turn {
            scenario: setting.scenario,
            mistake,
            pictures: std::array::from_fn(|other| self.owners[other].versions.clone()),
            callers: letters.filter_map(|letter| self.sender_of(letter)).filter(|it| *it != object).collect(),
            clock: self.clock,
            is_behind_waiter: self.is_behind_waiter(id, mistake),
            handler: self.owners[object].take(id),
            owner: &mut self.owners[object],
            holds,
            is_passing,
            is_behind,
        };
        let stop = if is_outside { turn.run_outside() } else { turn.run_inside() };
        let Turn { owner, mut handler, .. } = turn;
        match stop {
            Stop::Waits(wait) => owner.keep(Handler { wait, ..handler }),
            Stop::Ends => owner.finish(handler),
            Stop::IsRefused => {
                handler.run.used = Footprint::NONE;
                owner.leave(&mut handler, mistake);
                owner.answer(id, Reply::Done(vec![CONFLICT], 0));
            }
            Stop::CannotPass => return None,
        }
        Some(self)
    }

    fn may_try_to_pass(&self, object: usize, id: Id, Setting { scenario, mistake }: Setting) -> bool {
        let (owner, sender) = (&self.owners[object], self.sender_of(id));
        // A passer counts as earlier, so it must not come later than a look that may yet be taken anew.
        let has_only_looked = owner.handler(owner.gate[0]).is_some_and(|it| !it.keeps_gate && it.run.has_looked());
        let is_elder = |holder: &Id| {
            (scenario.is_piped && (*holder, id) == ids::PIPED)
                || (sender.is_some() && self.sender_of(*holder) == sender)
        };
        let bars = [
            (has_only_looked, Mistake::PausedLookIsPassed),
            (owner.gate.iter().any(is_elder), Mistake::PasserLeavesItsLane),
            (owner.handler(id).is_some_and(|it| it.is_barred), Mistake::PasserTriesAgain),
            (ids::is_timer(id), Mistake::TimersPass),
        ];
        mistake != Mistake::NoOnePasses && bars.iter().all(|(applies, lifted_by)| !applies || mistake == *lifted_by)
    }
}

impl Turn<'_> {
    fn lines(&self) -> &[Op] {
        &self.scenario.programs[self.handler.program]
    }

    /// The next line. A view of a caller goes to that caller's owner, so that its holder learns of the read.
    fn op(&self) -> Option<Op> {
        Some(match *self.lines().get(self.handler.run.line)? {
            Op::View(other) if self.callers.contains(&other) && self.mistake != Mistake::CalleeViewsAReplica => {
                Op::Fresh(other)
            }
            op => op,
        })
    }

    fn run_inside(&mut self) -> Stop {
        let (handler, is_held) = (&mut self.handler, !self.owner.gate.is_empty());
        if !self.holds && (handler.is_outdated || is_held) {
            handler.run = handler.base.clone();
        }
        // A turn that has knocked runs again. Only a withdrawal can make that differ, since it passes any holder.
        let must_check_offer = handler.has_knocked && handler.run.has_traded;
        // So does a client's burn, which may have taken what the turn has burned.
        let Changes { minted, burned, .. } = handler.run.changes;
        let lacks_goods = burned > self.owner.goods + minted && self.mistake != Mistake::HolderChecksItsBurnOnce;
        if must_check_offer || lacks_goods {
            handler.run = Run { used: handler.run.used, ..handler.base.clone() };
        }
        (handler.is_outdated, handler.is_barred) = (false, false);
        if let Some(timer) = self.owner.timers.iter().find(|timer| timer.id == handler.id)
            && self.mistake != Mistake::FiringIsNoPart
        {
            handler.run.used = handler.run.used.with(Footprint::change(TIMERS + timer.which));
        }
        // A call back holds from its first line.
        if is_held {
            self.take_gate();
        }
        loop {
            if let Some(stop) = self.step() {
                return stop;
            }
        }
    }

    fn take_gate(&mut self) {
        if !self.holds && !self.is_passing {
            self.holds = true;
            self.owner.gate.push(self.handler.id);
        }
    }

    fn step(&mut self) -> Option<Stop> {
        let (op, run) = (self.op(), &self.handler.run);
        let ends_turn = match op {
            None | Some(Op::Write(..) | Op::Call(..) | Op::Open(..) | Op::Both(..) | Op::Sleep) => true,
            Some(Op::Trade | Op::Redeem) => run.has_traded,
            Some(op) => {
                // It must see its own trade, and what it did after an effect must stand first.
                op.is_read() && (run.has_traded || (run.has_effect && (run.has_changes() || !self.handler.keeps_gate)))
            }
        };
        if let Some(Op::Call(other, _)) = op
            && self.must_ask(other)
        {
            (self.handler.has_asked, self.handler.is_outdated) = (true, true);
            return Some(Stop::Waits(Wait::Question(other)));
        }
        if self.is_behind_waiter && self.letters(op).0.is_some() {
            return Some(Stop::CannotPass);
        }
        if self.is_passing && !self.may_pass_with(op, ends_turn) {
            return Some(Stop::CannotPass);
        }
        let is_enforced = !matches!(self.mistake, Mistake::LeafIsNotEnforced | Mistake::AnyCalleeIsALeaf);
        if self.handler.is_leaf && !self.scenario.is_leaf(self.handler.program) && is_enforced {
            return Some(Stop::IsRefused);
        }
        let has_only_views_left =
            ends_turn && self.scenario.only_views(&self.lines()[run.line.min(self.lines().len())..]);
        if has_only_views_left && !self.is_for_start() {
            return self.try_to_end(op, Plan { is_declared: true, keeps: Footprint::NONE });
        }
        let plan = self.plan(op);
        let awaited = self.declared_before(op, plan);
        if !awaited.is_empty() {
            if !self.handler.met.is_empty() {
                self.handler.set_back();
            }
            self.handler.met = awaited;
            self.take_gate_if_impatient();
            return Some(Stop::Waits(Wait::Declared));
        }
        match op {
            Some(op) if !ends_turn => self.run_line(op),
            _ => self.try_to_end(op, plan),
        }
    }

    fn may_pass_with(&self, op: Option<Op>, ends_turn: bool) -> bool {
        let mut used = self.handler.run.used.with(op.map_or(Footprint::NONE, |op| Footprint::of(op, self.mistake)));
        if self.mistake == Mistake::PasserReadsAChange {
            used.reads = 0;
        }
        match op {
            _ if used.clashes(self.owner.held(self.mistake)) && self.mistake != Mistake::PasserClashes => false,
            Some(Op::View(_)) => self.mistake == Mistake::PasserViews,
            Some(Op::Now) => self.mistake == Mistake::PasserReadsTheClock,
            Some(Op::Trade | Op::Redeem) => !ends_turn && self.owner.declared(Some(PURSE_AT)).next().is_none(),
            Some(op) => !ends_turn && !op.is_read(),
            None => !self.is_behind,
        }
    }

    fn must_ask(&self, callee: usize) -> bool {
        self.scenario.unknown == Some(callee) && !self.handler.has_asked && !self.holds && !self.guesses()
    }

    /// A start and its callees never let go, knock or start again.
    fn is_for_start(&self) -> bool {
        ids::stems_from(self.handler.id, ids::START)
    }

    fn has_restarted(&self) -> bool {
        self.owner.restarts.contains(&self.handler.id)
    }

    /// Stands for the whitelist, and for the deploy's list of leaves.
    fn plan(&self, op: Option<Op>) -> Plan {
        let (Turn { scenario, mistake, .. }, run) = (self, &self.handler.run);
        let rest = self.lines().get(run.line.saturating_add(1)..).unwrap_or_default();
        let proved = &rest[..rest.len().saturating_sub(usize::from(scenario.is_misproved))];
        let ahead = Footprint::ahead(until_sleep(proved), run.has_looked(), *mistake);
        let has_only_set_keys = scenario.is_keyed && run.used.changes >> TIMERS == 0 && !run.has_traded;
        let is_harmless = !run.has_changes() || has_only_set_keys || *mistake == Mistake::SharerHasPaid;
        let may_share = !self.holds && !run.has_effect && !self.has_restarted() && is_harmless;
        let is_to_itself = self.letters(op).0.and_then(Ask::target) == Some(self.owner.object);
        let is_plain = scenario.accepts(rest)
            && !self.is_for_start()
            && (ahead.is_empty() || may_share)
            && (!is_to_itself || *mistake == Mistake::LetterToItselfLetsGo);
        let is_declared = match op {
            Some(Op::Write(..)) => is_plain || *mistake == Mistake::AnyWriteLetsGo,
            Some(Op::Call(..)) if self.holds && *mistake == Mistake::HolderDeclaresNoCall => false,
            Some(Op::Call(..)) if self.guesses() => is_plain,
            Some(Op::Call(other, callee)) => {
                is_plain && self.passes_for_leaf(callee) && (self.is_reader() || !self.may_await_letters(other, callee))
            }
            _ => false,
        };
        let keeps = match (op, mistake) {
            (None | Some(Op::Open(..) | Op::Sleep), _) => Footprint::NONE,
            _ if !is_declared => Footprint::ALL,
            _ if ahead.is_empty() || !is_plain => Footprint::NONE,
            (_, Mistake::NothingAheadIsKept) => run.used,
            (_, Mistake::NothingSoFarIsKept) => ahead,
            _ => run.used.with(ahead),
        };
        Plan { is_declared, keeps }
    }

    fn letters(&self, op: Option<Op>) -> (Option<Ask>, Option<Ask>) {
        op.map_or((None, None), |op| op.letters(self.owner.object))
    }

    /// Whether it has done nothing that anyone could see, and so can start again if its letter is refused.
    fn is_reader(&self) -> bool {
        let Handler { id, run, .. } = &self.handler;
        let has_only_read = !run.has_effect && (!run.has_changes() || self.mistake == Mistake::RestartAfterAChange);
        has_only_read && !ids::is_timer(*id) && !ids::is_send(*id) && !self.has_restarted() && !self.is_for_start()
    }

    fn guesses(&self) -> bool {
        self.scenario.is_guessing && !self.holds && self.is_reader()
    }

    /// Whether the callee's view could wait for its own object's declared letters, and so close a circle.
    fn may_await_letters(&self, other: usize, callee: usize) -> bool {
        let is_known = !self.scenario.is_redeployed && !matches!(self.mistake, Mistake::LeafAwaitsLetters);
        is_known && self.scenario.programs[callee].iter().any(|op| op.is_read()) && self.scenario.has_letters(other)
    }

    fn passes_for_leaf(&self, callee: usize) -> bool {
        let views_caller = |op: &Op| {
            (*op == Op::View(self.owner.object) && self.mistake != Mistake::LeafViewsItsCaller)
                || (*op == Op::Fresh(self.owner.object) && self.mistake != Mistake::LeafReadsFresh)
        };
        let is_leaf = self.scenario.is_leaf(callee) && !self.scenario.programs[callee].iter().any(views_caller);
        is_leaf || self.scenario.is_redeployed || self.mistake == Mistake::AnyCalleeIsALeaf
    }

    /// The handlers whose declared letters must land before this line, since it could tell that they had not.
    fn declared_before(&self, op: Option<Op>, plan: Plan) -> Vec<Id> {
        let to = match op {
            Some(Op::View(other) | Op::Fresh(other)) if self.mistake != Mistake::ReadsPassDeclared => Some(other),
            Some(Op::Trade | Op::Redeem) => Some(PURSE_AT),
            Some(Op::Call(..) | Op::Both(..)) if !plan.is_declared && self.mistake != Mistake::CallsPassDeclared => {
                None
            }
            _ if plan.is_declared && self.mistake == Mistake::DeclaredWaitForEachOther => None,
            _ => return Vec::new(),
        };
        self.owner.declared(to).map(|handler| handler.id).collect()
    }

    fn take_gate_if_impatient(&mut self) {
        if !self.holds && !self.is_behind && self.handler.setbacks > self.scenario.patience {
            self.owner.try_gate(self.handler.id, self.mistake);
        }
    }

    /// Runs a line within a turn. A view or a trade pauses the turn, unless an earlier run's answer will do.
    fn run_line(&mut self, op: Op) -> Option<Stop> {
        let (Handler { id, run, memos, has_vote, first_view, .. }, mistake) = (&mut self.handler, self.mistake);
        let memo = memos.iter().find(|memo| memo.line == run.line && memo.version.is_some());
        let is_same = |asked: &Inputs| {
            asked.values == run.inputs.values
                && (asked.outside == run.inputs.outside || mistake == Mistake::FreshAnswerIgnoresClockAndViews)
        };
        let answer = memo.filter(|memo| !memo.is_spoilt && is_same(&memo.inputs)).and_then(|memo| memo.version);
        let has_asked = memo.is_some();
        let has_offer = run.changes.fields[OFFER].unwrap_or(self.owner.fields[OFFER]) != 0;
        let skips_check = *has_vote && self.holds && mistake == Mistake::HolderChecksItsOfferOnce;
        run.used = run.used.with(Footprint::of(op, mistake));
        let (input, value) = match op {
            Op::View(other) if self.owner.replicas[other] < self.owner.floors[other] => {
                return Some(Stop::Waits(Wait::Fetch(other, None)));
            }
            Op::Fresh(other) if answer.is_none() => return Some(self.ask(other, has_asked, Wait::Fetch(other, None))),
            Op::View(other) | Op::Fresh(other) => {
                let version = match (answer, mistake) {
                    (_, Mistake::WatchKeepsItsView) if ids::is_watch(*id) && run.line == 0 => *first_view,
                    (Some(version), Mistake::FreshAnswerIsNotRaised) => version,
                    _ => self.owner.replicas[other],
                };
                (version as i8, self.pictures[other][version as usize])
            }
            // A withdrawal passes a holder, whose turn does not run again. So the offer is checked again with the vote.
            Op::Redeem if !has_offer && !skips_check => {
                *has_vote = false;
                (DENIED, DENIED)
            }
            Op::Trade | Op::Redeem if *has_vote => {
                run.has_traded = true;
                if op == Op::Redeem {
                    run.changes.fields[OFFER] = Some(0);
                }
                (1, 1)
            }
            Op::Trade | Op::Redeem if answer.is_some() || (has_asked && !self.holds) => {
                run.has_old_refusal |= answer.is_none() && mistake != Mistake::RefusalIsAlwaysReused;
                (0, 0)
            }
            Op::Trade | Op::Redeem => return Some(self.ask(PURSE_AT, has_asked, Wait::Vote)),
            _ => {
                self.owner.run_local(run, op, self.clock, mistake);
                run.line += 1;
                return None;
            }
        };
        run.inputs.outside.push(input);
        run.see(value);
        run.line += 1;
        None
    }

    fn ask(&mut self, of: usize, has_asked: bool, wait: Wait) -> Stop {
        if has_asked {
            self.handler.set_back();
        }
        self.take_gate_if_impatient();
        let Handler { run, memos, .. } = &mut self.handler;
        memos.retain(|memo| memo.line < run.line);
        memos.push(Memo { line: run.line, of, inputs: run.inputs.clone(), is_spoilt: false, version: None });
        Stop::Waits(wait)
    }

    /// Ends the turn, unless an old refusal, the lane, a sharer or a knock comes first.
    fn try_to_end(&mut self, op: Option<Op>, plan: Plan) -> Option<Stop> {
        let (handler, mistake) = (&mut self.handler, self.mistake);
        if handler.run.has_old_refusal && (op.is_some() || handler.run.has_changes()) {
            handler.memos.clear();
            (handler.run, handler.setbacks) = (handler.base.clone(), handler.setbacks + 1);
            return None;
        }
        if self.is_behind {
            handler.is_outdated = true;
            return Some(Stop::Waits(Wait::Lane));
        }
        let used = if mistake == Mistake::DraftsPassSharers { Footprint::NONE } else { handler.run.used };
        let follows = plan.is_declared && self.owner.may_follow(&handler.run, plan.keeps, mistake);
        let keeps = if follows || mistake == Mistake::SharersIgnoreCounts { Footprint::NONE } else { plan.keeps };
        let sharers = self.owner.sharers_against(used, keeps);
        if !self.holds && !self.is_passing && !sharers.is_empty() {
            (handler.met, handler.is_outdated) = (sharers, true);
            return Some(Stop::Waits(Wait::Declared));
        }
        let letter = self.letters(op).0.map(|ask| Request {
            id: ids::of_letter(self.handler.id, self.handler.run.line, self.has_restarted()),
            ask,
            from: Some(self.owner.object),
            is_declared: plan.is_declared,
            is_wrong_guess: plan.is_declared && matches!(ask, Ask::Run(_, callee) if !self.passes_for_leaf(callee)),
            wants_reply: false,
        });
        self.prepare_for_circle(op, plan, letter).or_else(|| self.end(op, plan, letter))
    }

    /// A stretch's first letter may close a circle. A handler that has only read can start again then. Any other knocks first.
    fn prepare_for_circle(&mut self, op: Option<Op>, plan: Plan, letter: Option<Request>) -> Option<Stop> {
        let (Handler { id, run, has_knocked, keeps_gate, .. }, mistake) = (&self.handler, self.mistake);
        let holds_for_one = matches!(op, Some(Op::Write(..) | Op::Call(..))) && !plan.is_declared;
        let begins_stretch = !if mistake == Mistake::NoKnockAfterASleep { run.has_effect } else { *keeps_gate };
        let is_first = holds_for_one && begins_stretch && self.owner.gate.iter().all(|holder| holder == id);
        let is_reader = self.is_reader();
        let is_guess = matches!(op, Some(Op::Call(..))) && self.guesses() && mistake != Mistake::GuesserLeavesItsLane;
        let may_be_refused = is_guess
            || !plan.keeps.is_empty()
            || matches!(op, Some(Op::Call(other, callee)) if self.may_await_letters(other, callee));
        let must_knock = is_first && !is_reader && !has_knocked && !self.is_for_start() && mistake != Mistake::NoKnock;
        self.handler.can_restart = is_reader && (is_first || (plan.is_declared && may_be_refused));
        let is_to_another =
            |letter: &Request| letter.target() != self.owner.object || mistake == Mistake::KnocksAtItself;
        let letter = letter.filter(|letter| must_knock && is_to_another(letter))?;
        if !self.holds && mistake != Mistake::KnockHoldsNothing {
            self.take_gate();
            self.owner.outdate(0, mistake);
        }
        Some(Stop::Waits(Wait::Knock(letter)))
    }

    /// Logs the turn. A turn that ends in a view or a second trade goes on to that line.
    fn end(&mut self, op: Option<Op>, plan: Plan, letter: Option<Request>) -> Option<Stop> {
        let (second, line) = (self.letters(op).1, self.handler.run.line);
        let (Handler { id, run, .. }, owner) = (&mut self.handler, &mut *self.owner);
        let (id, has_looked) = (*id, run.has_looked());
        if ids::is_watch(id) && !run.has_effect {
            (owner.watch_runs, owner.watch_floor) = (owner.watch_runs + 1, run.inputs.outside[0] as u8 + 1);
        }
        owner.apply(id, std::mem::take(&mut run.changes), self.mistake);
        owner.coins += u8::from(std::mem::take(&mut run.has_traded));
        (run.has_effect, run.inputs) = (true, Inputs::default());
        if letter.is_some() && self.mistake != Mistake::PasserSendsBehindALetter {
            run.used = run.used.with(Footprint::LETTER);
        }
        run.line += usize::from(letter.is_some() || op == Some(Op::Sleep));
        self.take_gate();
        let handler = &mut self.handler;
        (handler.memos, handler.met, handler.setbacks, handler.has_vote, handler.has_knocked) = Default::default();
        (handler.base, handler.is_logged, handler.keeps_gate) = (handler.run.clone(), true, self.holds);
        if plan.is_declared || matches!(op, None | Some(Op::Open(..) | Op::Sleep)) {
            self.owner.leave(handler, self.mistake);
        }
        let Some(letter) = letter else {
            if plan.is_declared {
                handler.is_outside = true;
                return Some(self.run_outside());
            }
            return op.map_or(Some(Stop::Ends), |op| (op == Op::Sleep).then_some(Stop::Waits(Wait::Ready)));
        };
        if plan.is_declared {
            (handler.declared_to, handler.kept) = (Some(letter.target()), plan.keeps);
            handler.keeps_counts = handler.is_sharer() && has_looked && self.mistake != Mistake::CountsAreNeverKept;
        }
        let second = second.map(|ask| Request { id: ids::of_second_letter(id, line), ask, ..letter });
        handler.second = second.map(|letter| letter.id);
        self.owner.outbox.extend([letter].into_iter().chain(second));
        Some(Stop::Waits(Wait::Letter(letter.id)))
    }

    /// Runs the rest of a handler that has let go. It needs no gate, and may use only what it has kept.
    fn run_outside(&mut self) -> Stop {
        while let Some(op) = self.op() {
            if op == Op::Sleep {
                let handler = &mut self.handler;
                (handler.run.line, handler.run.used) = (handler.run.line + 1, Footprint::NONE);
                (handler.base, handler.is_outside) = (handler.run.clone(), false);
                return Stop::Waits(Wait::Ready);
            }
            if let Some(other) = op.viewed() {
                let needs_fetch = op == Op::Fresh(other) || self.owner.replicas[other] < self.owner.floors[other];
                self.handler.has_fetched = needs_fetch && !self.handler.has_fetched;
                if self.handler.has_fetched {
                    return Stop::Waits(Wait::Fetch(other, None));
                }
                self.handler.run.see(self.pictures[other][self.owner.replicas[other] as usize]);
            } else {
                self.owner.run_local(&mut self.handler.run, op, self.clock, self.mistake);
            }
            self.handler.run.line += 1;
        }
        let Handler { id, run, kept, .. } = &mut self.handler;
        if self.scenario.is_misproved && run.used.exceeds(*kept) && self.mistake != Mistake::ProofIsNotEnforced {
            *run = Run { result: vec![CONFLICT], ..Run::default() };
        }
        self.owner.apply(*id, std::mem::take(&mut run.changes), self.mistake);
        Stop::Ends
    }
}
