//! The nodes that tell a session of new owners: one on each of the machines that it is linked to.
//!
//! News only saves time. A lane that misses it finds the owner by its own silence timer.

use super::outbox::Outbox;
use lanternfall_grid::{StationId, machine_id};
use lanternfall_model::protocol::ToNode;
use lanternfall_model::{MS, Micros, NodeId, ShardMap};

/// A node that turns the client away answers each question with a reset.
const ASK_AGAIN_AFTER: Micros = 250 * MS;

struct Informant {
    machine: StationId,
    node: NodeId,
    ask_at: Micros,
}

#[derive(Default)]
pub struct Informants(Vec<Informant>);

impl Informants {
    /// `choice` is random, so that clients spread over a machine's nodes.
    pub fn set_machines(&mut self, now: Micros, map: &ShardMap, machines: [StationId; 2], choice: u64) {
        self.0.retain(|informant| machines.contains(&informant.machine) && map.node(informant.node).is_some());
        for machine in machines {
            let nodes: Vec<_> = map.nodes.iter().filter(|node| machine_id(&node.address) == machine).collect();
            if !nodes.is_empty() && self.0.iter().all(|informant| informant.machine != machine) {
                self.0.push(Informant { machine, node: nodes[choice as usize % nodes.len()].id, ask_at: now });
            }
        }
    }

    pub fn nearest(&self) -> Option<NodeId> {
        self.0.first().map(|informant| informant.node)
    }

    pub fn handle_reset(&mut self, now: Micros, is_reset: impl Fn(NodeId) -> bool) {
        for informant in self.0.iter_mut().filter(|informant| is_reset(informant.node)) {
            informant.ask_at = informant.ask_at.min(now + ASK_AGAIN_AFTER);
        }
    }

    pub fn ask(&mut self, now: Micros, outbox: &mut Outbox) {
        for informant in self.0.iter_mut().filter(|informant| now >= informant.ask_at) {
            informant.ask_at = Micros::MAX;
            outbox.put(informant.node, &ToNode::WantNews);
        }
    }

    pub fn deadline(&self) -> Micros {
        self.0.iter().map(|informant| informant.ask_at).min().unwrap_or(Micros::MAX)
    }
}
