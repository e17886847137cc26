//! A node that has started may have missed revocations, so it checks no token until its list is known to be current.
//!
//! The director's word is enough. So that the directory may be down, so is that of nodes on several other machines. Those
//! that have just started themselves count only after a while: all of them may have lost the last revocation in one
//! power cut, and the director will soon have it.

use super::Node;
use crate::directory::MAP_ID;
use crate::{ListSource, PeerMessage};
use lanternfall_model::directory::{Bulletin, Tally};
use lanternfall_model::{MS, Micros, NodeId, SECOND, Set};

const ROUND_INTERVAL: Micros = 50 * MS;
const ASKED_IN_A_ROUND: usize = 6;
/// In a small cluster, most of the other machines are enough.
const MACHINES_NEEDED: usize = 4;
const UNSURE_COUNT_AFTER: Micros = 10 * SECOND;

pub struct Doubt {
    since: Micros,
    pub next_round: Micros,
    asked: usize,
    /// The addresses of those whose lists it has.
    machines: Set<String>,
}

impl Doubt {
    pub fn since(now: Micros) -> Doubt {
        Doubt { since: now, next_round: now, asked: 0, machines: Set::default() }
    }
}

impl Node {
    /// Whether its `Output::Bulletin`s so far hold the revocations from before its start. Until then, refuse clients.
    pub fn knows_revocations(&self) -> bool {
        self.doubt.is_none()
    }

    pub(super) fn ask_for_revoked(&mut self) {
        let link = &mut self.cx.link;
        let Some(doubt) = self.doubt.as_mut().filter(|doubt| link.now >= doubt.next_round) else { return };
        doubt.next_round = link.now + ROUND_INTERVAL.max(link.crowd_interval());
        let nodes = &link.routes.map().nodes;
        let first = nodes.partition_point(|node| node.id <= link.me) + doubt.asked;
        let peers = (first..first + ASKED_IN_A_ROUND).map(|at| nodes[at % nodes.len()].id);
        let mut asked = Vec::from_iter(peers.filter(|peer| *peer != link.me));
        doubt.asked += ASKED_IN_A_ROUND;
        asked.push(link.routes.route(link.routes.shard_of(&MAP_ID)).node);
        asked.sort_unstable();
        asked.dedup();
        link.send_to_all(&asked, PeerMessage::WantRevoked(self.bulletins.revoked.tally()));
    }

    pub(super) fn tell_revoked(&mut self, to: NodeId, held: Tally) {
        if let Some(director) = self.shards.owner_of(&MAP_ID) {
            return director.tell_revoked(to, held);
        }
        let source = if self.knows_revocations() { ListSource::Current } else { ListSource::Unsure };
        let numbers = self.bulletins.revoked.all_unknown_to(held).to_vec();
        self.cx.link.send(to, PeerMessage::Revoked { numbers, source });
    }

    pub(super) fn handle_revoked(&mut self, from: NodeId, numbers: Vec<u64>, source: ListSource) {
        self.handle_bulletin(Bulletin::Revoked(numbers));
        let (Some(doubt), link) = (&mut self.doubt, &self.cx.link) else { return };
        let map = link.routes.map();
        let is_other = |address: &&String| map.node(link.me).is_none_or(|own| own.address != **address);
        if source == ListSource::Current || link.now >= doubt.since + UNSURE_COUNT_AFTER {
            doubt.machines.extend(map.node(from).map(|node| &node.address).filter(is_other).cloned());
        }
        let others = Set::from_iter(map.nodes.iter().map(|node| &node.address).filter(is_other)).len();
        if source == ListSource::Director || doubt.machines.len() >= MACHINES_NEEDED.min(others / 2 + 1) {
            self.doubt = None;
        }
    }
}
