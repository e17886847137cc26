//! An operator's word that a disk is gone.
//!
//! A barred disk counts as a lost copy in every group, so its members stop waiting for it (`group::tally`), and two that are
//! left of four rebuild their shard (`group::rescue`). Neither step needs the word to be true for there to be one owner, since every
//! quorum still overlaps every other. What a wrong word can cost is an entry that only the barred disk had.
//!
//! The bar is on the disk, so the node may come back with an empty one. The log does not store bars: its user repeats them at
//! every start.

use super::Log;
use crate::{
    Absence, DiskId, Holdings, Machine, Ownerless, Voter,
    context::Context,
    membership::{Member, witnesses_needed},
    message::Position,
    timing::STILL_ANSWERS,
};
use lanternfall_model::NodeId;

impl<M: Machine> Log<M> {
    /// A number that is no disk's id does no harm.
    pub fn bar_disks(&mut self, disks: &[DiskId]) {
        self.cx.bars.extend(disks);
    }

    pub fn is_own_disk_barred(&self) -> bool {
        let Context { bars, world, node, began_empty, wal, listing, .. } = &self.cx;
        // An empty disk hears of earlier bars before its map is first confirmed.
        let is_used = (!began_empty || listing.has_been_current) && self.newest_shard().is_some();
        bars.contains(&wal.disk()) || (is_used && bars.covers_any_disk_of(*world, *node))
    }

    /// The numbers that declare a node lost. `disks` are from all the absences that could be had.
    pub fn bars_for(&self, node: NodeId, disks: &[DiskId]) -> Vec<u64> {
        self.cx.bars.to_declare(self.cx.world, node, disks)
    }

    /// The number that says that a node's bar may follow.
    pub fn notice_of_bar(&self, node: NodeId) -> u64 {
        self.cx.bars.notice(self.cx.world, node)
    }

    pub fn is_declared_lost(&self, node: NodeId) -> bool {
        !self.cx.bars.is_empty() && self.cx.bars.is_lost(self.cx.world, node)
    }

    pub fn holdings(&self) -> Holdings {
        let (cx, groups) = (&self.cx, self.groups.all.iter());
        let voter = |&Member { replica, disk }: &Member| Voter {
            node: replica.node,
            seat: replica.seat,
            is_barred: cx.bars.contains(&disk),
        };
        let ownerless = groups.clone().filter(|(_, group)| group.lacks_owner(cx)).map(|(&shard, group)| {
            let Position { term, index } = group.membership().since;
            let voter_sets = group.membership().voter_sets().map(|voters| voters.iter().map(voter).collect());
            Ownerless { shard, since: (term, index), voter_sets: voter_sets.collect() }
        });
        let is_noticed = |node: &NodeId| !cx.bars.is_empty() && cx.bars.contains(&self.notice_of_bar(*node));
        Holdings {
            node: cx.node,
            owned: groups.clone().filter(|(_, group)| group.is_reigning()).map(|(&shard, _)| shard).collect(),
            copies: groups.map(|(&shard, group)| (shard, group.replica().seat)).collect(),
            ownerless: ownerless.collect(),
            lost: cx.listing.nodes().filter(|node| self.is_declared_lost(*node)).collect(),
            noticed: cx.listing.nodes().filter(is_noticed).collect(),
        }
    }

    /// If this node was declared lost with another disk, the marks that say that it is back. Every node must be given them.
    pub fn marks_of_return(&self) -> Option<Vec<u64>> {
        let Context { bars, world, node, .. } = &self.cx;
        let is_back = bars.is_lost(*world, *node) && !self.is_own_disk_barred();
        is_back.then(|| bars.marks_to_make(*world, *node, false).collect())
    }

    pub fn absence_of(&self, node: NodeId) -> Absence {
        let is_heard = self.cx.links.heard_at(node).is_some_and(|at| self.cx.since(at) < STILL_ANSWERS);
        let mut absence = Absence { still_answers: is_heard || node == self.cx.node, ..Absence::default() };
        let is_barred = |member: &Member| self.cx.bars.contains(&member.disk);
        // A rescue needs a member of every quorum that there has been.
        let is_last_hope = |voters: &[Member]| {
            let kept = Vec::from_iter(voters.iter().filter(|voter| !is_barred(voter)).map(|voter| voter.replica.node));
            kept.contains(&node) && kept.len() <= witnesses_needed(voters)
        };
        for (&shard, group) in &self.groups.all {
            let seats = group.membership().members().filter(|member| member.replica.node == node);
            absence.disks.extend(seats.map(|member| member.disk));
            if group.membership().voter_sets().any(is_last_hope) {
                absence.last_hope_of.push(shard);
            }
        }
        absence.disks.sort_unstable();
        absence.disks.dedup();
        absence
    }
}
