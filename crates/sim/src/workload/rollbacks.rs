//! Deploys and rollbacks that take `state_version` down as well as up, so that objects close and open again.

use super::{Action, Plan, Sending, source};
use crate::check::{Verdict, progress};
use crate::cluster::Cluster;
use crate::scenario::Scenario;
use fastrand::Rng;
use lanternfall_client::Call;
use lanternfall_model::protocol::Op;
use lanternfall_model::{SECOND, script_object_id};

/// Its shape is later than that of any edition in a plan.
const MENDING_EDITION: u8 = 7;
/// A handler that sleeps so long keeps its object on the earlier code.
const LINGERING_MS: u64 = 105_000;

/// As `actor.luau` works it out.
pub fn state_version_of(edition: u8) -> u32 {
    u32::from(edition).div_ceil(3) + 1
}

impl Plan {
    pub(super) fn add_rollbacks(&mut self, scenario: &Scenario, rng: &mut Rng) {
        self.has_rollbacks = true;
        for _ in 0..rng.u8(2..12) {
            let creator = rng.choice(&self.creators).expect("there is the operator").clone();
            let edition = rng.u8(..MENDING_EDITION);
            let action = if rng.u8(..3) == 0 { Action::Rollback } else { Action::Deploy { edition } };
            let tag = self.add(&script_object_id(&creator, "actor"), None, action);
            // Beside other requests, so that it finds handlers under way.
            let at = rng.choice(&self.sendings).map_or(0, |sending| sending.at.min(scenario.storm));
            let client = rng.choice(self.clients_of_creator(&creator)).expect("each creator has clients");
            self.sendings.push(Sending { at, client, tag });
        }
        // Later in its sleep an upgrade would wait for it, and so would the events that end a long storm or a beat.
        if scenario.storm < 10 * SECOND && !scenario.has_beat && rng.u8(..8) == 0 {
            let host = rng.choice(&self.actors).expect("there are actors").id.clone();
            let tag = self.add_event(&host, [Action::Mark, Action::Sleep { ms: LINGERING_MS }, Action::Mark]);
            self.steps[tag].timeout_ms = Some(2_000);
            self.sendings.push(Sending { at: rng.u64(..scenario.storm / 2), client: 0, tag });
        }
    }

    /// On a healed cluster, each creator deploys a script that fits all its objects.
    pub fn mend_scripts(&self, cluster: &mut Cluster) -> Verdict {
        if !self.has_rollbacks {
            return Ok(());
        }
        progress::await_ready(cluster).and_then(|()| progress::await_answers(cluster))?;
        for creator in &self.creators {
            progress::await_room_in_busy_logs(cluster)?;
            let deploy = Call::new(script_object_id(creator, "actor"), Op::Deploy { source: source(MENDING_EDITION) });
            let client = cluster.clients().find(|client| cluster.holder(*client).creator() == Some(creator.as_str()));
            let request = cluster.submit(client.expect("each creator has clients"), deploy);
            cluster.wait(request).map_err(|error| format!("a mending deploy failed with {error}"))?;
        }
        cluster.run_for(SECOND);
        Ok(())
    }
}
