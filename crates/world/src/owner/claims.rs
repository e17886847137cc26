//! Makes an object's handlers act as if they ran one at a time, though they wait.
//!
//! A handler whose turn ends in a wait, with code ahead that may touch its object again, *claims* what it has used. No
//! other turn may end while it clashes with a claim: it is undone, waits in the object's line, and runs again. So the
//! holder might as well have run whole at its last turn. Claims are logged with the handler's progress.
//!
//! A turn that adds to a claim also waits for what its code ahead may use. It can then only be held up by claims that
//! came later, so no circle forms, except over keys that could not be foreseen. The last to wait in one fails,
//! or only its trade does, if the circle is over an item that one of them is short of.
//!
//! A call carries the claims of the handlers that wait for it, and ignores them. Circles that span objects cannot be seen
//! here, so such a call gives up early. A draft that keeps being outdated takes a claim too, which *lapses*.

use super::Owner;
use super::contest::{Contest, Want};
use super::handlers::{Handler, Handlers, Lived};
use super::recall::Opening;
use super::turn::Actions;
use super::uses;
use super::waits::{NO_TICKET, RUN_AGAIN};
use crate::context::Context;
use crate::ledger::{Awaited, Claim, Mode, Part, Start, Uses};
use crate::witness::Move;
use lanternfall_model::backup::Callers;
use lanternfall_model::{Code, Error, Items, MS, Map, Micros, Name, Packed, limits};
use lanternfall_script::{self as script, Ahead, Call, Engine, Looks, Ticket, TurnEnd};
use std::sync::Arc;

/// Sets a handler's claim that lapses apart from its other one.
const LAPSING: u64 = 1 << 63;
/// That claim lasts twice as long as its holder last waited, and this much more.
const MARGIN_MS: u64 = 20;
/// Of looking at one waiter, or at one use, in the engine's units.
const LOOK_COST: usize = 150;

#[derive(Default)]
pub struct Claims {
    /// By object and life.
    contests: Map<(Name, u32), Contest>,
    /// Each claim's handler, by its token.
    holders: Map<u64, u64>,
}

/// A draft's dealings with others' claims.
#[derive(Default)]
pub struct Standing {
    /// Its turn is undone, and nothing of its handler runs until the line wakes it.
    is_waiting: bool,
    /// When it gives up, if it may.
    gives_up_ms: Option<u64>,
    /// What it will claim for a while, before it runs again.
    pub precedence: Option<Uses>,
    lapsing: Option<(Uses, u64)>,
}

/// What a turn that has ended must do about claims.
pub enum Ruling {
    /// It counts, and this is its handler's claim from now on.
    Stands(Option<Arc<Claim>>),
    Waits(Box<Want>),
}

fn key(start: &Start) -> (Name, u32) {
    (start.event.object.clone(), start.life)
}

fn too_many(id: &Name) -> Error {
    Code::Overloaded.because(format!("too many events wait their turn at {id}"))
}

impl Claims {
    #[inline]
    pub fn are_on(&self, start: &Start) -> bool {
        !self.contests.is_empty() && self.contests.contains_key(&key(start))
    }

    pub fn hold(&mut self, handler: &Handler) {
        if let Some(claim) = &handler.progress.claim {
            let contest = self.contests.entry(key(&handler.start)).or_default();
            contest.hold(handler.id, &claim.uses);
            contest.gained.add(&claim.gained);
            contest.callers.extend(handler.progress.callers.clone().map(|callers| (handler.id, callers)));
            self.holders.insert(claim.token, handler.id);
        }
    }

    /// Replaces a handler's claim, and says whether that may have freed a waiter.
    fn replace(&mut self, handler: &mut Handler, new: Option<Arc<Claim>>) -> bool {
        let old = std::mem::replace(&mut handler.progress.claim, new);
        if let Some(old) = &old {
            let contest = self.contests.get_mut(&key(&handler.start)).expect("it holds a claim");
            contest.release(handler.id, &old.uses);
            contest.gained = contest.gained.minus(&old.gained);
            contest.callers.remove(&handler.id);
            self.holders.remove(&old.token);
        }
        self.hold(handler);
        old.is_some_and(|old| handler.progress.claim.as_ref().is_none_or(|new| !old.uses.0.is_subset(&new.uses.0)))
    }

