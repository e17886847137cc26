//! How much a command that moves a whole world keeps under way. It suits the line, so that no answer passes its deadline
//! only for waiting behind the others.

use std::time::{Duration, Instant};

const FIRST_BYTES: usize = 64 << 10;
/// What a request costs beside its payload. It also bounds their number.
const OVERHEAD_BYTES: usize = 128;
const MOST_REQUESTS: usize = 4_000;
/// The window doubles in each round trip that is shorter than the first of these, and halves in each past the second.
const PROMPT: Duration = Duration::from_millis(400);
const LATE: Duration = Duration::from_secs(1);

pub struct Window {
    size: usize,
    most: usize,
    used: usize,
    requests: usize,
    /// Requests that set out before this were late because of a size that has since been halved.
    halved_at: Option<Instant>,
}

/// A request's place in the window.
pub struct Place {
    bytes: usize,
    since: Instant,
}

impl Window {
    pub fn up_to(most: usize) -> Window {
        Window { size: FIRST_BYTES, most, used: 0, requests: 0, halved_at: None }
    }

    /// An empty window has room for a request of any size.
    pub fn has_room(&self) -> bool {
        self.used < self.size && self.requests < MOST_REQUESTS
    }

    /// `bytes` are those of the request, or those expected of its answer.
    pub fn enter(&mut self, bytes: usize, now: Instant) -> Place {
        let bytes = bytes + OVERHEAD_BYTES;
        (self.used, self.requests) = (self.used + bytes, self.requests + 1);
        Place { bytes, since: now }
    }

    pub fn leave(&mut self, Place { bytes, since }: Place, now: Instant) {
        (self.used, self.requests) = (self.used - bytes, self.requests - 1);
        if now - since < PROMPT {
            self.size = self.most.min(self.size + bytes);
        } else if now - since > LATE && self.halved_at.is_none_or(|at| since >= at) {
            (self.size, self.halved_at) = (FIRST_BYTES.max(self.size / 2), Some(now));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::collections::VecDeque;

    const MOST: usize = 4 << 20;
    const DELAY: Duration = Duration::from_millis(40);

    /// Sends 20 MB through a line that carries one request at a time. Gives the longest wait, and the whole time.
    fn carry(request_bytes: usize, bytes_per_second: f64) -> (Duration, Duration) {
        let (mut window, start) = (Window::up_to(MOST), Instant::now());
        let (mut now, mut free_at, mut longest) = (start, start, Duration::ZERO);
        let (mut left, mut sent) = (20_000_000 / request_bytes, VecDeque::new());
        loop {
            while left > 0 && window.has_room() {
                free_at = free_at.max(now) + Duration::from_secs_f64(request_bytes as f64 / bytes_per_second);
                sent.push_back((window.enter(request_bytes, now), free_at + DELAY));
                left -= 1;
            }
            let Some((place, answered_at)) = sent.pop_front() else { return (longest, now - start) };
            (now, longest) = (answered_at, longest.max(answered_at - place.since));
            window.leave(place, now);
        }
    }

    #[test]
    fn a_slow_line_is_kept_full_and_no_answer_passes_the_usual_deadline() {
        for request_bytes in [500, 30_000, 256 << 10] {
            let (longest, whole) = carry(request_bytes, 312_500.0);
            assert!(longest < Duration::from_secs(2) && whole < Duration::from_secs(70), "{longest:?}, {whole:?}");
        }
    }

    #[test]
    fn a_fast_line_soon_has_the_whole_window() {
        assert!(carry(30_000, 1e9).1 < 12 * DELAY);
    }
}
