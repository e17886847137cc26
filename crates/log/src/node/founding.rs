//! How a new cluster's groups come to exist, and why an empty disk in an old cluster founds nothing.
//!
//! Only a group's first member founds it, and only once all the others have said that their disks have never held it.
//! It seats those very disks, and they get their copies as any newcomer would. The disks that once held a group may all
//! have been replaced, so nothing is founded by a disk that is in no world, or in one that is known to be whole.

use super::Log;
use crate::{
    Founding, GroupStatus, Machine, World,
    disk::{Job, Record, SnapshotMeta},
    membership::{DiskId, Membership, is_target},
    message::{Body, Item, Standing},
};
use lanternfall_model::{NodeId, ShardId};
use std::{collections::BTreeMap, io};

/// Founders are asked at every tick at first, and then once in `SLOW_TICKS`.
const EAGER_TICKS: u64 = 64;
const SLOW_TICKS: u64 = 4;
/// A disk that is in no world may wait for an operator for hours.
const BLANK_TICKS: u64 = 32;

/// A founding group of which this node has no copy.
pub struct Awaited<M> {
    members: Vec<NodeId>,
    /// Kept by the first member, for as long as the group may be new.
    machine: Option<M>,
    blank_disks: BTreeMap<NodeId, DiskId>,
}

impl<M> Awaited<M> {
    pub fn status(&self, shard: ShardId) -> GroupStatus {
        GroupStatus { shard, voters: self.members.clone(), ..GroupStatus::default() }
    }
}

const fn ask(shard: ShardId) -> Item {
    Item { shard, from: 0, to: 0, body: Body::Ask }
}

impl<M: Machine> Log<M> {
    pub fn world(&self) -> World {
        self.cx.world
    }

    /// What a restart would find. Peers are told no more than this.
    pub fn saved_world(&self) -> World {
        self.saved_world
    }

    /// A blank disk enters `world`, and one that is in it learns what is new of it.
    pub fn enter_world(&mut self, world: World) {
        let world = self.cx.world.joined_with(world).or_in(self.newest_format);
        if world != self.cx.world {
            self.cx.world = world;
            for record in Record::of_world(world) {
                self.world_frame = self.cx.wal.push(record);
            }
        }
    }

    pub(super) fn note_world_saved(&mut self) {
        if self.cx.world != self.saved_world && self.world_frame <= self.cx.wal.durable() {
            self.saved_world = self.cx.world;
            self.ask_founders();
        }
    }

    /// The caller knows that the group exists.
    pub fn forgo_founding(&mut self, shard: ShardId) {
        self.awaited.get_mut(&shard).into_iter().for_each(|awaited| awaited.machine = None);
    }

    pub(super) fn await_founding(&mut self, founding: Vec<Founding<M>>) -> io::Result<()> {
        for Founding { shard, members, machine } in founding {
            if !is_target(&members) {
                let cause = format!("shard {shard} needs four or five different members, not {members:?}");
                return Err(io::Error::new(io::ErrorKind::InvalidInput, cause));
            }
            // A copy that was lost, and not removed, is expected back.
            let has_left = self.tombstones.get(&shard).is_some_and(|tombstone| tombstone.removed_by.is_some());
            if members.contains(&self.cx.node) && !self.groups.all.contains_key(&shard) && !has_left {
                let machine = (members[0] == self.cx.node).then_some(machine);
                self.awaited.insert(shard, Awaited { members, machine, blank_disks: BTreeMap::new() });
            }
        }
        Ok(())
    }

    pub(super) fn ask_founders(&mut self) {
        let interval = if self.saved_world.is_blank() { BLANK_TICKS } else { SLOW_TICKS };
        if self.ticks < EAGER_TICKS || self.ticks.is_multiple_of(interval) {
            for (&shard, awaited) in &self.awaited {
                for &node in awaited.members.iter().filter(|&&node| node != self.cx.node) {
                    self.cx.links.send(node, ask(shard));
                }
            }
        }
    }

    /// Asks a node that has just been met, and forgets what its earlier boot said.
    pub(super) fn ask_founder(&mut self, node: NodeId) {
        for (&shard, awaited) in self.awaited.iter_mut().filter(|(_, awaited)| awaited.members.contains(&node)) {
            awaited.blank_disks.remove(&node);
            self.cx.links.send(node, ask(shard));
        }
    }

    pub(super) fn on_founder_standing(&mut self, shard: ShardId, node: NodeId, standing: Standing) {
        // The founder's own copy may have been damaged before anyone was sent it.
        let seat = self.dropped_seat(shard) + 1;
        if standing.moved_on {
            self.awaited.remove(&shard);
        }
        let Some(awaited) = self.awaited.get_mut(&shard).filter(|awaited| awaited.members.contains(&node)) else {
            return;
        };
        if standing.held != 0 || standing.dropped != 0 {
            awaited.machine = None;
            return;
        }
        awaited.blank_disks.insert(node, standing.disk);
        awaited.blank_disks.insert(self.cx.node, self.cx.wal.disk());
        if let Some(machine) = &awaited.machine
            && awaited.blank_disks.len() == awaited.members.len()
            && !self.saved_world.is_blank()
            && !self.cx.world.is_whole
            && self.cx.wal.is_identity_durable()
            && self.cx.now >= self.bulk_retry_at
            && self.installing.insert(shard)
        {
            let disks: Vec<_> = awaited.members.iter().map(|node| (*node, awaited.blank_disks[node])).collect();
            let meta = SnapshotMeta::first(shard, Membership::founding(&disks, seat));
            self.jobs.push_back(Job::Found { meta, seat, machine: machine.clone() });
        }
    }
}