    /// A trade has committed ahead of the turn that hears of it.
    pub fn note_trade(&mut self, handler: &mut Handler, give: &Items, take: &Items) {
        let claim = handler.progress.claim.as_deref();
        let claim = claim.map(|claim| Claim { gained: claim.gained.plus(take).minus(give), ..claim.clone() });
        self.replace(handler, claim.map(Arc::new));
    }
}

impl Handler {
    #[inline]
    pub fn is_waiting(&self) -> bool {
        self.draft.as_ref().is_some_and(|draft| draft.standing.is_waiting)
    }

    /// What this call of its carries.
    pub fn callers_of(&self, call: u32, timeout_ms: u32) -> Option<Arc<Callers>> {
        let own = self.progress.claim.as_ref().map(|claim| (claim.token, call));
        let above = self.progress.callers.iter().flat_map(|callers| &callers.claims).copied();
        let claims: Vec<_> = above.chain(own).collect();
        (!claims.is_empty()).then(|| Arc::new(Callers { claims, timeout_ms }))
    }

    /// Whether a turn that ends like this lets other handlers in, by waiting only for sleeps and locks.
    fn rests(&self, actions: &Actions) -> bool {
        let waits = |call: &Call| matches!(call, Call::Write { .. } | Call::Call { .. } | Call::Trade { .. });
        self.progress.waits.iter().all(|wait| wait.is_rest) && !actions.calls.iter().any(|(_, call)| waits(call))
    }

    /// What it gives and takes in the trades that will be open when this turn has ended.
    fn open_trades<'a>(&'a self, actions: &'a Actions) -> impl Iterator<Item = (&'a Items, &'a Items)> {
        let begun = self.progress.waits.iter().filter_map(|wait| match &wait.on {
            Awaited::Trade { give, take, .. } => Some((give, take)),
            _ => None,
        });
        begun.chain(actions.trades())
    }
}

impl Actions {
    /// What the turn gives and takes in the trades that begin when it ends.
    fn trades(&self) -> impl Iterator<Item = (&Items, &Items)> {
        self.calls.iter().filter_map(|(_, call)| match call {
            Call::Trade { give, take, .. } => Some((give, take)),
            _ => None,
        })
    }
}

/// Refuses a trade that would have to wait for a handler that waits for this one.
pub fn check_undisputed(disputed: &[Name], start: &Start, sides: [&Items; 2]) -> Result<(), Error> {
    let is_traded = |item: &&Name| sides.iter().any(|side| side.count(item.as_bytes()) > 0);
    let Some(item) = disputed.iter().find(is_traded) else { return Ok(()) };
    let id = &start.event.object;
    Err(Code::Conflict.because(format!("two handlers of {id} are part way through trading its last {item}")))
}

impl Owner {
    /// Judges a turn that has ended. `looks` are there if the frame is gone and the object has claims.
    #[inline]
    pub(super) fn rule_on(
        &mut self,
        handler: &mut Handler,
        (end, looks): (&TurnEnd, Option<Box<Looks>>),
        actions: &Actions,
        engine: &Engine,
        cx: &mut Context,
    ) -> Ruling {
        let (looks, patch, ahead) = match (end, looks) {
            (TurnEnd::Suspended { handler: frame, patch }, _) => {
                let ahead = self.ahead_of(handler, frame, actions, engine);
                let has_more = !ahead.is_empty() || handler.open_trades(actions).next().is_some();
                if !has_more && !self.handlers.claims.are_on(&handler.start) {
                    return Ruling::Stands(None);
                }
                (frame.looks(), Some(patch), has_more.then_some(ahead))
            }
            (TurnEnd::Finished { patch, .. }, Some(looks)) => (*looks, Some(patch), None),
            (_, Some(looks)) => (*looks, None, None),
            (_, None) => return Ruling::Stands(None),
        };
        self.rule_on_uses(handler, (looks, patch), ahead, actions, cx)
    }

