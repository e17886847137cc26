//! Whether the jobs on large files still end. A sync or a read can hang for one file while the log takes writes.

use crate::timing::TICK;
use lanternfall_model::{Micros, SECOND};

/// A job may take this long, and a microsecond more for each byte of the node's largest shard.
const JOB_TIME_MAX: Micros = 20 * SECOND;

#[derive(Default)]
pub struct BulkLane {
    jobs: usize,
    /// Since a job last ended. It is counted in ticks, which leaves out pauses of the process.
    waited: Micros,
    overdue: Micros,
}

impl BulkLane {
    pub fn note_begun(&mut self) {
        self.jobs += 1;
    }

    pub fn note_ended(&mut self) {
        (self.jobs, self.waited) = (self.jobs - 1, 0);
    }

    /// Loads run side by side, so their caller times them. `load` is the longest wait for one.
    pub fn tick(&mut self, largest_bytes: u64, load: Micros) {
        if self.jobs > 0 {
            self.waited += TICK;
        }
        self.overdue = self.waited.max(load).saturating_sub(JOB_TIME_MAX.saturating_add(largest_bytes));
    }

    pub fn overdue(&self) -> Micros {
        self.overdue
    }
}
