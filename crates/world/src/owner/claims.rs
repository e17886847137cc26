//! Makes an object's handlers act as if they ran one at a time, though they wait.
//!
//! A handler whose turn ends in a wait, with code ahead that may touch its object again, *claims* what it has used. No
//! other turn may end while it clashes with a claim: it is undone, waits in the object's line, and runs again. So the
//! holder might as well have run whole at its last turn. Claims are logged with the handler's progress.
//!
//! This file keeps who holds what. `ruling` judges each turn, and `line` keeps those that must wait. `callers` lets a call
//! back pass its caller's claim, and `precedence` gives one that *lapses* to a draft that keeps being outdated.

mod callers;
mod line;
mod precedence;
mod ruling;

pub use line::check_undisputed;
pub use ruling::Ruling;

use super::Owner;
use super::contest::{Contest, Want};
use super::handlers::Handler;
use super::waits::RUN_AGAIN;
use crate::context::Context;
use crate::ledger::{Claim, Start, Uses};
use crate::witness::Move;
use lanternfall_model::{Items, Map, Name};
use lanternfall_script::{Ahead, Call, Ticket};
use std::sync::Arc;

/// Sets a handler's claim that lapses apart from its other one.
const LAPSING: u64 = 1 << 63;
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
    /// When it gives up, if it may.
    gives_up_ms: Option<u64>,
    /// What it will claim for a while, before it runs again.
    pub precedence: Option<Uses>,
    lapsing: Option<(Uses, u64)>,
}

fn key(start: &Start) -> (Name, u32) {
    (start.event.object.clone(), start.life)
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

impl Owner {
    fn contest(&self, handler: &Handler) -> Option<&Contest> {
        self.handlers.claims.contests.get(&key(&handler.start))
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
