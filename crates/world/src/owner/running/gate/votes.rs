//! The votes that a handler has gathered before its turn could stand.
//!
//! A vote reserves items, so it lapses if no turn takes it soon, and is dropped if an older handler needs those items. If each
//! waiter then asked again only when it was first, the line would move once in a round trip. So they all ask again together.

use super::line::Who;
use super::want::{Keeps, Need};
use super::{Key, LOOK_COST};
use crate::context::Context;
use crate::owner::Owner;
use crate::owner::running::drafts::Obstacle;
use crate::owner::running::handlers::Handler;

#[derive(Clone, Copy, Default, PartialEq)]
pub enum Vote {
    #[default]
    Good,
    /// An older handler could still use the party, so only a yes counts.
    AskedEarly,
    /// It is to be dropped when its handler is next tested.
    Void,
    Lapsed,
}

impl Handler {
    pub(super) fn vote(&self) -> Vote {
        self.draft.as_ref().map_or(Vote::Good, |draft| draft.seat.vote)
    }

    /// Its undone turn has lost its vote.
    pub fn note_lapsed_vote(&mut self) {
        if self.reach_rank().is_some() {
            self.draft().seat.vote = Vote::Lapsed;
        }
    }
}

impl Owner {
    /// A holder's count waits for verdicts, and those of its waiters' trades would only come after it. They must drop their votes.
    /// The same goes for a handler with a reach.
    pub(in crate::owner) fn test_voters_behind(&mut self, holder: &Handler) {
        if holder.held_counts().next().is_none() {
            return;
        }
        let is_voter = |rival: &&Handler| holder.held_counts().any(|id| rival.keeps_vote_on(id));
        let voters = Vec::from_iter(self.handlers_of(&holder.start.event.object).filter(is_voter).map(|it| it.id));
        self.schedule.queues.charge(LOOK_COST * self.handlers_of(&holder.start.event.object).count());
        for voter in voters {
            let waiter = self.running.handlers.get_mut(voter);
            if holder.reach_rank().is_some() && waiter.obstacle() == Some(Obstacle::Gate) {
                waiter.draft().seat.vote = Vote::Void;
            }
            self.test_waiter(voter);
        }
    }

    /// For a waiter that is about to be tested.
    pub(super) fn drop_void_vote(&mut self, id: u64, cx: &mut Context) {
        if self.running.handlers.by_id[&id].vote() == Vote::Void {
            self.with_handler(id, |owner, waiter| {
                owner.drop_calls(waiter, cx);
                waiter.draft().seat.vote = Vote::Good;
            });
        }
    }

    /// A waiter's way is free. If it must ask for its vote again, so do all the others that wait in rank.
    pub(super) fn vote_again_with(&mut self, key: &Key, first: u64, cx: &mut Context) {
        if self.running.handlers.by_id[&first].vote() != Vote::Lapsed {
            return;
        }
        let line = &self.gates().by_object[key].line;
        let in_rank = Vec::from_iter(line.iter().filter_map(|(_, waiter)| match (&waiter.who, &waiter.need) {
            (Who::Handler(id), Need::Turn { keeps: Keeps::Rank, .. }) => Some(*id),
            _ => None,
        }));
        self.schedule.queues.charge(LOOK_COST * in_rank.len());
        for id in in_rank {
            let must_ask = self.with_handler(id, |owner, waiter| {
                let must_ask = waiter.vote() == Vote::Lapsed || waiter.recall.has_live_trade();
                if must_ask {
                    owner.drop_calls(waiter, cx);
                    waiter.draft().seat.vote = Vote::Good;
                }
                must_ask
            });
            if must_ask && id != first {
                self.wake_waiter(id);
            }
        }
    }
}
