//! Disks that an operator has declared lost.
//!
//! The word must work while the directory's own shard waits for that disk, so it does not go through the directory. Any node
//! takes it, and adds the disk's id to its revocations. Those reach every node, are saved by each, and are merged into the
//! directory once that is back. The log bars whatever is among them.
//!
//! A bar cannot be undone, so it is checked first, for all its nodes together. Over half of the cluster must answer, and each node
//! that does notes a *claim* on those that are to be barred. Of two words at once, one therefore knows of the other.
//!
//! A claim lapses, but a bar that only a cut-off node has may surface at any time. So over half of the nodes first save a *notice*
//! of each bar, and a later word counts on no node of which there is one, until every other node answers.
//!
//! A shard that has lost two disks has no owner to report, and may be the directory's. So the member that leads its rescue
//! chooses a *stand-in* for one of them itself. With that third copy the shard is served, and the director does the rest.

use super::Node;
use crate::{Declaration, Output, PeerMessage, directory, unserved};
use lanternfall_log::{Absence, GroupStatus, Holdings};
use lanternfall_model::directory::Bulletin;
use lanternfall_model::{Code, Error, Map, Micros, NodeId, SECOND, Set, ShardId, ShardMap, VOTERS};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;

/// A stand-in that has not begun to take its copy after this long gives way to the next.
const STAND_IN_PATIENCE: Micros = 4 * SECOND;

/// When each rescue that this node leads began.
pub type Rescues = Map<ShardId, Micros>;

/// Far longer than it takes to check a word and have it saved.
const CLAIM_LIFE: Micros = 20 * SECOND;

/// The nodes that each word under way would bar, and when its claim was noted.
pub type WordsUnderWay = Map<u64, (Vec<NodeId>, Micros)>;

/// A node's answer to a claim.
#[derive(Clone, Serialize, Deserialize)]
pub struct Testimony {
    pub holdings: Holdings,
    /// The nodes that other words are about to bar.
    pub claimed: Vec<NodeId>,
}

/// What the cluster has said to one word.
pub struct Inquest {
    pub claim: u64,
    /// Each node that is to be barred, with what the others know of it.
    pub absences: Vec<(NodeId, Vec<Absence>)>,
    pub testimonies: Vec<Testimony>,
}

impl Inquest {
    /// Whether so many nodes are enough to declare another lost.
    pub fn can_be_held_by(map: &ShardMap, answers: usize) -> bool {
        answers >= directory::lists_to_read(map)
    }

    fn check_silence(map: &ShardMap, node: NodeId, absences: &[Absence]) -> Result<(), Error> {
        // A shard that has gone back may count on a node that has left the map.
        if !(1..=map.plan.last_node).contains(&node) {
            return Err(Code::NotFound.because(format!("there is no node {node}")));
        }
        if absences.iter().any(|absence| absence.still_answers) {
            return Err(Code::Conflict.because(format!("node {node} still answers, so its disk is not lost")));
        }
        if absences.len() <= VOTERS / 2 && 2 * absences.len() >= map.nodes.len() {
            return Err(Code::Conflict.because(format!(
                "too few nodes run to serve a shard, and none can join meanwhile; if node {node}'s disk is gone, start a node \
                 with an empty folder in its place"
            )));
        }
        if !Inquest::can_be_held_by(map, absences.len()) {
            let (heard, all) = (absences.len(), map.nodes.len());
            return Err(Code::Refused.because(format!(
                "only {heard} of {all} nodes answer, so node {node} may be running beyond a cut in the network; start more, \
                 with an empty folder where a disk is gone"
            )));
        }
        Ok(())
    }

    /// How many nodes must note the claim, and save the bars.
    pub fn nodes_needed(map: &ShardMap) -> usize {
        directory::lists_to_read(map)
    }

