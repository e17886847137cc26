//! Whether a subscription pays: its updates must cost less than the fetches that they save.
//!
//! Costs are in bytes of frame, or in the work that as many would take.

use lanternfall_model::Micros;

/// A fetch also makes its reader wait, so it is priced at about twice its work.
const FETCH_COST: u32 = 8 << 10;
const MESSAGE_COST: u32 = 448;
/// A subscription that has saved nothing yet ends after this much, if its updates come twice too fast for its reads.
const TRIAL_COST: u32 = FETCH_COST / 6;
/// Copying a body is this much cheaper than sending it.
const COPIES_PER_SENDING: usize = 8;
/// A subscription keeps what its reads have saved, up to this much. So one long gap between frequent reads does not end it.
const MOST_SAVED: u32 = 3 * FETCH_COST;

#[derive(Clone, Copy)]
pub struct Worth {
    /// What its reads have saved, less what its updates had cost until the last read. It counts the next read too.
    saved: u32,
    /// Of the updates since the last read.
    unread_cost: u32,
    /// How long its updates took to cost as much as a fetch, when they last ended a subscription.
    pays_within: u32,
    /// Between reads with no subscription, of which each counts twice as much as the one before. 0 if it is not known.
    mean_gap: u32,
}

/// What it has taken to bring one update into a replica.
#[derive(Clone, Copy)]
pub struct Carriage {
    pub sent_bytes: usize,
    pub copied_bytes: usize,
}

impl Worth {
    pub const UNKNOWN: Worth = Worth { saved: FETCH_COST, unread_cost: 0, pays_within: u32::MAX, mean_gap: 0 };

    /// Says whether a subscription would pay for reads that come as they lately have. `gap` is the time since the last.
    #[inline]
    pub fn note_read(&mut self, gap: Micros, is_subscribed: bool) -> bool {
        let left = self.saved.saturating_sub(std::mem::take(&mut self.unread_cost));
        if is_subscribed {
            self.saved = (left + FETCH_COST).min(MOST_SAVED);
            return true;
        }
        // A longer silence says no more, and would be remembered for long.
        let gap = gap.min(self.pays_within.saturating_mul(4).into()) as u32;
        self.saved = FETCH_COST;
        self.mean_gap = if self.mean_gap == 0 { gap } else { self.mean_gap.midpoint(gap) };
        self.mean_gap <= self.pays_within
    }

    /// Says whether the subscription still pays. `gap` is the time since the last read.
    #[inline]
    pub fn note_update(&mut self, Carriage { sent_bytes, copied_bytes }: Carriage, gap: Micros) -> bool {
        // A fetch would have to bring these changes too, once, so only the earlier updates count.
        let (spent, gap) = (self.unread_cost.saturating_add(MESSAGE_COST), gap.min(u32::MAX.into()) as u32);
        self.unread_cost = spent.saturating_add((sent_bytes + copied_bytes / COPIES_PER_SENDING) as u32);
        if spent < TRIAL_COST {
            return true;
        }
        let pays_within = u32::try_from(u64::from(gap) * u64::from(FETCH_COST) / u64::from(spent)).unwrap_or(u32::MAX);
        let fails_trial = self.saved == FETCH_COST && self.mean_gap / 2 > pays_within;
        let pays = spent <= self.saved && !fails_trial;
        if !pays {
            self.pays_within = pays_within;
            self.mean_gap = self.mean_gap.max(gap);
        }
        pays
    }
}
