//! A spell in which the queues of one or two actors are kept full. Much of the work is sent just then.

use super::Plan;
use crate::scenario::Scenario;
use fastrand::Rng;
use lanternfall_model::{MS, Micros, Name};
use std::ops::Range;

#[derive(Clone, Debug)]
pub struct Flood {
    pub during: Range<Micros>,
    pub targets: Vec<Name>,
}

impl Plan {
    pub(super) fn add_flood(&mut self, scenario: &Scenario, rng: &mut Rng) {
        let length = rng.u64(600 * MS..2000 * MS);
        let start = rng.u64(..=scenario.storm.saturating_sub(length));
        // The first actor is the busiest.
        let places = [0, rng.usize(..self.actors.len())];
        let targets = places[..rng.usize(1..3)].iter().map(|place| self.actors[*place].id.clone()).collect();
        self.flood = Some(Flood { during: start..start + length, targets });
    }
}
