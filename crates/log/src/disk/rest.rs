//! The pause between two of a node's snapshots.
//!
//! All of a node's groups fill the same segments, so they fall due together, and on all nodes at once. Their snapshots
//! would then run back to back and take a core from each node. The pause is measured in bytes of log: the log may grow
//! by twice the size of the snapshots in each round, so half of one's size never lets them fall behind.

use lanternfall_model::{Micros, SECOND};

/// A log that is idle, or has filled its disk, does not grow.
const REST_MAX: Micros = SECOND;

#[derive(Default)]
pub struct Rest {
    bytes_left: u64,
    until: Micros,
}

impl Rest {
    pub fn after_snapshot(now: Micros, snapshot_bytes: u64) -> Rest {
        Rest { bytes_left: snapshot_bytes / 2, until: now + REST_MAX }
    }

    /// Says whether these bytes of log end it.
    pub fn shorten(&mut self, bytes: u64) -> bool {
        let ends = (1..=bytes).contains(&self.bytes_left);
        self.bytes_left = self.bytes_left.saturating_sub(bytes);
        ends
    }

    pub fn is_over(&self, now: Micros) -> bool {
        self.bytes_left == 0 || now >= self.until
    }
}
