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
