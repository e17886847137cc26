//! How a node gains and loses copies: received snapshots, forks and removals.

use super::Log;
use crate::{
    Machine,
    disk::{Job, Record, RecoveredLog, SnapshotMeta, snapshot_name},
    group::Group,
    membership::{DiskId, Member, Replica, Seat, Tombstone},
    message::{Body, Chunk, ChunkAck, Item, Position, Standing},
    transfer::Receiving,
};
use lanternfall_model::{NodeId, SECOND, ShardId};
use std::io;

/// No further snapshot is taken in while this many bytes are on their way, or fewer on a small node.
const RECEIVING_BYTES_MAX: u64 = 48 << 20;

impl<M: Machine> Log<M> {
    pub(super) fn dropped_seat(&self, shard: ShardId) -> Seat {
        self.tombstones.get(&shard).map_or(0, |tombstone| tombstone.seat)
    }

    fn reply(&mut self, shard: ShardId, from: Seat, to: Replica, body: Body) {
        self.cx.links.send(to.node, Item { shard, from, to: to.seat, body });
    }

    pub(super) fn send_standing(&mut self, shard: ShardId, to: Replica, their_disk: DiskId) {
        let group = self.groups.all.get(&shard);
        let is_unsettled = self.installing.contains(&shard) || group.is_some_and(|group| group.ending.is_some());
        if is_unsettled || !self.cx.wal.is_identity_durable() {
            return;
        }
        let moved_on = match group {
            Some(group) => group.membership().newest_on(to.node).is_none(),
            None => self.tombstones.get(&shard).is_some_and(|tombstone| tombstone.removed_by.is_some()),
        };
        let held = group.map_or(0, |group| group.replica().seat);
        let is_no_stranger = self.cx.now < self.disk_new_until
            || self.groups.all.values().all(|group| group.membership().members().any(|it| it.disk == their_disk));
        let standing =
            Standing { disk: self.cx.wal.disk(), held, dropped: self.dropped_seat(shard), moved_on, is_no_stranger };
        self.reply(shard, held, to, Body::Standing(standing));
    }

    /// Asks these nodes whether the group has removed this one. The members that it knows may all be gone.
    pub fn ask_if_removed(&mut self, shard: ShardId, nodes: &[NodeId]) {
        // A founder that has lost its disk awaits its founding groups, with no seat in them.
        let seat = self.groups.all.get(&shard).map_or(0, |group| group.replica().seat);
        nodes.iter().for_each(|&node| self.reply(shard, seat, Replica { node, seat: 0 }, Body::Ask));
    }

    /// Shows a member the membership that removed it, or that removed this node.
    pub(super) fn send_removal(&mut self, shard: ShardId, to: Replica) {
        let known = match self.groups.all.get(&shard) {
            Some(group) if !group.membership().has_removed(to) => None,
            Some(group) => Some((group.replica().seat, group.membership(), Some(group.skips().to_vec()))),
            None => self.tombstones.get(&shard).and_then(|dead| Some((dead.seat, dead.removed_by.as_ref()?, None))),
        };
        if let Some((seat, membership, skips)) = known {
            self.reply(shard, seat, to, Body::Removed(Box::new(membership.clone()), skips));
        }
    }

    /// Whether some group can be rebuilt only by replaying this shard's log, which must then stay as it is.
    pub(super) fn is_needed_for_replay(&self, shard: ShardId) -> bool {
        !self.orphans.is_empty()
            || self.groups.awake().any(|(_, group)| group.unsaved_fork().is_some_and(|(parent, _)| parent == shard))
    }

    pub(super) fn on_chunk(&mut self, shard: ShardId, from: Replica, seat: Seat, chunk: Chunk) {
        let (now, group) = (self.cx.now, self.groups.all.get(&shard));
        if seat <= self.dropped_seat(shard) || group.is_some_and(|it| it.replica().seat != seat || it.ending.is_some())
        {
            return;
        }
        let is_installing = self.installing.contains(&shard);
        let is_needless = match group {
            // Beside a loaded state it would double the memory, and this node may be about to make its own.
            Some(_) if chunk.is_routine && self.standbys.contains_key(&shard) => true,
            Some(group) if chunk.is_routine => !group.has_use_for_snapshot(chunk.index),
            Some(group) => group.committed() >= chunk.index,
            None => chunk.is_routine,
        };
        if !is_installing && is_needless {
            return self.reply(
                shard,
                seat,
                from,
                Body::ChunkAck(ChunkAck { file: chunk.file, received: 0, question: 0, done: true }),
            );
        }
        if !is_installing && (now < self.bulk_retry_at || self.is_needed_for_replay(shard)) {
            return;
        }
        let current = self.receiving.get(&shard);
        if current.is_none_or(|current| current.id != chunk.file) {
            let others = self.receiving.iter().filter(|(other, _)| **other != shard);
            let is_full = others.fold(0, |sum, (_, other)| other.reserved_bytes().saturating_add(sum))
                >= RECEIVING_BYTES_MAX.min(self.entry_bytes_max / 2);
            if is_installing || is_full || current.is_some_and(|current| current.from != from && !current.is_spent()) {
                let wait = ChunkAck { file: chunk.file, received: 0, question: chunk.offset, done: false };
                // Only a sender that has stalled and asks is answered, so that it tries again slowly.
                return if chunk.data.is_empty() {
                    self.reply(shard, seat, from, Body::ChunkAck(wait))
                };
            }
            self.receiving.insert(shard, Receiving::new(from, seat, &chunk, now));
        }
        let receiving = self.receiving.get_mut(&shard).expect("found or inserted above");
        receiving.accept(now, chunk);
        // Its sender has no reason to wait until a routine snapshot is saved.
        let ack = receiving.ack(receiving.is_routine && receiving.is_complete());
        self.reply(shard, seat, from, Body::ChunkAck(ack));
        self.save_received(shard);
    }

