//! Who holds the copies of the shards that have no owner. `status` and `drain --lost` both go by this.
//!
//! The map names the nodes that a shard is moving to, and its members know the voters that it has. A shard needs both, since
//! restarted voters hear the map's nodes before they elect. A copy counts as gone only on the word of its own node or of an operator.

use lanternfall_log::{Holdings, Ownerless, Voter};
use lanternfall_model::{Map, NodeId, QUORUM, Set, ShardId, ShardInfo, ShardMap};
use std::collections::BTreeSet;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Copy {
    AtHand,
    /// Its node does not answer.
    Absent,
    Gone,
}

/// A shard that no node has said it owns.
pub struct Unserved {
    pub shard: ShardId,
    /// The map's members, and each set of voters.
    sets: Vec<Vec<(NodeId, Copy)>>,
}

struct Survey<'a> {
    is_up: &'a dyn Fn(NodeId) -> bool,
    holdings: Map<NodeId, &'a Holdings>,
    lost: Set<NodeId>,
}

/// A node that is up and has not said what it holds is taken to hold its copies.
pub fn unserved(map: &ShardMap, is_up: &dyn Fn(NodeId) -> bool, holdings: &[&Holdings]) -> Vec<Unserved> {
    let owned = Set::from_iter(holdings.iter().flat_map(|node| &node.owned));
    let mut reports = Vec::from_iter(holdings.iter().flat_map(|node| &node.ownerless));
    reports.sort_by_key(|group| group.since);
    let newest = Map::from_iter(reports.into_iter().map(|group| (group.shard, group)));
    let survey = Survey {
        is_up,
        holdings: holdings.iter().map(|holdings| (holdings.node, *holdings)).collect(),
        lost: holdings.iter().flat_map(|node| &node.lost).copied().collect(),
    };
    let describe = |(at, shard): (usize, &ShardInfo)| {
        let sets = match newest.get(&shard.id) {
            Some(group) => survey.of_group(shard, group),
            None => vec![survey.of_unseen(shard, map.shards[..at].last())],
        };
        Unserved { shard: shard.id, sets }
    };
    map.shards.iter().enumerate().filter(|(_, shard)| !owned.contains(&shard.id)).map(describe).collect()
}

impl Survey<'_> {
    fn copy_on(&self, node: NodeId, is_lost: bool, holds: impl Fn(&Holdings) -> bool) -> (NodeId, Copy) {
        match self.holdings.get(&node) {
            Some(holdings) if !holds(holdings) => (node, Copy::Gone),
            _ if (self.is_up)(node) => (node, Copy::AtHand),
            _ if is_lost => (node, Copy::Gone),
            _ => (node, Copy::Absent),
        }
    }

    /// A newcomer need only answer.
    fn of_group(&self, shard: &ShardInfo, group: &Ownerless) -> Vec<Vec<(NodeId, Copy)>> {
        let of_voter = |voter: &Voter| {
            self.copy_on(voter.node, voter.is_barred, |node| node.copies.contains(&(shard.id, voter.seat)))
        };
        let listed = shard.members.iter().map(|node| self.copy_on(*node, self.lost.contains(node), |_| true));
        group.voter_sets.iter().map(|voters| voters.iter().map(of_voter).collect()).chain([listed.collect()]).collect()
    }

    /// It may not have been split off yet, and is then still a part of the shard before it.
    fn of_unseen(&self, shard: &ShardInfo, before: Option<&ShardInfo>) -> Vec<(NodeId, Copy)> {
        let parent = before.filter(|before| before.id < shard.id && before.members == shard.members);
        let holds = |node: &Holdings| {
            node.copies.iter().any(|(held, _)| *held == shard.id || parent.is_some_and(|parent| *held == parent.id))
        };
        shard.members.iter().map(|node| self.copy_on(*node, self.lost.contains(node), holds)).collect()
    }
}

impl Unserved {
    pub fn nodes(&self) -> BTreeSet<NodeId> {
        self.sets.iter().flatten().map(|(node, _)| *node).collect()
    }

    /// The nodes that do not answer, and may still have a copy.
    pub fn absent(&self) -> BTreeSet<NodeId> {
        self.sets.iter().flatten().filter(|(_, copy)| *copy == Copy::Absent).map(|(node, _)| *node).collect()
    }

    pub fn lacks_quorum(&self) -> bool {
        self.sets.iter().any(|set| set.iter().filter(|(_, copy)| *copy == Copy::AtHand).count() < QUORUM)
    }

