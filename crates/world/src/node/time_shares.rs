//! How long a step may spend on applying saved entries, and on scripts.
//!
//! A commit takes about six steps, on three nodes. So when one shard's backlog makes a node's steps long, every shard
//! that the node owns or backs waits that much longer six times over. A takeover brings such a backlog to a node
//! with time to spare, so for a second after one, steps are short unless those would not keep up. At other times a
//! backlog means that the node is near saturation, and cannot spare the fixed cost of more steps.

use lanternfall_model::{MS, Micros, SECOND};

const SCRIPT_TIME_MIN: Micros = MS;
const SCRIPT_TIME_MAX: Micros = 4 * MS;
const TAKEOVER_WAKE: Micros = SECOND;
const ENTRY_TIME_MIN: Micros = 4 * MS;
/// Other nodes decide how much there is to apply, so the time for it has to grow for as long as it falls short.
const ENTRY_TIME_GROWTH: Micros = 50;

/// Work is counted in the engine's units of about a nanosecond.
const UNITS_PER_MICRO: u64 = 1_000;
const UNITS_PER_ENTRY_BYTE: u64 = 10;

#[derive(Default)]
pub struct TimeShares {
    step_began: Micros,
    /// What the last step spent before its scripts.
    last_input_time: Micros,
    /// How many steps in a row have left entries unapplied.
    steps_behind: u64,
    /// By the node's clock, unlike the other times here.
    wake_until: Micros,
    is_in_wake: bool,
}

/// It ends by the count of work, or by the real clock if there is one: a busy machine runs far slower than the count.
pub struct Allowance {
    time: Micros,
    spent_units: u64,
}

impl TimeShares {
    pub fn begin_step(&mut self, now: Micros, real_time: Micros) {
        (self.step_began, self.is_in_wake) = (real_time, now < self.wake_until);
    }

    /// Some shard has a new owner, so what waited for it is about to run, here or elsewhere.
    pub fn note_takeover(&mut self, now: Micros) {
        (self.wake_until, self.is_in_wake) = (now + TAKEOVER_WAKE, true);
    }

    pub fn for_entries(&self) -> Allowance {
        Allowance::of(ENTRY_TIME_MIN + self.steps_behind * ENTRY_TIME_GROWTH)
    }

    /// A flooded node must not spend most of its time on input, so scripts get as long as that took. One large frame is
    /// no flood, so the step before must have had as much. But while entries wait, scripts should make few more.
    pub fn for_scripts(&mut self, real_time: Micros, has_entries_left: bool) -> Allowance {
        let input_time = real_time - self.step_began;
        let flood_time = std::mem::replace(&mut self.last_input_time, input_time).min(input_time);
        self.steps_behind = if has_entries_left { self.steps_behind + 1 } else { 0 };
        Allowance::of(match self.is_in_wake {
            _ if has_entries_left => SCRIPT_TIME_MIN,
            true => flood_time.clamp(SCRIPT_TIME_MIN, SCRIPT_TIME_MAX),
            false => SCRIPT_TIME_MAX,
        })
    }
}

impl Allowance {
    pub fn of(time: Micros) -> Allowance {
        Allowance { time, spent_units: 0 }
    }

    pub fn is_untouched(&self) -> bool {
        self.spent_units == 0
    }

    /// There is always time for one piece of work.
    pub fn is_left(&self, elapsed: Micros) -> bool {
        self.is_untouched() || elapsed.max(self.spent_units / UNITS_PER_MICRO) < self.time
    }

    pub fn spend(&mut self, units: u64) {
        self.spent_units += units;
    }

    pub fn spend_on_entry(&mut self, bytes: usize) {
        self.spend(bytes as u64 * UNITS_PER_ENTRY_BYTE);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The time for scripts in a step whose input takes this long.
    fn script_time(shares: &mut TimeShares, input_time: Micros, has_entries_left: bool) -> Micros {
        shares.begin_step(SECOND, 0);
        shares.for_scripts(input_time, has_entries_left).time
    }

    #[test]
    fn after_a_takeover_only_a_lasting_flood_makes_steps_long() {
        let mut shares = TimeShares::default();
        shares.note_takeover(SECOND);
        let times = [300, 9 * MS, 300, 3 * MS, 3 * MS, 9 * MS, 9 * MS].map(|it| script_time(&mut shares, it, false));
        assert_eq!(times, [MS, MS, MS, MS, 3 * MS, 3 * MS, 4 * MS]);
    }

    #[test]
    fn steps_are_long_again_a_second_after_a_takeover() {
        let mut shares = TimeShares::default();
        shares.note_takeover(0);
        let times = [SECOND - 1, SECOND].map(|now| {
            shares.begin_step(now, 0);
            shares.for_scripts(300, false).time
        });
        assert_eq!(times, [MS, 4 * MS]);
    }

    #[test]
    fn entries_that_wait_take_time_from_scripts_until_they_are_applied() {
        let mut shares = TimeShares::default();
        (0..100).for_each(|_| assert_eq!(script_time(&mut shares, 9 * MS, true), MS));
        assert_eq!(shares.for_entries().time, 9 * MS);
        script_time(&mut shares, 9 * MS, false);
        assert_eq!(shares.for_entries().time, 4 * MS);
    }
}
