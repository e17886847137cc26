//! Rivals who visit shops with generated handlers. `lanternfall-serial` draws the handlers and judges them.

use super::{Action, Plan, Sending};
use crate::chance::spread;
use crate::cluster::WALL_STEP_MS;
use crate::scenario::Scenario;
use fastrand::Rng;
use lanternfall_model::{MS, format_name};
pub use lanternfall_serial::{Market, TIGHT_BOUND_MS, Visit, is_raised_by_script};

pub const SCRIPT: &str = "shop";

impl Plan {
    pub(super) fn add_market(&mut self, scenario: &Scenario, rng: &mut Rng) {
        let salt = rng.u8(..);
        let name = |part: &str, number| format_name!("{part}{number}-{salt}");
        self.market = if rng.u8(..6) == 0 { Market::of_recounts(name) } else { Market::draw(rng, name) };
        self.market.clock_cycle_ms = Some(WALL_STEP_MS);
        let (mut at, mut last) = (0, None);
        for _ in 0..rng.usize(20..=50) {
            // Rivals come within a round trip or two of each other.
            let rival_of = last.filter(|_| rng.u8(..6) != 0);
            at = rival_of.map_or(rng.u64(..scenario.storm), |_| at + spread(rng, 10, 4 * scenario.delay + MS));
            let visit = self.market.draw_visit(rng, rival_of);
            let tag = self.add(&self.market.entrance(&visit).clone(), None, Action::Visit(visit));
            self.steps[tag].keyed = rng.u8(..8) == 0;
            for later in [0, spread(rng, 10, 2000 * MS)].into_iter().take(1 + usize::from(self.steps[tag].keyed)) {
                self.sendings.push(Sending { at: at + later, client: rng.usize(..scenario.clients), tag });
            }
            last = Some(visit);
        }
    }
}
