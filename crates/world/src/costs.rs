//! What each piece of work costs the whole cluster, and the sample of pieces that `top` is worked out from.
//!
//! Most of a piece's cost falls elsewhere and later: on switches, followers and snapshots, mixed with other pieces'. No clock
//! can time that for one piece, so its messages and logged bytes are counted and priced. journal/top-and-trace.md has the runs
//! that the prices come from.
//!
//! A table of objects would cost every event a lookup. Instead a piece is kept with a chance in proportion to its cost, and
//! then stands for all those that were passed over. Sums of such samples are unbiased, and best for the costliest.

use lanternfall_model::{Micros, Name, SECOND};

/// Taking a request in and answering it, or setting a handler's turn up, beyond what its queue is charged.
const TURN_NS: u64 = 3_000;
const MESSAGE_NS: u64 = 2_000;
/// Beyond what its queue is charged.
const LOGGED_BYTE_NS: u64 = 16;
/// At a steady load. A second whose cost is `n` times the last one's has `1 + ln(n)` times as many.
const SAMPLES_PER_SECOND: u64 = 256;

/// The price of a request that joins no queue, and so is no piece of work.
pub fn unqueued_ns(payload_bytes: usize) -> u64 {
    TURN_NS + LOGGED_BYTE_NS / 2 * payload_bytes as u64
}

/// The price of serving another node's read.
pub const FETCH_NS: u64 = MESSAGE_NS;

/// What one piece of work has done.
#[derive(Clone, Copy, Debug, Default)]
pub struct Cost {
    /// What its queue was charged, in the engine's units of about a nanosecond.
    pub units: u64,
    /// The part of that which was its script's.
    pub script_units: u64,
    pub messages: u64,
    pub logged_bytes: u64,
    pub is_new_request: bool,
}

impl Cost {
    /// False for a mere look at a request that is parked again, or at a handler that cannot go on yet.
    #[inline]
    pub fn is_turn(&self) -> bool {
        self.is_new_request || self.script_units > 0
    }

    #[inline]
    pub fn cpu_ns(&self) -> u64 {
        self.units
            + TURN_NS * u64::from(self.is_turn())
            + MESSAGE_NS * self.messages
            + LOGGED_BYTE_NS * self.logged_bytes
    }
}

#[derive(Clone, Debug)]
pub struct Sample {
    /// It is empty for work that belongs to no object, such as a listing or a feed's page.
    pub object: Name,
    /// The object's. It pays for the script.
    pub creator: Name,
    /// Who pays for the rest. It is another creator if the request was that one's.
    pub payer: Name,
    pub cost: Cost,
    /// A sample of a wait in the object's queue has this, and no cost.
    pub queued_ms: u64,
    /// How many such pieces it stands for.
    pub weight: f64,
}

pub struct Sampler {
    /// It has its own, so that scripts' draws do not depend on it.
    random: fastrand::Rng,
    /// A piece that costs this much is always kept.
    threshold_ns: u64,
    /// What this second's samples stand for.
    sampled_ns: u64,
    second_began: Micros,
}

impl Sampler {
    pub fn new(seed: u64) -> Sampler {
        Sampler { random: fastrand::Rng::with_seed(seed).fork(), threshold_ns: 0, sampled_ns: 0, second_began: 0 }
    }

    #[inline]
    pub fn set_time(&mut self, now: Micros) {
        if now >= self.second_began + SECOND {
            let seconds = (now - self.second_began) / SECOND;
            self.threshold_ns = self.sampled_ns / seconds / SAMPLES_PER_SECOND;
            (self.sampled_ns, self.second_began) = (0, now);
        }
    }

    /// The piece's weight, if it is to be kept.
    #[inline]
    pub fn draw(&mut self, cpu_ns: u64) -> Option<f64> {
        let bar = (u128::from(self.random.u64(..)) * u128::from(self.threshold_ns)) >> u64::BITS;
        (cpu_ns > bar as u64).then(|| self.keep(cpu_ns))
    }

    #[cold]
    fn keep(&mut self, cpu_ns: u64) -> f64 {
        let stands_for_ns = cpu_ns.max(self.threshold_ns);
        self.sampled_ns += stands_for_ns;
        self.threshold_ns = self.threshold_ns.max(self.sampled_ns / SAMPLES_PER_SECOND);
        stands_for_ns as f64 / cpu_ns as f64
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Pieces of these costs take strict turns. Gives the estimate of how many there were of each, and the samples' count.
    fn estimate<const N: usize>(costs: [u64; N], rounds_per_s: u64) -> ([f64; N], usize) {
        let (mut sampler, mut counts, mut samples) = (Sampler::new(1), [0.0; N], 0);
        for round in 0..60 * rounds_per_s {
            sampler.set_time(round * SECOND / rounds_per_s);
            for (cost, count) in costs.iter().zip(&mut counts) {
                if let Some(weight) = sampler.draw(*cost) {
                    *count += weight;
                    samples += 1;
                }
            }
        }
        (counts, samples)
    }

    #[test]
    fn a_quiet_node_is_counted_exactly() {
        assert_eq!(estimate([3_000, 20_000], 10), ([600.0; 2], 1_200));
    }

    #[test]
    fn a_busy_node_keeps_few_samples_and_they_favour_no_one() {
        let (counts, samples) = estimate([3_000, 3_000, 10_000, 48_000], 20_000);
        assert!(counts.iter().all(|count| (count / 1.2e6 - 1.0).abs() < 0.12), "{counts:?}");
        assert!(samples < 20_000, "{samples}");
    }
}
