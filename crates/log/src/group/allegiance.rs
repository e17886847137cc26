//! How a third node can confirm an owner, in the same round trip in which it asks that owner something.
//!
//! It asks the followers whom they follow. If a quorum was still in the owner's term when the question came, no other node
//! had been elected when it left. That needs no clock. A follower that has restarted may have forgotten a later term, so the
//! owner names the boots whose word counts: those whose echoes would count for its own lease.

use super::Group;
use crate::context::Context;
use lanternfall_model::QUORUM;
use raft::StateRole;
use serde::{Deserialize, Serialize};

/// One boot of a member follows the owner of this term.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Allegiance {
    term: u64,
    boot: u64,
}

/// The followers that can confirm an owner, and how many of them it takes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Electorate {
    followers: Vec<Allegiance>,
    needed: usize,
}

impl Electorate {
    pub fn is_satisfied_by(&self, heard: &[Allegiance]) -> bool {
        self.followers.iter().filter(|follower| heard.contains(follower)).count() >= self.needed
    }
}

impl Group {
    /// Present if this member would echo a heartbeat now.
    pub fn allegiance(&self, cx: &Context) -> Option<Allegiance> {
        let follows = self.raft.state == StateRole::Follower && self.raft.leader_id != raft::INVALID_ID;
        let is_member = self.ending.is_none() && !self.is_apart;
        (follows && is_member).then(|| Allegiance { term: self.raft.term, boot: cx.links.own_boot() })
    }

    /// Absent while the members change.
    pub fn electorate(&self, cx: &Context) -> Option<Electorate> {
        let owner = self.owner.as_ref().filter(|owner| owner.is_reigning && !self.membership.is_joint())?;
        let voters = self.membership.voters.iter().filter_map(|voter| owner.peer(voter.replica));
        let sure = voters.filter(|peer| peer.difference.is_sure(self.confirmed_at(cx)));
        let boots = sure.filter_map(|peer| cx.links.boot_of(peer.replica.node));
        let followers = boots.map(|boot| Allegiance { term: owner.term, boot }).collect();
        Some(Electorate { followers, needed: QUORUM - 1 })
    }
}
