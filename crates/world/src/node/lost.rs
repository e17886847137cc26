//! Disks that an operator has declared lost.
//!
//! The word must work while the directory's own shard waits for that disk, so it does not go through the directory. Any node
//! takes it, and adds the disk's id to its revocations. Those reach every node, are saved by each, and are merged into the
//! directory once that is back. The log bars whatever is among them.
//!
//! A shard that has lost two disks has no owner to report, and may be the directory's. So the member that leads its rescue
//! chooses a *stand-in* for one of them itself. With that third copy the shard is served, and the director does the rest.

use super::Node;
use crate::{Output, PeerMessage, directory};
use lanternfall_log::{Absence, DiskId, GroupStatus};
use lanternfall_model::directory::Bulletin;
use lanternfall_model::{Code, Error, Map, Micros, NodeId, SECOND, ShardId, ShardMap, VOTERS};

/// A stand-in that has not begun to take its copy after this long gives way to the next.
const STAND_IN_PATIENCE: Micros = 4 * SECOND;

/// When each rescue that this node leads began.
pub type Rescues = Map<ShardId, Micros>;

/// The disks to bar for `node`, by what the nodes that could be asked know of it.
pub fn disks_to_bar(map: &ShardMap, node: NodeId, absences: &[Absence]) -> Result<Vec<DiskId>, Error> {
    if map.node(node).is_none() {
        return Err(Code::NotFound.because(format!("there is no node {node}")));
    }
    if absences.iter().any(|absence| absence.still_answers) {
        return Err(Code::Conflict.because(format!("node {node} still answers, so its disk is not lost")));
    }
    if 2 * absences.len() < map.nodes.len() {
        let (heard, all) = (absences.len(), map.nodes.len());
        return Err(Code::Refused.because(format!(
            "only {heard} of {all} nodes answer, so node {node} may be running beyond a cut in the network"
        )));
    }
    if absences.len() <= VOTERS / 2 {
        return Err(Code::Conflict.because(format!(
            "too few nodes run to serve a shard, and none can join meanwhile; if node {node}'s disk is gone, start a node \
             with an empty folder in its place"
        )));
    }
    if let Some(shard) = absences.iter().flat_map(|absence| &absence.last_hope_of).min() {
        return Err(Code::Conflict.because(format!(
            "shard {shard} has lost other disks, and could never be rebuilt without node {node}'s; if that is gone too, \
             restore a backup"
        )));
    }
    let mut disks = Vec::from_iter(absences.iter().flat_map(|absence| absence.disks.iter().copied()));
    disks.sort_unstable();
    disks.dedup();
    Ok(disks)
}

impl Node {
    pub fn absence_of(&self, node: NodeId) -> Absence {
        self.log.absence_of(node)
    }

    /// Takes the result of `disks_to_bar`. All revocations go along, so that a shard which goes on without such a disk has
    /// heard of every token that this node refuses.
    pub fn declare_lost(&mut self, disks: Vec<DiskId>) {
        self.handle_bulletin(Bulletin::Revoked(disks));
        let everyone = Vec::from_iter(self.map().nodes.iter().map(|node| node.id));
        let all = Bulletin::Revoked(self.bulletins.revoked.numbers().to_vec());
        self.cx.link.multicast(&everyone, PeerMessage::Bulletin(all));
    }

    pub(super) fn bar_disks(&mut self, revoked: &[u64]) {
        self.log.bar_disks(revoked);
        self.announce_return();
        if self.log.is_own_disk_barred() {
            self.cx.link.outputs.push_back(Output::Stop(
                "this folder's disk was declared lost by `lanternfall drain --lost`, so it can never rejoin. Its data is \
                 kept. To use the machine again, start its node with an empty folder"
                    .into(),
            ));
        }
    }

    /// A node that was declared lost, and is back on another disk, must be waited for again.
    pub(super) fn announce_return(&mut self) {
        if let Some(marks) = self.log.marks_of_return() {
            self.declare_lost(marks);
        }
    }

    /// Has each rescue that this node leads replace a barred voter.
    pub(super) fn choose_stand_ins(&mut self, groups: &[GroupStatus]) {
        let (now, earlier) = (self.cx.link.now, std::mem::take(&mut self.rescues));
        for group in groups.iter().filter(|group| group.is_rescuing) {
            let began = earlier.get(&group.shard).copied().unwrap_or(now);
            self.rescues.insert(group.shard, began);
            let is_copying = group.learners.iter().any(|learner| !group.silent.contains(learner));
            let Some(barred) = group.barred.first().filter(|_| !is_copying) else { continue };
            let mut members = Vec::from_iter(group.voters.iter().copied().filter(|voter| voter != barred));
            let candidates = directory::stand_ins(self.map(), &group.voters, &group.barred);
            let turn = ((now - began) / STAND_IN_PATIENCE) as usize;
            // The barred voter's own node has a turn too, since it may be back with an empty disk.
            members.push(*candidates.get(turn % (candidates.len() + 1)).unwrap_or(barred));
            members.sort_by_key(|member| group.barred.contains(member));
            self.log.set_members(group.shard, members);
        }
    }
}
