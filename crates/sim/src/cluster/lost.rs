//! What `lanternfall status` and `drain --lost` do through a gateway. Here they reach every running node at once.

use super::Cluster;
use lanternfall_model::{Code, Error, NodeId};
use lanternfall_world::{Inquest, Node, Wait};

impl Cluster {
    /// One for each member that says whom its shard waits for.
    pub fn waits(&self) -> Vec<Wait> {
        let statuses = self.nodes().into_iter().filter_map(|node| self.host(node).status());
        statuses.flat_map(|status| status.groups).filter_map(|group| group.waits_for).collect()
    }

    pub fn declare_lost(&mut self, lost: NodeId) -> Result<(), Error> {
        self.declare_all_lost(&[lost])
    }

    fn ask_all<T>(&mut self, question: impl Fn(&mut Node) -> T) -> Vec<T> {
        self.nodes().into_iter().filter_map(|node| self.host_mut(node).node_mut().map(&question)).collect()
    }

    /// It goes to a node that can check the operator's token, or else uses the cluster's secret.
    pub fn declare_all_lost(&mut self, lost: &[NodeId]) -> Result<(), Error> {
        let ways_in = self.ask_all(|core| (!core.knows_revocations(), core.holdings().node));
        let (_, node) = ways_in.into_iter().min().ok_or_else(|| Code::Refused.because("no node runs"))?;
        let claim = self.now();
        let testimonies = self.ask_all(|core| core.claim_lost(claim, lost.to_vec()));
        let absences = lost.iter().map(|&lost| (lost, self.ask_all(|core| core.absence_of(lost)))).collect();
        let core = self.host_mut(node).node_mut().expect("it has just answered");
        let declared = core.declare_lost(&Inquest { claim, absences, testimonies });
        declared.inspect_err(|_| drop(self.ask_all(|core| core.claim_lost(claim, Vec::new()))))?;
        self.wake(node);
        lost.iter().for_each(|lost| self.tell(format!("node {lost} is declared lost, at node {node}")));
        Ok(())
    }
}
