//! How long a busy node leaves what comes due, so that it shares a turn with its next input.
//!
//! A turn costs a write to the switch and a sync however little it carries. Load is judged by the bytes that arrive.
//! Unlike CPU time or a count of frames, pacing does not lower that measure, so it cannot make the pace swing.

use lanternfall_model::{MS, Micros, SECOND};

const WINDOW: Micros = 20 * MS;
/// Below this many bytes a second a turn starts as soon as anything is due.
const BUSY_RATE: u64 = 100_000;
/// From this rate up, the gap is at its longest.
const FULL_RATE: u64 = 500_000;

pub struct Pace {
    gap_max: Micros,
    window_start: Micros,
    window_bytes: u64,
    rate: u64,
}

impl Pace {
    pub fn new(gap_max: Micros) -> Pace {
        Pace { gap_max, window_start: 0, window_bytes: 0, rate: 0 }
    }

    /// Notes a turn, and returns the gap that should follow it.
    pub fn gap_after(&mut self, now: Micros, bytes: usize) -> Micros {
        self.window_bytes += bytes as u64;
        let span = now - self.window_start;
        if span >= WINDOW {
            // Capped, so that one large value does not pass for a crowd, and a burst is soon forgotten.
            let latest = (self.window_bytes * SECOND / span).min(2 * FULL_RATE);
            let earlier = self.rate >> (span / WINDOW - 1).min(63);
            self.rate = (earlier * 15 + latest) / 16;
            (self.window_start, self.window_bytes) = (now, 0);
        }
        self.gap_max * (self.rate.clamp(BUSY_RATE, FULL_RATE) - BUSY_RATE) / (FULL_RATE - BUSY_RATE)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The gap after a second of turns that each bring `bytes`, one every millisecond.
    fn gap_after(pace: &mut Pace, start: Micros, bytes: usize) -> Micros {
        (0..1_000).map(|turn| start + turn * MS).fold(0, |_, now| pace.gap_after(now, bytes))
    }

    #[test]
    fn the_gap_follows_the_load_up_and_down() {
        let mut pace = Pace::new(2 * MS);
        assert_eq!(gap_after(&mut pace, SECOND, 50), 0);
        assert!((MS / 2..3 * MS / 2).contains(&gap_after(&mut pace, 2 * SECOND, 300)));
        assert_eq!(gap_after(&mut pace, 3 * SECOND, 50_000), 2 * MS);
        assert_eq!(pace.gap_after(5 * SECOND, 100), 0);
    }

    #[test]
    fn one_large_value_is_not_load() {
        let mut pace = Pace::new(2 * MS);
        pace.gap_after(SECOND, 0);
        assert_eq!(pace.gap_after(SECOND + WINDOW, 1 << 20), 0);
    }
}