    fn ahead_of(&self, handler: &Handler, frame: &script::Handler, actions: &Actions, engine: &Engine) -> Ahead {
        if handler.rests(actions) {
            return Ahead::default();
        }
        let mut ahead = engine.ahead(frame);
        let posted = handler.progress.waits.iter().filter_map(|wait| self.store.outbox.get(&wait.letter?));
        let new = actions.calls.iter().filter_map(|(_, call)| match call {
            Call::Write { id, .. } | Call::Call { id, .. } => Some(id),
            _ => None,
        });
        uses::add_own_waits(&mut ahead, handler, posted.map(|letter| &letter.to).chain(new));
        ahead
    }

    /// A turn that has failed has no `patch`. `ahead` is there if the handler will claim.
    #[inline(never)]
    fn rule_on_uses(
        &mut self,
        handler: &mut Handler,
        (looks, patch): (Looks, Option<&Packed>),
        ahead: Option<Ahead>,
        actions: &Actions,
        cx: &mut Context,
    ) -> Ruling {
        let Some(object) = self.object_of(handler) else { return Ruling::Stands(None) };
        let (mut used, held) = (uses::reads(looks, actions, &object.items), handler.progress.claim.clone());
        let mut gained = held.as_ref().map_or(Items::NONE, |claim| claim.gained.clone());
        if let Some(patch) = patch {
            uses::add_changes(&mut used, patch, actions);
            gained = self.add_trades(&mut used, handler, actions, &object.items, gained);
        } else if let Some(Awaited::Trade { give, .. }) = handler.recall.trade.map(|it| self.trades.awaited(it)) {
            // The trade is undone, but has shown that its goods are there. They stay there while a caller lasts.
            self.add_trades(&mut used, handler, actions, &object.items, gained.clone());
            gained = gained.plus(&give);
        }
        let (callers, mut wanted) = (self.enclosing(handler), used.clone());
        let mut left = if ahead.is_none() { gained.clone() } else { Items::NONE };
        let claim = ahead.map(|ahead| {
            let mut all = held.as_ref().map_or_else(Uses::default, |claim| claim.uses.clone());
            let is_more = !used.0.is_subset(&all.0);
            all.join(&used);
            if is_more {
                wanted.join(&uses::foreseen(&ahead, &all));
            }
            // With only an open trade left, the handler has taken its place in the order, and needs just those items.
            if ahead.is_empty() {
                all.0.retain(|(part, _)| matches!(part, Part::Object | Part::Items | Part::Item(_)));
            }
            let token = held.as_ref().map_or_else(|| cx.link.random.u64(..limits::COUNT_END), |claim| claim.token);
            Arc::new(Claim { token, uses: all, ahead, gained })
        });
        let inherited = callers.iter().flat_map(|caller| &self.handlers.by_id[caller].progress.claim);
        let growing = inherited.filter(|claim| !used.0.is_subset(&claim.uses.0));
        let enclosing = growing.map(|it| (it.token, uses::foreseen(&it.ahead, &Uses(&it.uses.0 | &used.0)))).collect();
        self.queues.charge(LOOK_COST * (wanted.0.len() + claim.as_ref().map_or(0, |claim| claim.uses.0.len())));
        let want = Want { enclosing, ..handler.want(wanted, claim.is_some(), &callers) };
        if self.contest(handler).is_some_and(|contest| contest.is_blocked(handler.id, &want)) {
            return Ruling::Waits(Box::new(want));
        }
        if let Some(claim) = &claim {
            self.witness(handler, cx, || handler.claims(&want, &callers, Some(&claim.ahead), &actions.calls));
        }
        self.forget_other_callers(handler, &callers);
        for caller in callers {
            // The first is the outermost, which lasts longest.
            self.bequeath(caller, &used, &std::mem::replace(&mut left, Items::NONE), cx);
            handler.needs = self.store.revision;
        }
        Ruling::Stands(claim)
    }

