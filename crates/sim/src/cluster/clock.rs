//! One machine's clocks, as functions of true time.

use lanternfall_model::{MS, Micros};

/// Wall clocks are wrong by whole multiples of this, about 70 minutes. A script's `world.now()` therefore tells a
/// checker the true time, while a node that trusts it is off by hours.
pub const WALL_STEP_MS: u64 = 1 << 22;
/// A day in January 2027.
const WALL_STEPS_AT_START: i64 = 428_950;
const MILLION: u64 = 1_000_000;

/// The true time at which a script read `unix_ms`, rounded down to a millisecond.
pub fn true_time_of(unix_ms: u64) -> Micros {
    unix_ms % WALL_STEP_MS * MS
}

/// A stretch of time in which the monotonic clock ran at one rate.
#[derive(Clone, Copy, Debug)]
struct Spell {
    began: Micros,
    reading_then: Micros,
    ticks_per_million: u64,
}

#[derive(Clone, Debug)]
pub struct Clock {
    spell: Spell,
    /// The others since the machine started.
    earlier: Vec<Spell>,
    boots: u32,
    wall_error_steps: i64,
    wall_skew_ms: i64,
}

impl Clock {
    pub fn new(reading: Micros) -> Clock {
        let spell = Spell { began: 0, reading_then: reading, ticks_per_million: MILLION };
        Clock { spell, earlier: Vec::new(), boots: 0, wall_error_steps: 0, wall_skew_ms: 0 }
    }

    /// The reading at a true time that has come. One before the machine started is reckoned backwards.
    pub fn monotonic(&self, time: Micros) -> Micros {
        let spells = self.earlier.iter().chain([&self.spell]);
        let spell = spells.rev().find(|spell| spell.began <= time).or(self.earlier.first()).unwrap_or(&self.spell);
        let ticks = time.abs_diff(spell.began) * spell.ticks_per_million / MILLION;
        if time >= spell.began { spell.reading_then + ticks } else { spell.reading_then.saturating_sub(ticks) }
    }

    pub fn boots(&self) -> u32 {
        self.boots
    }

    pub fn unix_ms(&self, now: Micros) -> u64 {
        ((WALL_STEPS_AT_START + self.wall_error_steps) as u64 * WALL_STEP_MS + now / MS)
            .strict_add_signed(self.wall_skew_ms)
    }

    /// The first true time at which the monotonic clock shows `reading`, or a far one for "never".
    pub fn when(&self, reading: Micros) -> Micros {
        let ticks = reading.saturating_sub(self.spell.reading_then).min(1 << 42);
        self.spell.began + (ticks * MILLION).div_ceil(self.spell.ticks_per_million)
    }

    pub fn set_drift(&mut self, now: Micros, parts_per_million: i64) {
        let ticks_per_million = MILLION.strict_add_signed(parts_per_million);
        let next = Spell { began: now, reading_then: self.monotonic(now), ticks_per_million };
        self.earlier.push(std::mem::replace(&mut self.spell, next));
    }

    pub fn set_wall_error(&mut self, steps: i64) {
        self.wall_error_steps = steps;
    }

    /// For stories. Unlike whole steps, it hides the true time from a seed's checkers.
    pub fn set_wall_skew_ms(&mut self, ms: i64) {
        self.wall_skew_ms = ms;
    }

    /// A machine's monotonic clock starts anywhere after a reboot.
    pub fn reboot(&mut self, now: Micros, reading: Micros) {
        self.spell = Spell { began: now, reading_then: reading, ..self.spell };
        self.earlier.clear();
        self.boots += 1;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn when_inverts_a_drifting_clock() {
        for drift in [-10_000, -1, 0, 7_777] {
            let mut clock = Clock::new(500);
            clock.set_drift(1_000, drift);
            for reading in (2_000..9_000_000).step_by(99_991) {
                let at = clock.when(reading);
                assert!(clock.monotonic(at) >= reading && clock.monotonic(at - 1) < reading);
            }
        }
    }

    #[test]
    fn a_wrong_wall_clock_still_gives_the_true_time() {
        let mut clock = Clock::new(0);
        clock.set_wall_error(-31);
        assert_eq!(true_time_of(clock.unix_ms(12_345_678)), 12_345_000);
    }
}
