//! What one creator's work costs in a shard: the core's time, and the traffic that it causes.
//!
//! Time is spent here, so turns share it out. Traffic is mostly paid for elsewhere: a logged byte crosses the switches, is written
//! by every member, and returns in snapshots. A creator could fill other machines that way while its own queue stayed short.
//! So while the node's `intake` names a share, a creator's traffic must keep to it, and one who is ahead of it *rests*.

use lanternfall_model::{MS, Micros, SECOND};

/// A queue is long if its usual works would take this long, beside its rivals'. In the engine's units of about a nanosecond.
const LONG_WORK: u64 = 250_000_000;
/// A message costs about as much as this many logged bytes, however little it holds.
pub const MESSAGE_BYTES: i64 = 64;
/// The throttle counts clients' requests, so each comes with this much traffic paid for.
pub const PREPAID_BYTES: i64 = 1 << 10;
/// How far ahead of its share a creator may get before it rests.
const CREDIT: Micros = SECOND;
/// Further debt is forgiven, so that one large turn does not time a creator's clients out.
const LONGEST_REST: Micros = 1_500 * MS;

#[derive(Default)]
pub struct Account {
    /// What its latest works have cost in all, and how many those were.
    spent: u64,
    served: u64,
    /// Whether its last work was done in one turn, and whether its present work has needed more.
    pub is_light: bool,
    is_cut_short: bool,
    /// When its share will have covered its traffic so far.
    paid_at: Micros,
}

impl Account {
    pub fn new(is_light: bool) -> Account {
        Account { is_light, ..Account::default() }
    }

    /// Whether its share has covered all its traffic.
    pub fn is_paid(&self, now: Micros) -> bool {
        self.paid_at <= now
    }

    #[inline]
    pub fn count_served(&mut self) {
        self.served += 1;
    }

    pub fn end_turn(&mut self, spent: u64, has_more: bool) {
        self.spent += spent;
        if self.spent > LONG_WORK {
            (self.spent, self.served) = (self.spent / 2, self.served / 2);
        }
        (self.is_light, self.is_cut_short) = (!self.is_cut_short && !has_more, has_more);
    }

    #[inline]
    pub fn would_take_long(&self, works: usize) -> bool {
        works as u64 * self.spent > LONG_WORK * self.served.max(1)
    }

    /// `share` is in bytes a second. Work that causes less than was prepaid has negative `bytes`.
    ///
    /// Enough greedy creators would fill any machine with their shares. So a rest is longer for each of the `others` that are
    /// resting already, and a crowd of them gets only a few shares in all.
    pub fn charge_traffic(&mut self, bytes: i64, share: f64, others: usize, now: Micros) {
        let span = (bytes as f64 * SECOND as f64 / share) as i64;
        let paid_at = self.paid_at.max(now).saturating_add_signed(span);
        let (new_debt, others) = (paid_at.saturating_sub(self.paid_at.max(now + CREDIT)), others as u64);
        self.paid_at = (paid_at + others * new_debt).min(now + CREDIT + (1 + others) * LONGEST_REST);
    }

    /// Whether it rests, or has only just ended a rest.
    #[inline]
    pub fn is_paced(&self, now: Micros) -> bool {
        self.paid_at > now + CREDIT / 2
    }

    #[inline]
    pub fn rests_until(&self, now: Micros) -> Option<Micros> {
        (self.paid_at > now + CREDIT).then(|| self.paid_at - CREDIT)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The traffic of a creator who causes `bytes` in every millisecond of a minute in which it does not rest.
    fn per_second(bytes: i64, share: f64) -> i64 {
        let (mut account, mut total) = (Account::default(), 0);
        for now in (0..60 * SECOND).step_by(MS as usize) {
            if account.rests_until(now).is_none() {
                account.charge_traffic(bytes, share, 0, now);
                total += bytes;
            }
        }
        total / 60
    }

    #[test]
    fn a_greedy_creator_gets_its_share_and_a_modest_one_all_that_it_wants() {
        assert_eq!(per_second(900, 1e6), 900_000);
        for bytes in [2_000, 200_000] {
            assert!((1_000_000..1_020_000).contains(&per_second(bytes, 1e6)), "{bytes}");
        }
    }
}
