//! A machine's processor, which its switch and its nodes take turns on.

use lanternfall_model::Micros;

/// What a step costs at full speed, and how many bytes of input and output it then handles in a microsecond.
const STEP_COST: Micros = 5;
const BYTES_PER_MICROSECOND: u64 = 100;

#[derive(Default)]
pub struct Processor {
    /// How many times as long as at full speed each step takes. At 0 steps take no time.
    pub slowness: u64,
    /// A surge slows it as many times more. That may begin and end during a fault that sets `slowness`.
    pub surge: Option<u64>,
    free_at: Micros,
}

impl Processor {
    /// In true time. No step begins before it.
    pub fn free_at(&self) -> Micros {
        self.free_at
    }

    /// Charges for a step that has begun `now`.
    pub(super) fn spend(&mut self, now: Micros, bytes: usize) {
        self.free_at =
            now + (STEP_COST + bytes as u64 / BYTES_PER_MICROSECOND) * self.slowness * self.surge.unwrap_or(1);
    }
}
