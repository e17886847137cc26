//! How long failed work waits before its next try.

#[derive(Clone, Copy)]
pub struct Backoff {
    pub first_ms: u64,
    pub longest_ms: u64,
    pub tries_per_doubling: u32,
}

impl Backoff {
    /// The pause after so many failures in a row.
    pub fn gap_ms(self, failures: u32) -> u64 {
        let doublings = failures.saturating_sub(1) / self.tries_per_doubling;
        self.longest_ms.min(self.first_ms << doublings.min(16))
    }

    /// Up to a quarter less, so that rivals which failed together do not come back together.
    pub fn jittered_ms(self, failures: u32, random: &mut fastrand::Rng) -> u64 {
        let gap_ms = self.gap_ms(failures);
        random.u64(gap_ms * 3 / 4..=gap_ms)
    }
}
