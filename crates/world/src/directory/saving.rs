//! When a revocation may be answered.
//!
//! After a power cut the directory may wait for a member without limit, and tokens must be checked meanwhile, if only for the
//! command that ends the wait. So nodes then rely on the lists that they have saved: a node merges those of over half of all
//! nodes. The director answers a revocation once so many nodes have saved it that any such majority includes two of them. One
//! of the two may then have an old disk.
//!
//! The revocation takes effect before that, as soon as it is logged. Only its answer waits.

use lanternfall_model::protocol::{Outcome, Reply};
use lanternfall_model::{Map, NodeId, ShardMap};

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

/// What the director knows of the nodes' lists.
#[derive(Default)]
pub struct Saving {
    /// How many of the directory's revocations, from the first on, each node has saved.
    pub saved: Map<NodeId, usize>,
    /// How many of its own node's revocations the directory is known to have.
    pub adopted: usize,
    held: Vec<HeldAnswer>,
}

impl Saving {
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

    pub fn take_due(&mut self, map: &ShardMap) -> Vec<HeldAnswer> {
        let is_due = |held: &mut HeldAnswer| {
            let savers = map.nodes.iter().filter(|node| self.saved.get(&node.id).is_some_and(|it| *it >= held.needs));
            savers.count() >= lists_to_save(map)
        };
        self.held.extract_if(.., is_due).collect()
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
