//! Whether a subscription pays: its updates between two reads must cost less than the fetch that they save.
//!
//! Costs are in bytes of frame, or in the work that as many would take.

use lanternfall_model::Micros;

/// A fetch also makes its reader wait, so it is priced at about twice its work.
const FETCH_COST: usize = 8 << 10;
const MESSAGE_COST: usize = 256;
/// Comparing a body at one end and copying it at the other is this much cheaper than sending it.
const COPIES_PER_SENDING: usize = 8;

#[derive(Clone, Copy)]
pub struct Worth {
    /// Of the updates since the last read.
    unread_cost: u32,
    /// How soon after a read the updates last cost as much as a fetch.
    pays_within: u32,
}

impl Worth {
    pub const UNKNOWN: Worth = Worth { unread_cost: 0, pays_within: u32::MAX };

    /// Says whether a subscription would have paid for a read that comes this long after the last.
    #[inline]
    pub fn note_read(&mut self, gap: Micros) -> bool {
        self.unread_cost = 0;
        gap <= self.pays_within.into()
    }

    /// Says whether the subscription still pays. `gap` is the time since the last read.
    #[inline]
    pub fn note_update(&mut self, sent_bytes: usize, body_bytes: usize, gap: Micros) -> bool {
        let work = body_bytes / COPIES_PER_SENDING;
        self.unread_cost = self.unread_cost.saturating_add((MESSAGE_COST + sent_bytes + work) as u32);
        // A fetch would have to bring these changes too, once.
        let pays = self.unread_cost as usize <= FETCH_COST + sent_bytes + work;
        if !pays {
            self.pays_within = gap.min(u32::MAX.into()) as u32;
        }
        pays
    }
}