    fn check(&self, map: &ShardMap) -> Result<(), Error> {
        self.absences.iter().try_for_each(|(node, absences)| Inquest::check_silence(map, *node, absences))?;
        if self.testimonies.len() < Inquest::nodes_needed(map) {
            return Err(Code::Refused.because("too few nodes have said which copies they hold"));
        }
        let nodes = Vec::from_iter(self.absences.iter().map(|(node, _)| *node));
        let holdings = Vec::from_iter(self.testimonies.iter().map(|testimony| &testimony.holdings));
        let up = Set::from_iter(holdings.iter().map(|holdings| holdings.node));
        let shards = unserved(map, &|node| up.contains(&node), &holdings);
        let word = Declaration::of(map, &nodes, &holdings);
        if let Some(ended) = shards.iter().find(|shard| word.would_end(shard)) {
            let needed = Vec::from_iter(ended.absent().into_iter().filter(|node| nodes.contains(node)));
            return Err(Code::Conflict.because(format!(
                "shard {} would lose a third copy with nodes {needed:?}, and could never be rebuilt, so no disk is barred. \
                 Bring one of them back, or restore a backup",
                ended.shard
            )));
        }
        if let Some(ended) = shards.iter().find(|shard| word.may_end(shard, &[])) {
            return Err(Code::Conflict.because(format!(
                "an earlier request to declare a node lost did not finish, and with its bar shard {} would lose a third copy. \
                 Nodes {:?} may have that bar, so bring them back first, or name them too",
                ended.shard, word.silent
            )));
        }
        let claimed = Vec::from_iter(self.testimonies.iter().flat_map(|testimony| &testimony.claimed).copied());
        if shards.iter().any(|shard| word.may_end(shard, &claimed)) {
            return Err(Code::Refused.because("other nodes of the same shard are being declared lost just now"));
        }
        Ok(())
    }
}

impl Node {
    pub fn absence_of(&self, node: NodeId) -> Absence {
        self.log.absence_of(node)
    }

    pub fn holdings(&self) -> Holdings {
        self.log.holdings()
    }

    /// `claim` is a random number. The same with no nodes withdraws it.
    pub fn claim_lost(&mut self, claim: u64, nodes: Vec<NodeId>) -> Testimony {
        let now = self.cx.link.now;
        self.claims.retain(|other, (_, noted_at)| *other != claim && now < *noted_at + CLAIM_LIFE);
        let claimed =
            self.claims.values().flat_map(|(nodes, _)| nodes).filter(|it| !nodes.contains(it)).copied().collect();
        self.claims.insert(claim, (nodes, now));
        Testimony { holdings: self.holdings(), claimed }
    }

    /// Gives the notices that other nodes must save before `declare_lost`.
    pub fn check_word(&self, inquest: &Inquest) -> Result<Vec<u64>, Error> {
        inquest.check(self.map())?;
        if self.claims.get(&inquest.claim).is_none_or(|(_, noted_at)| self.cx.link.now > noted_at + CLAIM_LIFE / 2) {
            return Err(Code::Refused.because("the other nodes took too long to answer"));
        }
        Ok(inquest.absences.iter().map(|(node, _)| self.log.notice_of_bar(*node)).collect())
    }

    /// Bars all the nodes or none. It gives the numbers that other nodes are to save.
    pub fn declare_lost(&mut self, inquest: &Inquest) -> Result<Vec<u64>, Error> {
        self.check_word(inquest)?;
        let mut numbers = Vec::new();
        for (node, absences) in &inquest.absences {
            let disks = BTreeSet::from_iter(absences.iter().flat_map(|absence| &absence.disks).copied());
            numbers.extend(self.log.bars_for(*node, &Vec::from_iter(disks)));
        }
        self.spread_bars(numbers.clone());
        Ok(numbers)
    }

    /// Takes the result of a node's `check_word` or `declare_lost`, and says whether it is on this node's disk yet.
    pub fn save_bars(&mut self, numbers: &[u64]) -> bool {
        self.handle_bulletin(Bulletin::Revoked(numbers.to_vec()));
        let mut unsaved = self.bulletins.revoked.numbers().iter().skip(self.bulletins.saved.count());
        !unsaved.any(|number| numbers.contains(number))
    }

    /// All revocations go along, so that a shard which goes on without a barred disk has heard of every token that this node refuses.
    fn spread_bars(&mut self, numbers: Vec<u64>) {
        self.handle_bulletin(Bulletin::Revoked(numbers));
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
            self.spread_bars(marks);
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