    /// Adds the turn's trades to `used`, and returns what the handler will have gained once the turn is recorded.
    fn add_trades(&self, used: &mut Uses, handler: &Handler, actions: &Actions, items: &Items, gained: Items) -> Items {
        let others = self.contest(handler).map_or(Items::NONE, |contest| contest.gained.minus(&gained));
        let (id, mut gained) = (&handler.start.event.object, gained);
        let reserved = self.trades.reserved.get(id).map(|reserved| &reserved.debit);
        let promised = self.store.holds_on(id).iter().map(|hold| &hold.debit).chain(reserved);
        let unpromised = promised.fold(items.clone(), |free, out| free.minus(out));
        let (mut sure, mut free) = (items.minus(&others), unpromised.minus(&others));
        // Whether a trade goes through that needs another's gains, or goods that another has reserved, depends on that
        // handler, as a count would.
        let mut add = |have: &Items, give: &Items, take: &Items| {
            uses::add_trade(used, give, take);
            uses::shortfall(have, give).for_each(|part| used.add(part, Mode::Reads));
        };
        if let Some(Awaited::Trade { give, take, .. }) = handler.recall.trade.map(|it| self.trades.awaited(it)) {
            // It has made one of the promises itself.
            add(&unpromised.plus(&give).minus(&others), &give, &take);
            (sure, free, gained) = (sure.minus(&give).plus(&take), free.plus(&take), gained.plus(&take).minus(&give));
        }
        handler.open_trades(actions).for_each(|(give, take)| add(&sure, give, take));
        for (give, take) in actions.trades() {
            add(&free, give, take);
            free = free.minus(give);
        }
        gained
    }

    fn contest(&self, handler: &Handler) -> Option<&Contest> {
        self.handlers.claims.contests.get(&key(&handler.start))
    }

    /// The handler of the same object whose claim has this token.
    fn holder(&self, token: u64, start: &Start) -> Option<&Handler> {
        let holder = self.handlers.by_id.get(self.handlers.claims.holders.get(&token)?)?;
        (key(&holder.start) == key(start)).then_some(holder)
    }

    fn awaits(&self, caller: &Handler, call: u32) -> bool {
        let mut open = caller.progress.waits.iter().filter(|wait| matches!(wait.on, Awaited::Receipt));
        // A backup gives a key to a letter that had none, so the ticket counts either way.
        open.any(|wait| {
            let letter = wait.letter.and_then(|letter| self.store.outbox.get(&letter));
            wait.ticket == call
                || letter.is_some_and(|it| Callers::call(wait.ticket, &it.to, it.key.as_deref()) == call)
        })
    }

    /// The handlers of its own object that it runs inside. A caller that has stopped waiting is none, unless this
    /// handler has a claim by then: the caller must then wait for it to finish, and not the other way round.
    fn enclosing(&self, handler: &Handler) -> Vec<u64> {
        let encloses = |(token, call): &(u64, u32)| {
            let caller = self.holder(*token, &handler.start)?;
            (handler.progress.claim.is_some() || self.awaits(caller, *call)).then_some(caller.id)
        };
        handler.progress.callers.iter().flat_map(|callers| &callers.claims).filter_map(encloses).collect()
    }

    /// A turn has counted as a rival's of the callers that had stopped waiting, so later ones must too.
    fn forget_other_callers(&self, handler: &mut Handler, enclosing: &[u64]) {
        let Some(callers) = &mut handler.progress.callers else { return };
        let stays = |token| self.holder(token, &handler.start).is_none_or(|caller| enclosing.contains(&caller.id));
        Arc::make_mut(callers).claims.retain(|(token, _)| stays(*token));
    }

    /// A handler tries a call again. Calls back that came since it gave up on the last try need not wait for it.
    pub(super) fn await_again(&mut self, caller: &Handler, call: u32) {
        let Some(claim) = &caller.progress.claim else { return };
        let Handlers { claims, by_id, .. } = &mut self.handlers;
        let is_inside = |waiter: u64| {
            let callers = by_id.get(&waiter).and_then(|waiter| waiter.progress.callers.as_ref());
            callers.is_some_and(|callers| callers.claims.contains(&(claim.token, call)))
        };
        let contest = claims.contests.get_mut(&key(&caller.start)).expect("it holds a claim");
        self.queues.charge(LOOK_COST * contest.befriend(caller.id, is_inside));
        self.wake_next(&caller.start);
    }

