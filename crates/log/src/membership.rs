//! Who belongs to a group. Every change is a log entry that holds the whole new membership.
//!
//! A member is one copy of a shard on one disk. Its seat number is never given out again in that group, and a disk
//! remembers the seats that it has given up. So a node may start a copy for a seat exactly when the seat names its
//! disk and is not one of those: it cannot have voted or saved anything in that seat.

use crate::message::Position;
use lanternfall_model::{NodeId, QUORUM, VOTERS, VOTERS_MAX};
use raft::eraftpb::{ConfChangeSingle, ConfChangeTransition, ConfChangeType, ConfChangeV2, ConfState};
use serde::{Deserialize, Serialize};

/// Counts up from 1 in each group. 0 means none.
pub type Seat = u32;
/// Drawn at random when a node starts on an empty or damaged disk.
pub type DiskId = u64;

/// A member's address.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Replica {
    pub node: NodeId,
    pub seat: Seat,
}

impl Replica {
    pub fn raft_id(self) -> u64 {
        u64::from(self.seat) << 32 | u64::from(self.node)
    }

    pub fn from_raft_id(id: u64) -> Replica {
        Replica { node: id as NodeId, seat: (id >> 32) as Seat }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    pub replica: Replica,
    pub disk: DiskId,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Membership {
    pub voters: Vec<Member>,
    /// During a joint change, the voters before it. Otherwise empty.
    pub outgoing: Vec<Member>,
    pub learners: Vec<Member>,
    /// The nodes that should be the voters, the preferred owner first. Any owner works towards it.
    pub target: Vec<NodeId>,
    pub next_seat: Seat,
    /// The entry that holds this membership.
    pub since: Position,
}

impl Membership {
    pub fn founding(disks: &[(NodeId, DiskId)], first_seat: Seat) -> Membership {
        let seated = disks
            .iter()
            .zip(first_seat..)
            .map(|(&(node, disk), seat)| Member { replica: Replica { node, seat }, disk });
        Membership {
            voters: seated.collect(),
            outgoing: Vec::new(),
            learners: Vec::new(),
            target: disks.iter().map(|&(node, _)| node).collect(),
            next_seat: first_seat + disks.len() as Seat,
            since: Position::ORIGIN,
        }
    }

    /// Whether raft-rs can be given this membership. Checked on all that come from outside.
    pub fn is_valid(&self) -> bool {
        let seats: Vec<Seat> = self.members().map(|member| member.replica.seat).collect();
        !self.voters.is_empty()
            && self.voter_sets().all(|voters| (VOTERS..=VOTERS_MAX).contains(&voters.len()))
            && self.learners.len() <= VOTERS_MAX
            && is_target(&self.target)
            && is_distinct(&seats)
            && is_distinct(&self.outgoing)
            && seats.iter().all(|seat| (1..self.next_seat).contains(seat))
            && self.next_seat < Seat::MAX
            && self.since.is_valid()
    }

    /// Each member once.
    pub fn members(&self) -> impl Iterator<Item = &Member> {
        self.all_voters().chain(&self.learners)
    }

    pub fn all_voters(&self) -> impl Iterator<Item = &Member> {
        self.voters.iter().chain(self.outgoing.iter().filter(|member| !self.voters.contains(member)))
    }

    pub fn is_joint(&self) -> bool {
        !self.outgoing.is_empty()
    }

    pub fn is_voter(&self, replica: Replica) -> bool {
        self.all_voters().any(|member| member.replica == replica)
    }

    pub fn contains(&self, replica: Replica) -> bool {
        self.members().any(|member| member.replica == replica)
    }

    pub fn seats(&self, replica: Replica, disk: DiskId) -> bool {
        self.members().any(|member| *member == Member { replica, disk })
    }

    /// Whether `replica` was a member once and never will be again.
    pub fn has_removed(&self, replica: Replica) -> bool {
        (1..self.next_seat).contains(&replica.seat) && !self.contains(replica)
    }

    /// A node has two seats while the one on its lost disk is being replaced.
    pub fn newest_on(&self, node: NodeId) -> Option<Member> {
        self.members().filter(|member| member.replica.node == node).max_by_key(|member| member.replica.seat).copied()
    }

    /// Orders members by who should own the shard.
    pub fn preference(&self, replica: Replica) -> (usize, Seat) {
        (self.target.iter().position(|&node| node == replica.node).unwrap_or(VOTERS_MAX), replica.seat)
    }

    /// The greatest value that a quorum has reached.
    pub fn quorum_value(&self, value: impl Fn(Replica) -> u64) -> u64 {
        self.voter_sets().map(|voters| reached_by(QUORUM, voters, &value)).min().unwrap_or(0)
    }

    /// The greatest value that some member of every possible quorum has reached.
    pub fn witnessed_value(&self, value: impl Fn(Replica) -> u64) -> u64 {
        self.voter_sets().map(|voters| reached_by(witnesses_needed(voters), voters, &value)).min().unwrap_or(0)
    }

    /// Whether the chosen voters and one other would be a quorum of either set.
    pub fn is_quorum_with_one_more(&self, is_chosen: impl Fn(&Member) -> bool) -> bool {
        self.voter_sets().any(|voters| voters.iter().filter(|voter| is_chosen(voter)).count() + 1 >= QUORUM)
    }

    /// A decision needs a quorum of each.
    pub fn voter_sets(&self) -> impl Iterator<Item = &[Member]> {
        [&self.voters[..], &self.outgoing[..]].into_iter().filter(|voters| !voters.is_empty())
    }

    pub fn conf_state(&self) -> ConfState {
        let ids = |members: &[Member]| members.iter().map(|member| member.replica.raft_id()).collect();
        ConfState {
            voters: ids(&self.voters),
            voters_outgoing: ids(&self.outgoing),
            learners: ids(&self.learners),
            ..ConfState::default()
        }
    }

    /// Whether `next` is one step on, as an owner would make it.
    pub fn can_become(&self, next: &Membership) -> bool {
        let keeps_learners =
            next.learners.iter().all(|it| self.learners.contains(it) || it.replica.seat >= self.next_seat);
        if self.is_joint() {
            !next.is_joint() && next.voters == self.voters && next.learners == self.learners
        } else if next.is_joint() {
            let is_known = |voter| self.voters.contains(voter) || self.learners.contains(voter);
            next.outgoing == self.voters
                && next.voters != self.voters
                && next.voters.iter().all(is_known)
                && keeps_learners
        } else {
            next.voters == self.voters && keeps_learners
        }
    }

    /// The way from this membership to `next` in raft-rs's terms.
    pub fn changes_to(&self, next: &Membership) -> Vec<ConfChangeV2> {
        if self.is_joint() {
            return vec![ConfChangeV2::default()];
        }
        let single = |change_type, member: &Member| ConfChangeSingle {
            change_type,
            node_id: member.replica.raft_id(),
            ..ConfChangeSingle::default()
        };
        let promoted = next.voters.iter().filter(|member| !self.voters.contains(member));
        let added = next.learners.iter().filter(|member| !self.learners.contains(member));
        let removed = self.members().filter(|member| !next.voters.contains(member) && !next.learners.contains(member));
        let changes: Vec<_> = (promoted.map(|member| single(ConfChangeType::AddNode, member)))
            .chain(added.map(|member| single(ConfChangeType::AddLearnerNode, member)))
            .chain(removed.map(|member| single(ConfChangeType::RemoveNode, member)))
            .collect();
        if next.is_joint() {
            let transition = ConfChangeTransition::Explicit;
            return vec![ConfChangeV2 { transition, changes: changes.into(), ..ConfChangeV2::default() }];
        }
        // Given several changes of learners at once, raft-rs would start a joint change of its own.
        changes.into_iter().map(|change| ConfChangeV2 { changes: vec![change].into(), ..Default::default() }).collect()
    }
}

/// What a disk remembers of a copy that it no longer keeps.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Tombstone {
    pub seat: Seat,
    /// The membership that removed it, to show to members that do not know that it was committed.
    pub removed_by: Option<Membership>,
}

/// Any quorum of these voters includes one of this many: two of four, or three of five. So that many members who have
/// forgotten nothing know between them all that the group has decided. Every rule about bad disks asks for such *witnesses*.
pub const fn witnesses_needed(voters: &[Member]) -> usize {
    voters.len() - QUORUM + 1
}

/// The greatest value that `count` of the voters have reached.
pub fn reached_by(count: usize, voters: &[Member], value: impl Fn(Replica) -> u64) -> u64 {
    let mut values: [u64; VOTERS_MAX] = std::array::from_fn(|at| voters.get(at).map_or(0, |it| value(it.replica)));
    values.sort_unstable();
    values[VOTERS_MAX - count]
}

pub fn is_target(nodes: &[NodeId]) -> bool {
    (VOTERS..=VOTERS_MAX).contains(&nodes.len()) && is_distinct(nodes)
}

fn is_distinct<T: PartialEq>(items: &[T]) -> bool {
    items.iter().enumerate().all(|(at, item)| !items[..at].contains(item))
}
