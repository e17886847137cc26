//! When a line is too long to join: when a newcomer would wait for longer than the line's *patience*.
//!
//! A stall, a failover or a burst leaves a backlog that passes by itself, and its requests would rather wait than fail. So the
//! patience begins at half of the usual deadline. Lasting overload must not keep everyone waiting that long, so each refusal
//! wears the patience down, by half of the time that the request would have taken. A backlog that only touches the limit
//! then loses little, and a flood soon finds a short line. Calm restores the patience.

use lanternfall_model::{MS, Micros, SECOND, limits};

const LONGEST_WAIT: Micros = limits::DEFAULT_TIMEOUT_MS as Micros * MS / 2;
/// What is left of the patience under lasting overload.
pub const SHORT_WAIT: Micros = 100 * MS;
/// So long without a refusal ends an overload.
const CALM: Micros = 3 * SECOND;
/// The pace is measured this often, so that it is known before a line has waited for `SHORT_WAIT`.
const SAMPLE: Micros = 80 * MS;

#[derive(Default)]
pub struct Pressure {
    served: u64,
    counted_from: Micros,
    /// Served in a second: in the last sample, and over about the last second. Idle time lowers both, so the higher counts.
    latest_pace: f32,
    mean_pace: f32,
    overload: Overload,
}

#[derive(Default)]
struct Overload {
    ends_at: Micros,
    patience: Micros,
    /// The shortest wait that a newcomer has faced since it began.
    shortest: Micros,
}

impl Pressure {
    #[inline]
    pub fn count_served(&mut self, now: Micros) {
        if now >= self.counted_from + SAMPLE {
            let (served, seconds) = (self.served as f32, (now - self.counted_from) as f32 / SECOND as f32);
            (self.latest_pace, self.mean_pace) = (served / seconds, (self.mean_pace + served) / (1.0 + seconds));
            (self.served, self.counted_from) = (0, now);
        }
        self.served += 1;
    }

    /// How long a line of this length would take to serve.
    pub fn time_for(&self, length: usize) -> Micros {
        (length as f32 * SECOND as f32 / self.latest_pace.max(self.mean_pace)) as Micros
    }

    /// `oldest` is when the first in line joined it. The pace of a line that is not `is_long` says too little to go by.
    #[inline]
    pub fn admits(&mut self, oldest: Micros, length: usize, is_long: bool, now: Micros) -> bool {
        let (waited, is_calm) = (now - oldest, now >= self.overload.ends_at);
        if is_calm && (!is_long || waited < SHORT_WAIT) {
            return waited < LONGEST_WAIT;
        }
        if is_calm {
            self.overload = Overload { ends_at: 0, patience: LONGEST_WAIT, shortest: LONGEST_WAIT };
        }
        let (wait, wear) = (self.time_for(length), self.time_for(1) / 2);
        let Overload { ends_at, patience, shortest } = &mut self.overload;
        *shortest = wait.clamp(SHORT_WAIT, *shortest);
        let has_room = waited < LONGEST_WAIT && (!is_long || wait < *patience);
        if !has_room {
            (*ends_at, *patience) = (now + CALM, patience.saturating_sub(wear).max(SHORT_WAIT));
        }
        has_room
    }

    /// Whether a full line has gone on growing, which only work that cannot be refused makes it do.
    pub fn is_overrun(&self, length: usize, now: Micros) -> bool {
        now >= self.overload.ends_at || self.time_for(length) >= self.overload.shortest + SHORT_WAIT
    }

    /// Whether overload has lasted for long enough to use up the patience.
    pub fn is_swamped(&self, now: Micros) -> bool {
        now < self.overload.ends_at && self.overload.patience == SHORT_WAIT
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
        longest_wait: Micros,
    }

    impl Line {
        /// Says how many were refused.
        fn step(&mut self, span: Micros, arrivals: u64, capacity: usize) -> u64 {
            self.now += span;
            let refused = (0..arrivals).filter(|_| {
                let (oldest, length) = (self.waiting.front().copied().unwrap_or(self.now), self.waiting.len());
                let has_room = self.pressure.admits(oldest, length, length >= 256, self.now);
                self.waiting.extend(has_room.then_some(self.now));
                !has_room
            });
            let refused = refused.count() as u64;
            self.longest_wait = self.longest_wait.max(self.wait());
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
    fn the_backlogs_of_stalls_are_served_whole() {
        let mut line = Line::default();
        line.offer(7, 3 * SECOND);
        for stall_ms in [300, 550, 300] {
            let refused = line.step(MS, 7, 0) + line.step(stall_ms * MS, 7 * stall_ms, 10) + line.offer(7, 2 * SECOND);
            assert_eq!((refused, line.wait()), (0, 0), "{stall_ms}");
        }
    }

    #[test]
    fn a_few_seconds_of_slight_overload_are_served_whole() {
        let mut line = Line::default();
        line.offer(7, 3 * SECOND);
        assert_eq!((line.offer(12, 4 * SECOND) + line.offer(7, 3 * SECOND), line.wait()), (0, 0));
    }

    #[test]
    fn a_backlog_that_outgrows_the_limit_loses_at_most_twice_its_excess() {
        let mut line = Line::default();
        line.offer(7, 3 * SECOND);
        let refused = line.offer(12, 5_500 * MS) + line.offer(7, 4 * SECOND);
        assert!((900..2_100).contains(&refused), "{refused}");
    }

    #[test]
    fn a_line_that_has_been_late_for_long_gets_no_grace_when_it_is_first_judged() {
        for (waited, has_room) in [(400 * MS, true), (1_500 * MS, false)] {
            let mut pressure = Pressure::default();
            (0..30_000).for_each(|tick| pressure.count_served(tick * 100));
            assert_eq!(pressure.admits(3 * SECOND, 300, true, 3 * SECOND + waited), has_room);
        }
    }

    #[test]
    fn lasting_overload_is_refused_and_the_line_made_short() {
        for (per_ms, refused_within, short_within) in [(100, 200, 2_000), (30, 550, 2_000), (11, 10_100, 10_000)] {
            let mut line = Line::default();
            line.offer(7, 3 * SECOND);
            assert!(line.offer(per_ms, refused_within * MS) > 0, "{per_ms}");
            line.offer(per_ms, short_within * MS);
            for _ in 0..500 {
                line.offer(per_ms, 10 * MS);
                assert!(line.wait() <= SHORT_WAIT + 20 * MS && line.pressure.is_swamped(line.now), "{per_ms}");
            }
            assert!(line.longest_wait <= LONGEST_WAIT + 20 * MS, "{per_ms}: {}", line.longest_wait);
        }
    }
}
