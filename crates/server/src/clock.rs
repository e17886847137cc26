//! The node's clocks.

use lanternfall_model::{Micros, SECOND};
use rustix::time::{ClockId, clock_gettime};
use std::time::{SystemTime, UNIX_EPOCH};

/// Leases and ages rest on this clock. Unlike `Instant`, it goes on counting while the machine is suspended.
pub fn now() -> Micros {
    let time = clock_gettime(ClockId::Boottime);
    time.tv_sec as Micros * SECOND + time.tv_nsec as Micros / 1_000
}

pub fn unix_ms() -> u64 {
    SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_millis() as u64
}
