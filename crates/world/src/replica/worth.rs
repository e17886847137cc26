//! Whether a subscription pays: its updates between two reads must cost less than the fetch that they save.
//!
//! Costs are in bytes of frame, or in the work that as many would take.

use lanternfall_model::Micros;

/// A fetch also makes its reader wait, so it is priced at about twice its work.
const FETCH_COST: usize = 8 << 10;
const MESSAGE_COST: usize = 256;
/// Copying a body is this much cheaper than sending it.
const COPIES_PER_SENDING: usize = 8;
/// A subscription keeps what its reads have saved, up to so many fetches. So one long gap between frequent reads does not end it.
const FETCHES_SAVED: usize = 2;

#[derive(Clone, Copy)]
pub struct Worth {
    /// What its reads have saved, less what its updates have cost. It counts the next read too.
    balance: u32,
    /// How soon after a read the updates last used up that balance.
    pays_within: u32,
}

impl Worth {
    pub const UNKNOWN: Worth = Worth { balance: FETCH_COST as u32, pays_within: u32::MAX };

    /// Says whether a subscription would have paid for a read that comes this long after the last.
    #[inline]
    pub fn note_read(&mut self, gap: Micros, is_subscribed: bool) -> bool {
        let kept = if is_subscribed { self.balance as usize } else { 0 };
        self.balance = (kept + FETCH_COST).min((FETCHES_SAVED + 1) * FETCH_COST) as u32;
        gap <= self.pays_within.into()
    }

    /// Says whether the subscription still pays. `gap` is the time since the last read.
    #[inline]
    pub fn note_update(&mut self, Carriage { sent_bytes, copied_bytes }: Carriage, gap: Micros) -> bool {
        // A fetch would have to bring these changes too, once.
        let pays = self.balance as usize >= MESSAGE_COST;
        let cost = MESSAGE_COST + sent_bytes + copied_bytes / COPIES_PER_SENDING;
        self.balance = (self.balance as usize).saturating_sub(cost) as u32;
        if !pays {
            self.pays_within = gap.min(u32::MAX.into()) as u32;
        }
        pays
    }
}

/// What it has taken to bring one update into a replica.
#[derive(Clone, Copy)]
pub struct Carriage {
    pub sent_bytes: usize,
    pub copied_bytes: usize,
}
