//! The node's dealings with its disk: frames, checkpoints, snapshots and the freeing of old segments.

use super::Log;
use crate::{
    Event, Machine,
    disk::{Done, Job, Record, Rest},
};
use lanternfall_model::{MS, Micros, ShardId};

const BULK_RETRY: Micros = 500 * MS;
/// No further snapshot is encoded for sending while this many bytes are on their way.
const SENDING_BYTES_MAX: usize = 32 << 20;
/// The log may grow to this many segments even if snapshots would be smaller.
const SEGMENTS_MIN: u64 = 4;

impl<M: Machine> Log<M> {
    /// Every group must have been flushed.
    pub(super) fn start_write(&mut self) {
        let wal = &mut self.cx.wal;
        if wal.needs_checkpoint() {
            let pinned = self.groups.all.values().filter_map(|group| group.oldest_segment()).min();
            let oldest_segment = if self.orphans.is_empty() { pinned.unwrap_or(wal.segment()) } else { wal.oldest() };
            wal.open_segment(oldest_segment);
            for (&shard, tombstone) in &self.tombstones {
                wal.push(Record::Dropped(shard, Box::new(tombstone.clone())));
            }
            for group in self.groups.all.values() {
                wal.push(Record::Group(group.record()));
            }
            wal.push(Record::Checkpoint { node: self.cx.node, oldest_segment });
        }
        self.jobs.push_back(Job::Write(wal.start_write(self.cx.now)));
    }

    /// Retries a failed write, and keeps the log to about twice the size of the snapshots.
    pub(super) fn tend_disk(&mut self) {
        let wal = &mut self.cx.wal;
        self.jobs.extend(wal.due_retry(self.cx.now).map(Job::Write));
        let snapshot_bytes: u64 = self.groups.all.values().map(|group| group.snapshot_bytes()).sum();
        let allowed_bytes = snapshot_bytes.max(self.cx.snapshot_after_bytes).saturating_mul(2);
        let oldest_allowed = wal.segment().saturating_sub(SEGMENTS_MIN.max(allowed_bytes / wal.segment_bytes()));
        if wal.oldest() < oldest_allowed {
            self.groups.all.values_mut().for_each(|group| group.leave_segments_before(&mut self.cx, oldest_allowed));
        }
    }

    pub(super) fn finish_job(&mut self, done: Done<M>) {
        match done {
            Done::Written { bytes } => {
                self.may_need_snapshot |= self.cx.rest.shorten(bytes);
                let unneeded = self.cx.wal.written(self.cx.now, bytes);
                if !unneeded.is_empty() {
                    self.jobs.push_back(Job::Remove(unneeded));
                }
                if self.cx.wal.wants_spare() {
                    self.jobs.push_back(Job::PrepareSpare { bytes: self.cx.wal.segment_bytes() as usize });
                }
                self.groups.touch_each(|group| group.awaits_disk());
            }
            Done::NotWritten(write, error) => {
                self.cx.note(format!("cannot write the log, and will keep trying: {error}"));
                self.cx.wal.not_written(self.cx.now, write);
            }
            Done::SparePrepared(result) => self.cx.wal.spare_prepared(result.is_ok()),
            Done::Removed => {}
            Done::Snapshot { meta, seat, bytes, kept, file } => {
                (self.is_snapshotting, self.may_need_snapshot) = (false, true);
                self.cx.rest = Rest::after_snapshot(self.cx.now, bytes);
                let Some(group) = self.groups.touch(meta.shard).filter(|group| group.replica().seat == seat) else {
                    return;
                };
                if let Some(file) = file {
                    group.start_sending(&mut self.cx, &meta, file);
                }
                match kept {
                    Some(Ok(())) => group.snapshot_saved(meta.position.index, bytes),
                    Some(Err(error)) => {
                        group.snapshot_failed();
                        self.bulk_failed(format!("cannot save a snapshot of shard {}: {error}", meta.shard));
                    }
                    None => {}
                }
            }
            Done::Installed { shard, seat, result } => self.installed(shard, seat, result),
        }
    }

    pub(super) fn bulk_failed(&mut self, note: String) {
        self.cx.note(note);
        self.bulk_retry_at = self.cx.now + BULK_RETRY;
    }

    fn may_send_snapshot(&self) -> bool {
        self.groups.all.values().map(|group| group.sending_bytes()).sum::<usize>() < SENDING_BYTES_MAX
    }

    pub(super) fn poll_snapshot_wanted(&mut self) -> Option<Event<M>> {
        if !std::mem::take(&mut self.may_need_snapshot) || self.is_snapshotting || self.cx.now < self.bulk_retry_at {
            return None;
        }
        let may_send = self.may_send_snapshot();
        let wishes =
            self.groups.all.iter().filter_map(|(&shard, it)| Some((it.snapshot_urgency(&self.cx, may_send)?, shard)));
        let (_, shard) = wishes.filter(|&(_, shard)| !self.is_needed_for_replay(shard)).max()?;
        Some(Event::SnapshotWanted { shard })
    }

    /// Answers `SnapshotWanted`. `machine` holds exactly the entries delivered so far.
    pub fn snapshot(&mut self, shard: ShardId, machine: M) {
        let may_send = self.may_send_snapshot();
        if !self.is_snapshotting
            && !self.is_needed_for_replay(shard)
            && let Some(group) = self.groups.all.get_mut(&shard)
            && let Some((meta, keep, send)) = group.plan_snapshot(&self.cx, may_send)
        {
            if send {
                group.hold_entries_for_copies();
            }
            self.is_snapshotting = true;
            self.jobs.push_back(Job::Snapshot { meta, seat: group.replica().seat, machine, keep, send });
        }
    }
}
