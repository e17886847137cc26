//! Handlers that end in a write, whose receiver answers the client. Their object reads that receiver just before, which
//! keeps its replica warm, and just after, when it may not have its receipt yet.

use super::{Action, Bound, Part, Plan, Sending};
use crate::chance::spread;
use crate::scenario::Scenario;
use fastrand::Rng;
use lanternfall_model::MS;

impl Plan {
    pub(super) fn add_passes(&mut self, scenario: &Scenario, rng: &mut Rng) {
        let pair = rng.choose_multiple(self.actors.iter().map(|actor| actor.id.clone()), 2);
        let (sender, receiver) = (&pair[1], &pair[0]);
        let bound = if rng.bool() { Bound::Ms(5000) } else { Bound::Default };
        for _ in 0..rng.u8(2..10) {
            let (at, client) = (rng.u64(..scenario.storm), rng.usize(..scenario.clients));
            let write = Action::Write { id: receiver.clone(), guarded: false, bumps: false, coins: 0 };
            let tag = self.add_event(sender, [write]);
            let Action::Handler(handler) = &mut self.steps[tag].action else { unreachable!("it is an event") };
            handler.passes = true;
            self.sendings.push(Sending { at, client, tag });
            let later = [(); 3].map(|()| at + spread(rng, 2 * MS, 300 * MS));
            for at in [at.saturating_sub(100 * MS)].into_iter().chain(later) {
                let read = Action::Read { ids: vec![receiver.clone()], part: Part::State, bound };
                let tag = self.add_event(sender, [read]);
                self.sendings.push(Sending { at, client, tag });
            }
        }
    }
}