    /// Saves the file if it is whole. A routine one waits until its entries, which may hold a fork, are delivered.
    pub(super) fn save_received(&mut self, shard: ShardId) {
        if !self.receiving.get(&shard).is_some_and(Receiving::is_complete) || self.is_needed_for_replay(shard) {
            return;
        }
        let (receiving, group) =
            (self.receiving.get_mut(&shard).expect("just found"), self.groups.touch(shard, &self.cx));
        let Receiving { seat, index, is_routine, .. } = *receiving;
        let may_compact = |group: &&mut Group| {
            group.replica().seat == seat
                && group.applied() >= index
                && group.can_save_snapshot(&self.cx)
                && group.has_use_for_snapshot(index)
        };
        if is_routine && !group.as_ref().is_some_and(may_compact) {
            return;
        }
        let Some(pieces) = receiving.take_file() else { return };
        if is_routine {
            group.into_iter().for_each(|group| group.set_saving(true));
        } else {
            group.into_iter().for_each(|group| group.set_installing(true));
            self.installing.insert(shard);
        }
        let member = Member { replica: Replica { node: self.cx.node, seat }, disk: self.cx.wal.disk() };
        self.jobs.push_back(Job::Receive { shard, member, index, is_routine, pieces });
    }

    pub(super) fn installed(&mut self, shard: ShardId, seat: Seat, result: io::Result<(SnapshotMeta, u64)>) {
        self.installing.remove(&shard);
        let receiving = self.receiving.remove(&shard);
        let mut group = self.groups.touch(shard, &self.cx);
        if let Some(group) = &mut group {
            group.set_installing(false);
        }
        let (meta, bytes) = match result {
            Ok(installed) => installed,
            Err(error) => return self.bulk_failed(format!("cannot save a new copy of shard {shard}: {error}")),
        };
        self.bulk_failures = None;
        match group {
            Some(group) if group.ending.is_some() || !group.is_behind(meta.position) => return,
            Some(group) => group.install(&mut self.cx, meta, bytes),
            None => {
                let (position, is_preferred) = (meta.position, meta.membership.target[0] == self.cx.node);
                let mut group = Group::new(&mut self.cx, meta, Some(bytes), RecoveredLog::empty(seat, position));
                if position == Position::ORIGIN {
                    group.start_new(&self.cx, self.cx.began_empty, is_preferred.then_some(SECOND));
                    // The other founders answer that they have no copy, and are sent one.
                    group.inquire(&mut self.cx);
                }
                self.add_group(shard, group);
            }
        }
        if let Some(receiving) = receiving {
            self.reply(shard, seat, receiving.from, Body::ChunkAck(receiving.ack(true)));
        }
    }

    /// Starts group `child` with the members of `parent`, whose last delivered entry forks it. A restart may replay it.
    pub(super) fn fork(&mut self, parent: ShardId, child: ShardId) {
        let is_known = self.groups.all.contains_key(&child) || self.installing.contains(&child);
        let dropped = self.dropped_seat(child);
        let Some(group) = self.groups.touch(parent, &self.cx).filter(|_| !is_known) else { return };
        let me = group.replica();
        let is_seated = group.membership().voters.iter().any(|voter| voter.replica == me) && me.seat > dropped;
        if is_seated && self.orphans.get(&child).is_none_or(|log| log.seat == me.seat) {
            let group = group.fork(&mut self.cx, child, self.orphans.remove(&child));
            self.add_group(child, group);
            self.may_need_snapshot = true;
        }
    }

    /// Once all that the disk held has been replayed, a log that no fork has claimed has lost its snapshot.
    pub(super) fn settle_orphans(&mut self) {
        if !self.orphans.is_empty() && self.deliverable.is_empty() {
            for (shard, log) in std::mem::take(&mut self.orphans) {
                self.bury(shard, Tombstone { seat: log.seat, removed_by: None });
            }
        }
    }

    fn bury(&mut self, shard: ShardId, tombstone: Tombstone) {
        self.cx.wal.push(Record::Dropped(shard, Box::new(tombstone.clone())));
        self.tombstones.insert(shard, tombstone);
    }

    pub(super) fn drop_ended(&mut self) {
        let ended = self.groups.awake().filter_map(|(shard, group)| Some((shard, group.ending.clone()?)));
        for (shard, tombstone) in ended.collect::<Vec<_>>() {
            if !self.is_needed_for_replay(shard) && !self.installing.contains(&shard) {
                self.groups.remove(shard);
                self.receiving.remove(&shard);
                self.jobs.push_back(Job::Remove(vec![snapshot_name(shard, tombstone.seat)]));
                self.bury(shard, tombstone);
            }
        }
    }
}
