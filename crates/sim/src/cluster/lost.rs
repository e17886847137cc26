//! What `lanternfall status` and `drain --lost` do through a gateway. Here they reach every running node at once.

use super::Cluster;
use lanternfall_model::{Code, Error, NodeId};
use lanternfall_world::{Wait, disks_to_bar};

impl Cluster {
    /// One for each member that says whom its shard waits for.
    pub fn waits(&self) -> Vec<Wait> {
        let statuses = self.nodes().into_iter().filter_map(|node| self.host(node).status());
        statuses.flat_map(|status| status.groups).filter_map(|group| group.waits_for).collect()
    }

    /// It needs a node that can check the operator's token.
    pub fn declare_lost(&mut self, lost: NodeId) -> Result<(), Error> {
        let (mut absences, mut way_in) = (Vec::new(), None);
        for node in self.nodes() {
            let Some(core) = self.host_mut(node).node_mut() else { continue };
            absences.push(core.absence_of(lost));
            way_in = way_in.or(core.knows_revocations().then_some(node));
        }
        let node = way_in.ok_or_else(|| Code::Refused.because("no node can check a token"))?;
        let core = self.host_mut(node).node_mut().expect("it has just answered");
        let disks = disks_to_bar(core.map(), lost, &absences)?;
        core.declare_lost(disks);
        self.wake(node);
        self.tell(format!("node {lost} is declared lost, at node {node}"));
        Ok(())
    }
}
