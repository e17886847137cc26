//! How long a step may spend on scripts.
//!
//! On a busy machine they get what the beat leaves, which `cadence` says.
//!
//! With no beat, a commit takes about six steps, on three nodes. So when one shard's backlog makes a node's steps long, every shard
//! that the node owns or backs waits that much longer six times over. A takeover brings such a backlog to a node
//! with time to spare, so for a second after one, steps are short unless those would not keep up. At other times a
//! backlog means that the node is near saturation, and cannot spare the fixed cost of more steps.

use lanternfall_model::{MS, Micros, SECOND};

const SCRIPT_TIME_MIN: Micros = MS;
const SCRIPT_TIME_MAX: Micros = 4 * MS;
const TAKEOVER_WAKE: Micros = SECOND;

/// Work is counted in the engine's units of about a nanosecond.
const UNITS_PER_MICRO: u64 = 1_000;

#[derive(Default)]
pub struct TimeShares {
    step_began: Micros,
    /// What the last step spent before its scripts.
    last_input_time: Micros,
    /// By the node's clock, unlike the other times here.
    wake_until: Micros,
    is_in_wake: bool,
}

/// It ends by the count of work, or by the real clock if there is one: a busy machine runs far slower than the count.
pub struct Allowance {
    time: Micros,
    pub spent_units: u64,
}

impl TimeShares {
    pub fn begin_step(&mut self, now: Micros, real_time: Micros) {
        (self.step_began, self.is_in_wake) = (real_time, now < self.wake_until);
    }

    pub fn spent_in_step(&self, real_time: Micros) -> Micros {
        real_time.saturating_sub(self.step_began)
    }

    /// A shard that this node keeps has a new owner, so what waited for it is about to run and be logged.
    pub fn note_takeover(&mut self, now: Micros) {
        (self.wake_until, self.is_in_wake) = (now + TAKEOVER_WAKE, true);
    }

    /// A flooded node must not spend most of its time on input, so scripts get as long as that took. One large frame is
    /// no flood, so the step before must have had as much.
    pub fn for_scripts(&mut self, real_time: Micros, left_by_beat: Option<Micros>) -> Allowance {
        let input_time = real_time - self.step_began;
        let flood_time = std::mem::replace(&mut self.last_input_time, input_time).min(input_time);
        let without_beat = if self.is_in_wake { SCRIPT_TIME_MIN } else { SCRIPT_TIME_MAX };
        let least = left_by_beat.map_or(without_beat, |left| left.saturating_sub(input_time));
        Allowance::of(flood_time.min(SCRIPT_TIME_MAX).max(least))
    }
}

impl Allowance {
    fn of(time: Micros) -> Allowance {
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
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The time for scripts in a step whose input takes this long.
    fn script_time(shares: &mut TimeShares, input_time: Micros) -> Micros {
        shares.begin_step(SECOND, 0);
        shares.for_scripts(input_time, None).time
    }

    #[test]
    fn after_a_takeover_only_a_lasting_flood_makes_steps_long() {
        let mut shares = TimeShares::default();
        shares.note_takeover(SECOND);
        let times = [300, 9 * MS, 300, 3 * MS, 3 * MS, 9 * MS, 9 * MS].map(|it| script_time(&mut shares, it));
        assert_eq!(times, [MS, MS, MS, MS, 3 * MS, 3 * MS, 4 * MS]);
    }

    #[test]
    fn scripts_get_what_the_beat_leaves_unless_input_floods_the_node() {
        let mut shares = TimeShares::default();
        shares.note_takeover(SECOND);
        let times = [400, 3 * MS, 3 * MS].map(|input_time| {
            shares.begin_step(SECOND, 0);
            shares.for_scripts(input_time, Some(1_500)).time
        });
        assert_eq!(times, [1_100, 400, 3 * MS]);
    }

    #[test]
    fn steps_are_long_again_a_second_after_a_takeover() {
        let mut shares = TimeShares::default();
        shares.note_takeover(0);
        let times = [SECOND - 1, SECOND].map(|now| {
            shares.begin_step(now, 0);
            shares.for_scripts(300, None).time
        });
        assert_eq!(times, [MS, 4 * MS]);
    }
}