    /// A call back runs inside its caller, so what it has used or gained stays claimed for as long as the caller's own.
    fn bequeath(&mut self, caller: u64, used: &Uses, gained: &Items, cx: &Context) {
        let handler = self.handlers.by_id.get_mut(&caller).expect("it waits");
        let mut claim = Claim::clone(handler.progress.claim.as_ref().expect("it holds a claim"));
        if !used.0.is_subset(&claim.uses.0) || !gained.is_empty() {
            claim.uses.join(used);
            claim.gained.add(gained);
            let claim = Some(Arc::new(claim));
            self.handlers.claims.replace(handler, claim.clone());
            // If its own turn waits meanwhile, this may have closed a circle.
            let is_waiting = handler.is_waiting();
            self.log_claim(caller, claim, cx);
            if is_waiting {
                self.wake(caller, RUN_AGAIN);
            }
        }
    }

    /// Gives a handler the claim that its turn has earned, or none.
    #[inline]
    pub(super) fn set_claim(&mut self, handler: &mut Handler, claim: Option<Arc<Claim>>) {
        if (claim.is_some() || handler.progress.claim.is_some()) && self.handlers.claims.replace(handler, claim) {
            self.wake_next(&handler.start);
        }
    }

    fn wake_next(&mut self, start: &Start) {
        let (contests, key) = (&mut self.handlers.claims.contests, key(start));
        let Some(contest) = contests.get_mut(&key) else { return };
        let (next, looks) = contest.wake_next();
        if contest.is_over() {
            contests.remove(&key);
        }
        self.queues.charge(LOOK_COST * looks);
        if let Some(next) = next {
            self.queues.push_resume(self.scripts.kinds[start.kind as usize].queue, next, RUN_AGAIN);
        }
    }

    /// Puts a handler whose turn is undone in its object's line, or fails it.
    pub(super) fn wait_in_line(&mut self, handler: &mut Handler, want: Want, cx: &mut Context) -> Lived {
        self.let_lapse(handler);
        let contest = self.contest(handler).filter(|_| self.is_in_circle(handler, &want));
        if contest.is_some_and(|contest| handler.recall.dispute(contest.items_in_the_way(&want))) {
            if let Some(Opening { wait, .. }) = handler.recall.opening.as_deref_mut()
                && let Awaited::Trade { give, take, .. } = &wait.on
                && let Err(error) = check_undisputed(&handler.recall.disputed, &handler.start, [give, take])
            {
                wait.on = Awaited::Turn(Err(error));
            }
            self.reopen(handler, cx);
            return (true, 0);
        }
        if let Err(error) = self.may_suspend(handler).and_then(|()| self.may_wait(handler, &want)) {
            self.end_waiter(handler, error, cx);
            return (false, 0);
        }
        self.witness(handler, cx, || Move::Waits(want.uses.clone()));
        let contest = self.handlers.claims.contests.entry(key(&handler.start)).or_default();
        // Its vote holds another's items, which must not stay held for as long as a claim may last.
        let is_brief = contest.blockers(&want).next().is_some() && contest.blockers(&want).all(|it| it & LAPSING != 0);
        contest.wait(handler.id, want, cx.link.now);
        if is_brief {
            contest.yielded.push(handler.id);
        } else {
            self.drop_calls(handler, cx);
        }
        // One that has already waited with no changes in hand has no place to keep.
        if handler.draft.is_none() && handler.notes.is_empty() {
            self.keep_place(handler);
        }
        self.note_counts(handler);
        self.handlers.precedents.begin(handler);
        self.log_start(handler, cx);
        self.handlers.firings.begin(handler);
        let patience_ms = self.patience_ms(handler, cx);
        let standing = &mut handler.draft.get_or_insert_default().standing;
        standing.is_waiting = true;
        if let Some(patience_ms) = patience_ms {
            let gives_up_ms = *standing.gives_up_ms.get_or_insert(self.clock_ms + patience_ms);
            self.handlers.deadlines.insert((gives_up_ms, handler.id, RUN_AGAIN));
        }
        self.wake_next(&handler.start);
        (true, 0)
    }

