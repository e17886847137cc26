//! Keeps a client's read from showing a change without a purchase that was answered before it.
//!
//! A purchase is answered before the buyer's owner hears the verdict, so a read waits for the holds that it finds. It does
//! not wait for later ones, or it would never end where purchases overlap. That is right unless the read is *overtaken*: a
//! later hold is still undecided, and a change that began after that hold has landed. Such a read waits once more, and its
//! object takes no new hold meanwhile. Writes never wait.

use crate::ledger::{Effect, Hold};
use lanternfall_model::{MS, Map, Micros, Name};

/// A verdict that takes longer may need a failed server, which the object's other trades do not.
const CLOSED_FOR: Micros = 250 * MS;

#[derive(Default)]
struct Doubt {
    reads: usize,
    /// The revision at which the newest of its changes began. A trade begins with its hold.
    last_change: u64,
    closed_until: Micros,
}

/// The objects at which clients' reads wait for verdicts.
#[derive(Default)]
pub struct Doubts(Map<Name, Doubt>);

impl Doubts {
    pub fn begin_read(&mut self, id: &Name) {
        self.0.entry(id.clone()).or_default().reads += 1;
    }

    pub fn end_read(&mut self, id: &Name) {
        let doubt = self.0.get_mut(id).expect("the read has begun");
        (doubt.reads, doubt.closed_until) = (doubt.reads - 1, 0);
        if doubt.reads == 0 {
            self.0.remove(id);
        }
    }

    /// `revision` is the one that the effect will have.
    #[inline]
    pub fn note(&mut self, effect: &Effect, revision: u64) {
        let (id, began) = match effect {
            _ if self.0.is_empty() => return,
            Effect::State { id, .. }
            | Effect::Supply { id, .. }
            | Effect::Commit { id, .. }
            | Effect::Trade { id, .. } => (id, revision),
            Effect::Release { id, hold, committed: true } => (id, *hold),
            _ => return,
        };
        if let Some(doubt) = self.0.get_mut(id) {
            doubt.last_change = doubt.last_change.max(began);
        }
    }

    /// Whether a read must not show the object while it has these holds.
    pub fn is_overtaken(&self, id: &Name, holds: &[Hold]) -> bool {
        holds.first().is_some_and(|oldest| oldest.number < self.0[id].last_change)
    }

    pub fn close(&mut self, id: &Name, now: Micros) {
        let doubt = self.0.get_mut(id).expect("the read has begun");
        if doubt.closed_until <= now {
            doubt.closed_until = now + CLOSED_FOR;
        }
    }

    /// Whether a trade must try again later.
    #[inline]
    pub fn is_closed(&self, id: &Name, now: Micros) -> bool {
        !self.0.is_empty() && self.0.get(id).is_some_and(|doubt| now < doubt.closed_until)
    }
}
