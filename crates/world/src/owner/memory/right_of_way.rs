//! Who goes on when a creator's chains of calls have filled its share of passing memory, and each waits for the others'.
//!
//! In each shard the creator's deepest call has the *right of way*, and of two the older. It needs no shallower call in order
//! to end, unless it waits in an object's line. Then that object's holders borrow the right, and lend it to their own calls
//! (`front::lending`). So some chain always moves, and frees its memory for the next.
//!
//! Whoever has the right may take the part of the reserve that the shares leave free, and no more.

use crate::ledger::Origin;
use crate::owner::Owner;
use lanternfall_model::{Map, Micros, Name, Set};
use std::cell::RefCell;
use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::rc::Rc;

/// A handler's depth and id. The least has the right.
pub type Rank = (Reverse<u8>, u64);

type Ranks = Rc<RefCell<BTreeSet<(u64, Rank)>>>;

/// A handler's row among the ranks, for as long as it lives.
pub struct Ranked {
    ranks: Ranks,
    pub row: (u64, Rank),
}

impl Drop for Ranked {
    fn drop(&mut self) {
        self.ranks.borrow_mut().remove(&self.row);
    }
}

#[derive(Default)]
pub struct RightOfWay {
    /// After their payers' queues: the callees that hold passing memory, and other handlers that have lacked room.
    ranks: Ranks,
    /// The handlers that have borrowed the right in this shard.
    pub borrowers: Set<u64>,
    /// The letters that their senders have lent it to, by session and number, and until when.
    pub lent: Map<(u64, u64), Micros>,
}

impl RightOfWay {
    pub fn enter(&self, row: (u64, Rank)) -> Box<Ranked> {
        self.ranks.borrow_mut().insert(row);
        Box::new(Ranked { ranks: self.ranks.clone(), row })
    }

    pub fn is_lent_to(&self, origin: Option<&Origin>) -> bool {
        origin.is_some_and(|origin| self.lent.contains_key(&(origin.session, origin.seq)))
    }
}

impl Owner {
    pub(in crate::owner) fn first_rank_of(&self, payer: &Name) -> Option<Rank> {
        let queue = self.schedule.queues.position_of(payer)? as u64;
        let first = self.memory.right_of_way.ranks.borrow().range((queue, (Reverse(u8::MAX), 0))..).next().copied();
        first.filter(|(found, _)| *found == queue).map(|(_, rank)| rank)
    }

    /// For work that is under way. A call that has not begun has the id `u64::MAX`.
    #[cold]
    pub(in crate::owner) fn has_right_of_way(&self, payer: &Name, rank: Rank, origin: Option<&Origin>) -> bool {
        let (right, (Reverse(depth), id)) = (&self.memory.right_of_way, rank);
        let is_first =
            self.first_rank_of(payer).map_or(depth > 0, |first| rank == first || (depth > 0 && rank < first));
        (is_first || right.borrowers.contains(&id) || right.is_lent_to(origin)) && self.is_near_passing_share(payer)
    }
}
