//! What the cores take for real time, drawn from the seed.
//!
//! A server reads a real clock to end slices, turns at the core and steps early when its machine is slow. Here the clock
//! stands still in most steps. In the others it leaps at some readings, by too little in all to spend a script's budget.

use fastrand::Rng;
use lanternfall_model::{MS, Micros};
use std::cell::RefCell;

const SLOW_STEP: Micros = 5 * MS;

#[derive(Default)]
struct Stopwatch {
    reading: Micros,
    /// What the step's next readings add, last first.
    leaps: Vec<Micros>,
}

thread_local!(static STOPWATCH: RefCell<Stopwatch> = RefCell::default());

pub fn read() -> Micros {
    STOPWATCH.with_borrow_mut(|it| {
        it.reading += it.leaps.pop().unwrap_or(0);
        it.reading
    })
}

/// Decides how the next step goes.
pub fn wind(rng: &mut Rng) {
    let readings = if rng.u8(..8) == 0 { rng.usize(1..24) } else { 0 };
    let mut left = SLOW_STEP;
    let leaps = (0..readings).map(|_| {
        let leap = if rng.u8(..3) == 0 { left.min(rng.u64(..=2 * SLOW_STEP) >> rng.u8(..4)) } else { 0 };
        left -= leap;
        leap
    });
    STOPWATCH.with_borrow_mut(|it| it.leaps = leaps.collect());
}
