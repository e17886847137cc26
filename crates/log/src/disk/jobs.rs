//! The work that runs beside the core: encoding, checksums, writes and syncs.

use super::format::{DRAFT_NAME, Record, SPARE_NAME, SegmentId, SnapshotMeta, segment_name, snapshot_name};
use crate::{
    Disk, Lane, Machine,
    membership::{Member, Seat},
};
use bytes::Bytes;
use lanternfall_model::ShardId;
use std::io;

/// Large files are synced in pieces, so that a commit never queues behind much dirty data.
const PIECE_BYTES: usize = 1 << 20;

pub struct DiskJob<M>(pub(crate) Job<M>);
pub struct DiskDone<M>(pub(crate) Done<M>);

/// One frame of the log. After a failure it is written again whole, as a failed sync may have dropped any of it.
pub struct Write {
    pub segment: SegmentId,
    pub offset: u64,
    pub sequence: u64,
    pub records: Vec<Record>,
    pub size_hint: usize,
    /// A file to take over for a new segment. Overwriting needs no change to metadata, and so syncs faster.
    pub recycle: Option<String>,
}

pub enum Job<M> {
    Write(Write),
    PrepareSpare {
        bytes: usize,
    },
    Remove(Vec<String>),
    /// Encodes a group's own state, to keep or to send or both.
    Snapshot {
        meta: SnapshotMeta,
        seat: Seat,
        machine: M,
        keep: bool,
        send: bool,
    },
    Found {
        meta: SnapshotMeta,
        seat: Seat,
        machine: M,
    },
    Install {
        shard: ShardId,
        member: Member,
        file: Vec<u8>,
    },
}

pub enum Done<M> {
    Written { bytes: u64 },
    NotWritten(Write, io::Error),
    SparePrepared(io::Result<()>),
    Removed,
    Snapshot { meta: SnapshotMeta, seat: Seat, bytes: u64, kept: Option<io::Result<()>>, file: Option<Bytes> },
    Installed { shard: ShardId, seat: Seat, result: io::Result<(SnapshotMeta, M, u64)> },
}

impl<M: Machine> DiskJob<M> {
    pub fn lane(&self) -> Lane {
        if matches!(self.0, Job::Write(_)) { Lane::Commit } else { Lane::Bulk }
    }

    /// Runs beside the core. The result, failures included, goes to `Log::disk_done`.
    pub fn run(self, disk: &mut dyn Disk) -> DiskDone<M> {
        DiskDone(match self.0 {
            Job::Write(mut write) => match write.run(disk) {
                Ok(bytes) => Done::Written { bytes },
                Err(error) => Done::NotWritten(write, error),
            },
            Job::PrepareSpare { bytes } => Done::SparePrepared(write_afresh(disk, SPARE_NAME, &vec![0; bytes])),
            Job::Remove(files) => {
                // What cannot be removed now is found and removed at the next start.
                files.iter().for_each(|file| drop(disk.remove(file)));
                Done::Removed
            }
            Job::Snapshot { meta, seat, machine, keep, send } => {
                let file = meta.encode_with(&machine);
                drop(machine);
                let kept = keep.then(|| save_snapshot(disk, meta.shard, seat, &file));
                Done::Snapshot { meta, seat, bytes: file.len() as u64, kept, file: send.then(|| file.into()) }
            }
            Job::Found { meta, seat, machine } => {
                let (shard, file) = (meta.shard, meta.encode_with(&machine));
                let result = save_snapshot(disk, shard, seat, &file).map(|()| (meta, machine, file.len() as u64));
                Done::Installed { shard, seat, result }
            }
            Job::Install { shard, member, file } => {
                Done::Installed { shard, seat: member.replica.seat, result: install(disk, shard, member, &file) }
            }
        })
    }
}

impl Write {
    fn run(&mut self, disk: &mut dyn Disk) -> io::Result<u64> {
        let name = segment_name(self.segment.number);
        let is_first = self.offset == 0;
        if let Some(old) = self.recycle.take() {
            // If this fails, the write makes a new file.
            drop(disk.rename(&old, &name));
        }
        let bytes = self.segment.encode_frame(is_first, self.sequence, &self.records, self.size_hint);
        disk.write_at(&name, self.offset, &bytes)?;
        disk.sync(&name)?;
        if is_first {
            disk.sync_folder()?;
        }
        Ok(bytes.len() as u64)
    }
}

fn install<M: Machine>(
    disk: &mut dyn Disk,
    shard: ShardId,
    member: Member,
    file: &[u8],
) -> io::Result<(SnapshotMeta, M, u64)> {
    let (meta, body) = SnapshotMeta::read("the snapshot received", file)?
        .filter(|(meta, _)| meta.shard == shard && meta.membership.seats(member.replica, member.disk))
        .ok_or_else(|| io::Error::other("the snapshot received is damaged, or was meant for another disk"))?;
    let machine = M::decode(body)?;
    save_snapshot(disk, shard, member.replica.seat, file)?;
    Ok((meta, machine, file.len() as u64))
}

fn save_snapshot(disk: &mut dyn Disk, shard: ShardId, seat: Seat, file: &[u8]) -> io::Result<()> {
    write_afresh(disk, DRAFT_NAME, file)?;
    disk.rename(DRAFT_NAME, &snapshot_name(shard, seat))?;
    disk.sync_folder()
}

/// Leaves nothing behind if it fails, so that a full disk keeps its last space for the log.
fn write_afresh(disk: &mut dyn Disk, name: &str, bytes: &[u8]) -> io::Result<()> {
    match disk.remove(name) {
        Err(error) if error.kind() != io::ErrorKind::NotFound => return Err(error),
        _ => {}
    }
    (bytes.chunks(PIECE_BYTES).enumerate())
        .try_for_each(|(at, piece)| {
            disk.write_at(name, (at * PIECE_BYTES) as u64, piece).and_then(|()| disk.sync(name))
        })
        .inspect_err(|_| drop(disk.remove(name)))
}