    pub(super) fn drop_calls(&mut self, handler: &mut Handler, cx: &mut Context) {
        self.drop_spare_trades(&mut handler.recall, cx);
        handler.recall.forget_calls(|_| true);
    }

    /// Whether a handler could still be refused, and its caller will have given up within this time.
    fn is_due_within(&self, handler: &Handler, span: Micros) -> bool {
        let is_due = |due_ms: u64| due_ms < self.clock_ms + span / MS;
        !handler.progress.had_effect && handler.start.origin.is_some() && handler.due_ms.is_some_and(is_due)
    }

    /// How long a handler may wait in a line. One that has had an effect must finish.
    fn patience_ms(&self, handler: &Handler, cx: &mut Context) -> Option<u64> {
        let timeout_ms = handler.progress.callers.as_ref().map(|callers| u64::from(callers.timeout_ms));
        let patience_ms = || timeout_ms.map_or(limits::LOCK_WAIT_MS, |ms| cx.link.random.u64(ms / 4..=ms / 2));
        (!handler.progress.had_effect).then(patience_ms)
    }

    fn is_in_circle(&self, handler: &Handler, want: &Want) -> bool {
        handler.progress.claim.is_some() && self.contest(handler).is_some_and(|it| it.would_deadlock(handler.id, want))
    }

    fn may_wait(&self, handler: &Handler, want: &Want) -> Result<(), Error> {
        let (id, Some(contest)) = (&handler.start.event.object, self.contest(handler)) else { return Ok(()) };
        if self.is_in_circle(handler, want) {
            let advice = "read each key before the first call, write or trade, or use world.lock";
            return Err(Code::Conflict.because(format!("two handlers of {id} each need what the other has; {advice}")));
        }
        // With no margin, a line that is always full would serve each caller just as it gives up.
        if !contest.is_in_line(handler.id) && self.is_due_within(handler, 2 * contest.expected_wait()) {
            return Err(too_many(id));
        }
        Ok(())
    }

    /// Nothing was wrong with a script that is only refused, so its log gets no line.
    fn end_waiter(&mut self, handler: &mut Handler, error: Error, cx: &mut Context) {
        match handler.start.origin {
            Some(_) if error.code == Code::Overloaded => {
                self.count_refusal(&error, cx);
                self.end(handler, Err(error), cx);
            }
            _ => self.fail(handler, error, None, cx),
        }
    }

    /// The line has woken a handler, or its patience has run out.
    pub(super) fn leave_or_run(&mut self, handler: &mut Handler, engine: &mut Engine, cx: &mut Context) -> Lived {
        let Some(standing) = handler.draft.as_ref().map(|it| &it.standing).filter(|it| it.is_waiting) else {
            return (true, 0);
        };
        let contest = self.handlers.claims.contests.get_mut(&key(&handler.start)).expect("it is in the line");
        if !contest.confirm(handler.id) {
            if standing.gives_up_ms.is_some_and(|ms| ms <= self.clock_ms) {
                let message = format!("another handler of {} has kept what this one needs", handler.start.event.object);
                self.fail(handler, Code::Conflict.because(message), None, cx);
                return (false, 0);
            }
            self.drop_calls(handler, cx);
            self.wake_next(&handler.start);
            return (true, 0);
        }
        let turn_time = contest.turn_time();
        if self.is_due_within(handler, 2 * turn_time) {
            self.end_waiter(handler, too_many(&handler.start.event.object), cx);
            return (false, 0);
        }
        handler.draft.iter_mut().for_each(|draft| draft.standing.is_waiting = false);
        let lived = self.run_with_precedence(handler, engine, cx);
        if handler.draft.is_some() && !handler.is_waiting() {
            self.wake_next(&handler.start);
        }
        lived
    }

