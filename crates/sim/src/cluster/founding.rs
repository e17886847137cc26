//! What `lanternfall found` does, on virtual time.

use super::Cluster;
use lanternfall_model::{MS, Micros, NodeId};
use lanternfall_world::{DRAWN_WORLD_IDS, Founding, FoundingStage};

const PAUSE: Micros = 5 * MS;

impl Cluster {
    /// One of the command's requests, unless the node is down. `command` tells one run of the command from another.
    pub fn ask_to_found(&mut self, node: NodeId, command: u64) -> Option<Founding> {
        let id = fastrand::Rng::with_seed(self.setup.seed ^ command.rotate_left(32)).u32(DRAWN_WORLD_IDS);
        let founding = self.host_mut(node).node_mut()?.found(id);
        self.wake(node);
        Some(founding)
    }

    /// Asks until the world has an id. Otherwise it returns the nodes that are missing after `patience`.
    pub fn found(&mut self, patience: Micros) -> Result<(), Vec<NodeId>> {
        let began = self.now;
        loop {
            let answer = self.nodes().into_iter().find_map(|node| self.ask_to_found(node, began));
            match answer {
                Some(Founding { stage: FoundingStage::Founded, .. }) => return Ok(()),
                _ if self.now >= began + patience => return Err(answer.map_or(self.nodes(), |it| it.missing)),
                _ => self.run_for(PAUSE + (self.now - began) / 8),
            }
        }
    }
}
