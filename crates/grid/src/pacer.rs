//! When a client's links may next be written to.
//!
//! Each round of writes is paid for in time. A client that has been idle has some in hand, so a lone request and all
//! that it causes never wait. Under load the gap settles at what one round costs, and all connections share each round.

use lanternfall_model::{MS, Micros, SECOND};

const SAVED_MAX: Micros = 10 * MS;
/// Below this many bytes a microsecond, only the packets are paid for.
const BUSY_RATE: u64 = 1;

pub struct Pacer {
    gap: Micros,
    packets_per_s: u64,
    paid_until: Micros,
}

impl Pacer {
    pub fn new(gap: Micros, packets_per_s: u64) -> Pacer {
        Pacer { gap, packets_per_s: packets_per_s.max(1), paid_until: 0 }
    }

    pub fn next_round(&self) -> Micros {
        self.paid_until
    }

    /// A round costs at least the `rest` that the machines need.
    pub fn pay(&mut self, now: Micros, packets: u64, bytes: usize, rest: Micros) {
        let cost = (packets * SECOND).div_ceil(self.packets_per_s).max(self.gap.min(bytes as u64 / BUSY_RATE));
        self.paid_until = self.paid_until.max(now.saturating_sub(SAVED_MAX)) + cost.max(rest);
    }

    /// Some connection had no room, and is worth another try only after a while.
    pub fn back_off(&mut self, now: Micros) {
        self.paid_until = self.paid_until.max(now + MS / 2);
    }
}