    /// Whether it can never be rebuilt from the disks that are left.
    pub fn has_ended(&self) -> bool {
        self.sets.iter().any(|set| set.iter().filter(|(_, copy)| *copy == Copy::Gone).count() >= QUORUM)
    }

    /// Whether it could never be rebuilt without these nodes' disks. That takes a member of every quorum that it has had.
    fn would_end_without(&self, nodes: &[NodeId], already_lost: &[NodeId]) -> bool {
        self.sets.iter().any(|set| {
            let is_gone = |(node, copy): &&(NodeId, Copy)| {
                *copy == Copy::Gone || (*copy == Copy::Absent && already_lost.contains(node))
            };
            let taken = set.iter().filter(|holder| !is_gone(holder) && nodes.contains(&holder.0)).count();
            taken > 0 && taken + set.iter().filter(is_gone).count() >= QUORUM
        })
    }
}

/// An operator's word that some nodes are lost, as far as it bears on the count of copies.
pub struct Declaration {
    nodes: Vec<NodeId>,
    already_lost: Vec<NodeId>,
    /// The other nodes that do not answer.
    pub silent: Vec<NodeId>,
    /// Those whose bars, from earlier words that did not finish, a silent node may have.
    noticed: Vec<NodeId>,
}

impl Declaration {
    pub fn of(map: &ShardMap, nodes: &[NodeId], holdings: &[&Holdings]) -> Declaration {
        let up = Set::from_iter(holdings.iter().map(|holdings| holdings.node));
        let lost = BTreeSet::from_iter(holdings.iter().flat_map(|holdings| &holdings.lost).copied());
        let is_silent = |node: &NodeId| !up.contains(node) && !nodes.contains(node) && !lost.contains(node);
        let silent = Vec::from_iter(map.nodes.iter().map(|node| node.id).filter(is_silent));
        let noticed = holdings.iter().filter(|_| !silent.is_empty()).flat_map(|holdings| &holdings.noticed);
        let noticed = Vec::from_iter(BTreeSet::from_iter(noticed.copied()));
        Declaration { nodes: nodes.to_vec(), already_lost: Vec::from_iter(lost), silent, noticed }
    }

    pub fn would_end(&self, shard: &Unserved) -> bool {
        shard.would_end_without(&self.nodes, &self.already_lost)
    }

    /// Whether it would together with bars that may yet surface, and those of the `claimed` nodes.
    pub fn may_end(&self, shard: &Unserved, claimed: &[NodeId]) -> bool {
        shard.absent().iter().any(|node| self.nodes.contains(node))
            && shard.would_end_without(&[&self.nodes, &self.noticed, claimed].concat(), &self.already_lost)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn map_of(members: &[[NodeId; 4]]) -> ShardMap {
        let shard =
            |(id, members): (ShardId, &[NodeId; 4])| ShardInfo { id, first_slot: id, members: members.to_vec() };
        ShardMap { shards: (0..).zip(members).map(shard).collect(), ..ShardMap::default() }
    }

    /// Its voters are nodes 1 to 4.
    fn member_of_shard_0(node: NodeId) -> Holdings {
        let voters = (1..=4).map(|node| Voter { node, seat: node, is_barred: false }).collect();
        let ownerless = vec![Ownerless { shard: 0, since: (1, 1), voter_sets: vec![voters] }];
        Holdings { node, copies: vec![(0, node)], ownerless, ..Holdings::default() }
    }

    #[test]
    fn a_shard_in_mid_move_waits_for_its_voters_though_most_of_the_maps_members_are_up() {
        let up = [member_of_shard_0(1), member_of_shard_0(2), Holdings { node: 5, ..Holdings::default() }];
        let shards = unserved(&map_of(&[[1, 2, 3, 5]]), &|node| [1, 2, 5].contains(&node), &up.each_ref());
        assert!(shards[0].lacks_quorum() && !shards[0].would_end_without(&[3, 4], &[]));
        assert_eq!(shards[0].absent(), [3, 4].into());
    }

    #[test]
    fn a_shard_that_is_yet_to_be_split_off_has_its_parents_copies() {
        let up = [1, 2, 3].map(member_of_shard_0);
        let ends = |members| {
            unserved(&map_of(&[[1, 2, 3, 4], members]), &|node| node < 4, &up.each_ref())[1]
                .would_end_without(&[4], &[])
        };
        assert!(!ends([1, 2, 3, 4]) && ends([2, 3, 4, 1]));
    }
}
