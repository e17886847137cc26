//! How fast a line moves, so that it can refuse at once those whom it would not serve in time.

use lanternfall_model::Micros;
use std::collections::VecDeque;

const TURNS_KEPT: usize = 16;

/// How long the line spent on each of the last that it served.
#[derive(Default)]
pub struct Pace(VecDeque<Micros>);

impl Pace {
    pub fn note(&mut self, took: Micros) {
        if self.0.len() == TURNS_KEPT {
            self.0.pop_front();
        }
        self.0.push_back(took);
    }

    /// The mean, without the slowest: one turn that waits out a timeout or a failover says little about the next.
    pub fn turn_time(&self) -> Micros {
        let (sum, slowest) = self.0.iter().fold((0, 0), |(sum, slowest), took| (sum + took, slowest.max(*took)));
        (sum - slowest) / (self.0.len().max(2) as u64 - 1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_slow_turn_does_not_set_the_pace() {
        let mut pace = Pace::default();
        [10, 5_000, 30].into_iter().for_each(|took| pace.note(took));
        assert_eq!(pace.turn_time(), 20);
        (0..TURNS_KEPT).for_each(|_| pace.note(70));
        assert_eq!(pace.turn_time(), 70);
    }
}