    /// Runs an undone turn again, once it has the claim that lapses, if it wants one.
    pub(super) fn run_with_precedence(
        &mut self,
        handler: &mut Handler,
        engine: &mut Engine,
        cx: &mut Context,
    ) -> Lived {
        if let Some(mut uses) = handler.draft.as_ref().and_then(|draft| draft.standing.precedence.clone()) {
            uses.add(Part::Precedence, Mode::Changes);
            let callers = self.enclosing(handler);
            let want = handler.want(uses, true, &callers);
            let contest = self.handlers.claims.contests.entry(key(&handler.start)).or_default();
            if contest.is_blocked(handler.id, &want) {
                self.drop_spare_trades(&mut handler.recall, cx);
                return self.wait_in_line(handler, want, cx);
            }
            contest.hold(handler.id | LAPSING, &want.uses);
            contest.leave(handler.id, Some(cx.link.now));
            self.witness(handler, cx, || handler.claims(&want, &callers, None, &[]));
            self.witness(handler, cx, || Move::Leaves);
            let draft = handler.draft.as_mut().expect("just seen");
            let lapses_ms = self.clock_ms + (2 * draft.waited_ms + MARGIN_MS).min(limits::DEFAULT_TIMEOUT_MS.into());
            self.handlers.deadlines.insert((lapses_ms, handler.id, NO_TICKET));
            (draft.standing.precedence, draft.standing.lapsing) = (None, Some((want.uses, lapses_ms)));
        }
        self.run_again(handler, engine, cx)
    }

    /// Ends a handler's claim that lapses, if it has one.
    pub(super) fn let_lapse(&mut self, handler: &mut Handler) {
        if let Some((uses, lapses_ms)) = handler.draft.as_mut().and_then(|draft| draft.standing.lapsing.take()) {
            self.handlers.deadlines.remove(&(lapses_ms, handler.id, NO_TICKET));
            let contest = self.handlers.claims.contests.get_mut(&key(&handler.start)).expect("it holds a claim");
            contest.release(handler.id | LAPSING, &uses);
            // They run now with their votes, or drop them.
            std::mem::take(&mut contest.yielded).into_iter().for_each(|rival| self.wake(rival, RUN_AGAIN));
            self.wake_next(&handler.start);
        }
    }

    /// A draft is over.
    pub(super) fn leave_contest(&mut self, handler: &mut Handler, cx: &mut Context) {
        if let Some(gives_up_ms) = handler.draft.as_ref().and_then(|draft| draft.standing.gives_up_ms) {
            self.handlers.deadlines.remove(&(gives_up_ms, handler.id, RUN_AGAIN));
        }
        if self.handlers.claims.are_on(&handler.start) {
            let contest = self.handlers.claims.contests.get_mut(&key(&handler.start)).expect("just seen");
            if contest.leave(handler.id, (!handler.is_waiting()).then_some(cx.link.now)) {
                self.witness(handler, cx, || Move::Leaves);
                self.wake_next(&handler.start);
            }
            self.let_lapse(handler);
        }
    }

    fn witness(&self, handler: &Handler, cx: &mut Context, what: impl FnOnce() -> Move) {
        cx.link.witness.note_move(((self.shard, self.reign), handler.id), &handler.start, cx.link.unix_ms, what);
    }
}

impl Handler {
    fn has_claim(&self) -> bool {
        self.progress.claim.is_some() || self.draft.as_ref().is_some_and(|draft| draft.standing.lapsing.is_some())
    }

    fn claims(&self, want: &Want, callers: &[u64], ahead: Option<&Ahead>, calls: &[(Ticket, Call)]) -> Move {
        let (uses, calls) = (want.uses.clone(), calls.iter().map(|(_, call)| call.clone()).collect());
        let (had_claim, is_called_back) = (self.has_claim(), !callers.is_empty());
        Move::Claims { uses, had_claim, is_called_back, ahead: ahead.cloned(), calls }
    }

    fn want(&self, uses: Uses, would_claim: bool, callers: &[u64]) -> Want {
        let friends = [self.id].iter().chain(callers).flat_map(|id| [*id, id | LAPSING]).collect();
        Want { uses, enclosing: Vec::new(), friends, queues: would_claim && !self.has_claim() && callers.is_empty() }
    }
}
