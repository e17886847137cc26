//! One client writes to an actor while another client and a script read it, closely, just as its owner fails.
//!
//! An owner that has been replaced can do harm only for the tenth of a second before it notices. Requests at random
//! times almost never put both a write and a read in that gap.

use super::{Action, Bound, Part, Plan, Sending};
use crate::scenario::Scenario;
use fastrand::Rng;
use lanternfall_model::{MS, Micros};

const WARM_UP: Micros = 200 * MS;
const LENGTH: Micros = 600 * MS;
const BEAT: Micros = 25 * MS;

impl Plan {
    pub(super) fn add_duel(&mut self, scenario: &Scenario, rng: &mut Rng) {
        let pair = rng.choose_multiple(self.actors.iter().map(|actor| actor.id.clone()), 2);
        let (target, reader) = (&pair[1], &pair[0]);
        let start = rng.u64(LENGTH..=scenario.storm.max(LENGTH));
        let read = |bound| Action::Read { ids: vec![target.clone()], part: Part::State, bound };
        for at in (start - WARM_UP..start + LENGTH).step_by(BEAT as usize) {
            let tag = if rng.bool() {
                self.add(target, None, read(Bound::Fresh))
            } else {
                self.add_event(reader, [read(Bound::Default)])
            };
            self.sendings.push(Sending { at, client: 1, tag });
            if at >= start && rng.u8(..3) == 0 {
                let tag = self.add(
                    target,
                    None,
                    Action::Write { id: target.clone(), guarded: false, bumps: false, coins: 0 },
                );
                self.sendings.push(Sending { at, client: 0, tag });
            }
        }
        self.duels.push((start, target.clone()));
    }
}
