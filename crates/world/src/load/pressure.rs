//! When a line is too long to join. A length means nothing without a cost, so this goes by how long its oldest has waited.

use lanternfall_model::{MS, Micros, SECOND};

/// A long line is full once its oldest has waited this long, and any line is after a second.
pub const PATIENCE: Micros = 100 * MS;
/// From then until it has calmed down, it holds only as much as it has lately served in this time.
const SHORT_WAIT: Micros = 40 * MS;
/// But a stall or a failover leaves a backlog that passes by itself. One that is served in this time gets a `GRACE` to do so.
const PASSING_WAIT: Micros = 500 * MS;
pub const GRACE: Micros = SECOND;
/// A line that was full this lately gets none.
const RELAPSE: Micros = 3 * SECOND;

#[derive(Default)]
pub struct Pressure {
    /// Served since `counted_from`, and in the spell before.
    served: usize,
    served_before: usize,
    counted_from: Micros,
    /// Served in about the last second, which a stall hardly changes.
    served_per_second: u64,
    /// When it was last found short of `PATIENCE`, or first judged.
    punctual_at: Option<Micros>,
    strained_until: Micros,
    suspect_until: Micros,
}

impl Pressure {
    #[inline]
    pub fn count_served(&mut self, now: Micros) {
        if now >= self.counted_from + SHORT_WAIT {
            let (served, span) = (self.served as u64, now - self.counted_from);
            self.served_per_second = (self.served_per_second + served) * SECOND / (SECOND + span);
            (self.served, self.served_before, self.counted_from) = (0, (served * SHORT_WAIT / span) as usize, now);
        }
        self.served += 1;
    }

    #[inline]
    pub fn has_room(&mut self, oldest: Micros, length: usize, is_long: bool, now: Micros) -> bool {
        let is_late = now - oldest >= PATIENCE;
        // Timers join unjudged, so a line may have used up its grace before anyone asks.
        let first_judged = if now - oldest < GRACE { now } else { oldest };
        let punctual_at = *self.punctual_at.insert(self.punctual_at.filter(|_| is_late).unwrap_or(first_judged));
        if !is_long {
            return now - oldest < SECOND;
        }
        let is_full = if now < self.strained_until {
            is_late || length >= self.served.max(self.served_before)
        } else {
            is_late && !((self.suspect_until..punctual_at + GRACE).contains(&now) && self.may_pass(length))
        };
        if is_full {
            (self.strained_until, self.suspect_until) = (now + PATIENCE, now + RELAPSE);
        }
        !is_full
    }

    fn may_pass(&self, length: usize) -> bool {
        let per_second = self.served_per_second.max(self.served_before as u64 * SECOND / SHORT_WAIT);
        (length as u64) < per_second * PASSING_WAIT / SECOND
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::collections::VecDeque;

    /// A line that can serve ten in a millisecond.
    #[derive(Default)]
    struct Line {
        pressure: Pressure,
        waiting: VecDeque<Micros>,
        now: Micros,
    }

    impl Line {
        /// Says how many were refused.
        fn step(&mut self, span: Micros, arrivals: u64, capacity: usize) -> u64 {
            self.now += span;
            let refused = (0..arrivals).filter(|_| {
                let (oldest, length) = (self.waiting.front().copied().unwrap_or(self.now), self.waiting.len());
                let has_room = self.pressure.has_room(oldest, length, length >= 256, self.now);
                self.waiting.extend(has_room.then_some(self.now));
                !has_room
            });
            let refused = refused.count() as u64;
            self.waiting.drain(..capacity.min(self.waiting.len())).for_each(|_| self.pressure.count_served(self.now));
            refused
        }

        fn offer(&mut self, per_ms: u64, span: Micros) -> u64 {
            (0..span / MS).map(|_| self.step(MS, per_ms, 10)).sum()
        }

        fn wait(&self) -> Micros {
            self.waiting.front().map_or(0, |oldest| self.now - oldest)
        }
    }

    #[test]
    fn the_backlog_of_a_stall_is_served_whole() {
        let mut line = Line::default();
        line.offer(7, 3 * SECOND);
        let refused = line.step(MS, 7, 0) + line.step(300 * MS, 7 * 300, 10) + line.offer(7, 2 * SECOND);
        assert_eq!((refused, line.wait()), (0, 0));
    }

    #[test]
    fn a_line_that_has_been_late_for_long_gets_no_grace_when_it_is_first_judged() {
        for (waited, has_room) in [(400 * MS, true), (1_500 * MS, false)] {
            let mut pressure = Pressure::default();
            (0..30_000).for_each(|tick| pressure.count_served(tick * 100));
            assert_eq!(pressure.has_room(3 * SECOND, 300, true, 3 * SECOND + waited), has_room);
        }
    }

    #[test]
    fn lasting_overload_is_refused_and_the_line_made_short() {
        for (per_ms, within) in [(100, 200 * MS), (30, 300 * MS), (11, 2_200 * MS)] {
            let mut line = Line::default();
            line.offer(7, 3 * SECOND);
            assert!(line.offer(per_ms, within) > 0, "{per_ms}");
            line.offer(per_ms, 2 * SECOND);
            for _ in 0..500 {
                line.offer(per_ms, 10 * MS);
                assert!(line.wait() <= PATIENCE + 20 * MS, "{per_ms}");
            }
        }
    }
}
