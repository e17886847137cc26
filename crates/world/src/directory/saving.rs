//! When a revocation may be answered.
//!
//! After a power cut the directory may wait for a member without limit, and tokens must be checked meanwhile, if only for the
//! command that ends the wait. So nodes then rely on the lists that they have saved: a node merges those of over half of all
//! nodes. The director answers a revocation once so many nodes have saved it that any such majority includes two of them. One
//! of the two may then have an old disk.
//!
//! No node may act on the token after the answer. So that also waits until each quorum of each shard has a node that has saved it,
//! and then until the other nodes have had time to hear it from those, or to find that they are cut off. The map runs ahead of a
//! move, so those are also the quorums of the voters that the shard has named. With no such word, any node may be a voter.
//!
//! The revocation takes effect before that, as soon as it is logged. Only its answer waits.

use crate::ShardReport;
use lanternfall_model::protocol::{Outcome, Reply};
use lanternfall_model::{Map, Micros, NodeId, QUORUM, Reign, SECOND, ShardId, ShardInfo, ShardMap};

/// A node compares lists with its shards' members every second, and takes no token two seconds after it has lost their owners.
const TIME_TO_SPREAD: Micros = 3 * SECOND;

pub fn lists_to_read(map: &ShardMap) -> usize {
    map.nodes.len() / 2 + 1
}

fn lists_to_save(map: &ShardMap) -> usize {
    map.nodes.len() - lists_to_read(map) + 2
}

pub struct HeldAnswer {
    pub session: u64,
    pub seq: u64,
    pub outcome: Outcome,
    /// How many of the directory's revocations must be saved first.
    pub needs: usize,
}

impl HeldAnswer {
    /// A rotation has ended the old token, so its caller could not ask again after a timeout. The caller saves the new token,
    /// and then waits by revoking the old one too.
    fn has_new_token(&self) -> bool {
        matches!(&self.outcome, Ok(Reply::Tokens(reply)) if !reply.records.is_empty())
    }
}

/// What the director knows of the nodes' lists.
#[derive(Default)]
pub struct Saving {
    /// How many of the directory's revocations, from the first on, each node has saved.
    pub saved: Map<NodeId, usize>,
    /// The same for a process on an empty or moved folder. Its disk outlasts a power cut, but its node may be unaware elsewhere.
    pub saved_by_unsettled: Map<NodeId, usize>,
    /// How many of its own node's revocations the directory is known to have.
    pub adopted: usize,
    held: Vec<HeldAnswer>,
    /// When so many revocations will have spread, for each count that enough nodes have saved and an answer waits for.
    spread_at: Map<usize, Micros>,
    /// Each set of voters that a shard has had since its owner last reported no change under way, and the latest reign.
    voters: Map<ShardId, (Reign, Vec<Vec<NodeId>>)>,
}

impl Saving {
    pub fn note_voters(&mut self, ShardReport { shard, reign, voters, is_changing, .. }: &ShardReport) {
        let (latest, sets) = self.voters.entry(*shard).or_default();
        if reign >= latest {
            *latest = *reign;
            sets.retain(|_| *is_changing);
            self.add_voters(*shard, voters.clone());
        }
    }

    pub fn add_voters(&mut self, shard: ShardId, voters: Vec<NodeId>) {
        let (_, sets) = self.voters.entry(shard).or_default();
        if !sets.contains(&voters) {
            sets.push(voters);
        }
    }

    /// `Admin::Revoke` and `Admin::Ban` are the orders whose answers name no node.
    #[inline]
    pub fn tells_of_revocation(outcome: &Outcome) -> bool {
        match outcome {
            Ok(Reply::Tokens(reply)) => !reply.revoked.is_empty(),
            Ok(Reply::Administered { node, .. }) => *node == 0,
            _ => false,
        }
    }

    /// A resend's answer takes the place of the first.
    pub fn hold(&mut self, answer: HeldAnswer) {
        self.held.retain(|held| (held.session, held.seq) != (answer.session, answer.seq));
        self.held.push(answer);
    }

    pub fn take_due(&mut self, map: &ShardMap, now: Micros) -> Vec<HeldAnswer> {
        let is_due = |held: &mut HeldAnswer| {
            let lacks = |node: &NodeId| self.saved.get(node).is_none_or(|saved| *saved < held.needs);
            let lacking = map.nodes.iter().filter(|node| lacks(&node.id)).count();
            let has_unaware_quorum = |voters: &Vec<NodeId>| voters.iter().filter(|node| lacks(node)).count() >= QUORUM;
            let may_serve_unaware = |shard: &ShardInfo| match self.voters.get(&shard.id) {
                Some((_, sets)) => sets.iter().chain([&shard.members]).any(has_unaware_quorum),
                None => lacking >= QUORUM,
            };
            let mut has_spread = || {
                !map.shards.iter().any(may_serve_unaware)
                    && now >= *self.spread_at.entry(held.needs).or_insert(now + TIME_TO_SPREAD)
            };
            let is_on_disk = |node: &NodeId| !lacks(node) || self.saved_by_unsettled.get(node) >= Some(&held.needs);
            map.nodes.iter().filter(|node| is_on_disk(&node.id)).count() >= lists_to_save(map)
                && (lacking == 0 || held.has_new_token() || has_spread())
        };
        let due = self.held.extract_if(.., is_due).collect();
        self.spread_at.retain(|needs, _| self.held.iter().any(|held| held.needs == *needs));
        due
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::directory::tests::node;

    #[test]
    fn two_savers_are_in_every_majority_and_one_node_may_be_down() {
        for count in 4..40 {
            let map = ShardMap::founding((1..=count).map(|id| node(id, id, 0)).collect(), 1);
            let (read, saved, count) = (lists_to_read(&map), lists_to_save(&map), count as usize);
            assert!(read + saved >= count + 2 && read < count && saved < count, "{count} nodes");
        }
    }
}
