//! What one run of a turn leaves to the next, so that running again costs no second round trip.
//!
//! No view is kept. The node's replica is at least as new, so the next run reads it again and gets a true age. It only
//! needs to know when the first run asked, and since when it may ignore holds: one of them may be its own trade's.

use super::Owner;
use super::handlers::{Frame, Handler};
use super::turn::Actions;
use super::waits::NO_TICKET;
use crate::context::Context;
use crate::ledger::Awaited;
use lanternfall_model::{Code, Error};
use lanternfall_script::{Query, Ticket};

const REHEARSALS: u8 = 2;

/// A read or a trade, and how far it had come.
pub struct Asked {
    timeout_ms: u64,
    pub on: Awaited,
    /// Its deadline, if it was still waiting.
    pub due_ms: Option<u64>,
    pub failure: Option<Error>,
}

#[derive(Default)]
pub struct Recall {
    pub seed: Option<u64>,
    /// The sleep or lock whose end began this turn, if the handler was waiting for nothing else.
    pub opening: Option<Ticket>,
    /// A first trade that the script has been told of. It commits with this turn, or not at all.
    pub trade: Option<u64>,
    /// How many runs have been undone because their branches overtook each other. It outlasts a turn, since running
    /// one again may mean starting the whole handler again.
    pub rehearsals: u8,
    /// This run's, in order.
    asked: Vec<Asked>,
    /// Earlier runs', the next one last.
    spare: Vec<Asked>,
}

impl Recall {
    /// Notes a call that has its answer, unless asking anew would do as well.
    #[inline]
    pub fn note(&mut self, timeout_ms: u64, on: Awaited, failure: Option<&Error>) {
        let is_read = matches!(on, Awaited::Read { .. });
        let failure = failure.filter(|error| !is_read || error.code != Code::NotFound).cloned();
        let is_plain =
            matches!(on, Awaited::Read { query: Query::State(_) | Query::States(_), max_age_ms: Some(_), .. });
        if failure.is_some() || !is_plain {
            self.asked.push(Asked { timeout_ms, on, due_ms: None, failure });
        }
    }

    /// Takes an earlier run's call, and adds the search to `cost`. If it had another timeout, its deadline does not count.
    #[inline]
    pub fn take(&mut self, timeout_ms: u64, cost: &mut u64, is_same: impl Fn(&Awaited) -> bool) -> Option<Asked> {
        let mut fits = |asked: &Asked, is_exact: bool| {
            *cost += 20;
            let timed_out = asked.failure.as_ref().is_some_and(|error| error.code == Code::Timeout);
            (if is_exact { asked.timeout_ms == timeout_ms } else { !timed_out }) && is_same(&asked.on)
        };
        let found = [true, false].into_iter().find_map(|exact| self.spare.iter().rposition(|asked| fits(asked, exact)));
        let asked = self.spare.remove(found?);
        Some(Asked { due_ms: asked.due_ms.filter(|_| asked.timeout_ms == timeout_ms), ..asked })
    }

    /// Whether a branch that waits for a read holds up the others. That is slow, but needs no further run.
    pub fn reads_in_order(&self) -> bool {
        self.rehearsals >= REHEARSALS
    }

    pub fn bytes(&self) -> usize {
        size_of::<Asked>() * (self.asked.len() + self.spare.len())
    }

    #[inline]
    pub fn forget(&mut self) {
        (self.asked, self.spare, self.opening) = (Vec::new(), Vec::new(), None);
    }
}

impl Owner {
    /// Undoes a turn whose frame is gone, and keeps its calls for the next run.
    pub(super) fn set_aside(&mut self, handler: &mut Handler, actions: &Actions) {
        let recall = &mut handler.recall;
        if let Some(number) = recall.trade.take() {
            recall.asked.push(Asked { timeout_ms: 0, on: self.trades.awaited(number), due_ms: None, failure: None });
        }
        for wait in std::mem::take(&mut handler.progress.waits) {
            self.handlers.deadlines.remove(&(wait.due_ms, handler.id, wait.ticket));
            if let Awaited::Trade { number, .. } = wait.on {
                self.trades.hand_to(number, handler.id, NO_TICKET);
            }
            if let Awaited::Read { .. } | Awaited::Trade { .. } = wait.on {
                recall.asked.push(Asked {
                    timeout_ms: wait.timeout_ms,
                    on: wait.on,
                    due_ms: Some(wait.due_ms),
                    failure: None,
                });
            }
        }
        recall.spare.extend(recall.asked.drain(..).rev());
        (handler.progress.offer_used, handler.frame) = (false, Frame::Dropped);
        self.release_locks(handler, actions.locks_before);
    }

    /// Drops the trades that this run has not made again. Their holds could keep it waiting.
    #[inline]
    pub(super) fn drop_spare_trades(&mut self, recall: &mut Recall, cx: &mut Context) {
        recall.spare.retain(|asked| match asked {
            Asked { on: Awaited::Trade { number, .. }, failure: None, .. } => {
                self.abort_trade(*number, cx);
                false
            }
            _ => true,
        });
    }
}
