//! Reading the folder at start.
//!
//! A frame is begun only once the one before it is durable. So a bad frame with nothing after it is a torn write that
//! no one was told about, and a bad frame with anything after it is damage. Damage to the log could hide any group's
//! vote, so it costs the whole folder. Damage to a snapshot costs that shard's copy.
//!
//! A node's logs together can be larger than its memory. So committed entries that are further back than a running member
//! would keep are left *hollow*, with no data, unless they change the members or fork the group. A load reads them again.

use super::{
    format::{self, DAMAGED_PREFIX, GroupRecord, HEADER_BYTES, HardState, Record, SegmentId, SnapshotMeta},
    places::{Place, Places},
    snapshot_file::SnapshotFile,
    wal::Wal,
};
use crate::{
    Config, Disk, Machine, World,
    group::tail_bytes,
    membership::{Replica, Seat, Tombstone},
    message::{Entry, EntryKind, Position, Roll},
};
use bytes::Bytes;
use lanternfall_model::{NodeId, ShardId, wire};
use std::{collections::BTreeMap, io, ops::Range};
use xxhash_rust::xxh3::xxh3_64_with_seed;

pub struct Recovered {
    pub wal: Wal,
    pub world: World,
    pub copies: Vec<(Snapshot, RecoveredLog)>,
    /// Logs with no snapshot. A forked group is like this until its first, and its parent's replay claims it.
    pub orphans: BTreeMap<ShardId, RecoveredLog>,
    pub tombstones: BTreeMap<ShardId, Tombstone>,
    pub notes: Vec<String>,
}

pub struct Snapshot {
    pub meta: SnapshotMeta,
    pub bytes: u64,
}

/// One group's state after its snapshot.
pub struct RecoveredLog {
    pub seat: Seat,
    pub hard: HardState,
    pub entries: Vec<Entry>,
    pub places: Places,
    pub roll: Roll,
    /// So many of the first entries may be hollow, and the rest have so much data.
    hollow: usize,
    data_bytes: usize,
    base: Position,
    flaw: Option<Flaw>,
}

#[derive(Clone, Copy, PartialEq)]
enum Flaw {
    /// The log disagrees with the snapshot, which was received later and replaces it.
    Superseded,
    /// Entries between the snapshot and the log are missing.
    Gap,
}

impl RecoveredLog {
    pub fn empty(seat: Seat, base: Position) -> RecoveredLog {
        RecoveredLog {
            seat,
            hard: HardState::default(),
            entries: Vec::new(),
            places: Places::default(),
            roll: Roll::new(),
            hollow: 0,
            data_bytes: 0,
            base,
            flaw: None,
        }
    }

    /// The entries up to this one must be forgotten as they are delivered.
    pub fn hollow_through(&self) -> u64 {
        self.base.index + self.hollow as u64
    }

    fn hollow_out<M: Machine>(&mut self, tail_bytes: usize) {
        while self.data_bytes > tail_bytes
            && self.hollow_through() < self.hard.commit
            && let Some(entry) = self.entries.get_mut(self.hollow)
        {
            (self.hollow, self.data_bytes) = (self.hollow + 1, self.data_bytes - entry.data.len());
            if entry.kind == EntryKind::Data && M::forked_by(&entry.data).is_none() {
                entry.data = Bytes::new();
            }
        }
    }

    fn replay(&mut self, record: GroupRecord, place: Option<Place>) {
        self.hard = record.hard;
        let Some(place) = place else { return };
        let next = self.base.index + 1;
        if record.follows_snapshot || record.first < next {
            self.flaw = None;
        }
        if record.first > next + self.entries.len() as u64 && self.flaw.is_none() {
            self.flaw = Some(Flaw::Gap);
        } else if record.first <= next + self.entries.len() as u64 && self.flaw == Some(Flaw::Gap) {
            self.flaw = None;
        }
        let kept = record.first.saturating_sub(next) as usize;
        let replaced = self.entries.get(kept.max(self.hollow)..).unwrap_or_default();
        self.data_bytes -= replaced.iter().map(|entry| entry.data.len()).sum::<usize>();
        self.hollow = self.hollow.min(kept);
        self.entries.truncate(kept);
        self.places.wrote(place, record.follows_snapshot);
        for (index, entry) in (record.first..).zip(record.entries) {
            if index == self.base.index && entry.term != self.base.term {
                self.flaw = Some(Flaw::Superseded);
            } else if index >= next && self.flaw.is_none() {
                self.data_bytes += entry.data.len();
                self.entries.push(entry);
            }
        }
    }

    fn is_whole(&self) -> bool {
        self.flaw != Some(Flaw::Gap) && self.hard.commit <= self.base.index + self.entries.len() as u64
    }
}

#[derive(Default)]
struct Replay {
    bases: BTreeMap<(ShardId, Seat), Position>,
    logs: BTreeMap<ShardId, RecoveredLog>,
    tombstones: BTreeMap<ShardId, Tombstone>,
    next_sequence: Option<u64>,
    world: Option<World>,
    tail_bytes: usize,
}

/// The segments in use.
struct Span {
    oldest: u64,
    newest: SegmentId,
}

enum Failure {
    Damage(String),
    Io(io::Error),
}

impl From<io::Error> for Failure {
    fn from(error: io::Error) -> Failure {
        Failure::Io(error)
    }
}

pub fn recover<M: Machine>(config: &Config, disk: &mut dyn Disk) -> io::Result<Recovered> {
    let mut names = disk.list()?;
    names.sort();
    let mut replay = Replay { tail_bytes: tail_bytes(config.snapshot_after_bytes) as usize, ..Replay::default() };
    let mut snapshots = BTreeMap::new();
    let mut damaged = Vec::new();
    let mut notes = Vec::new();
    for name in &names {
        let Some(key) = format::parse_snapshot_name(name) else { continue };
        match SnapshotFile::check(disk, name)?.filter(|file| file.meta.shard == key.0) {
            Some(file) => {
                replay.bases.insert(key, file.meta.position);
                snapshots.insert(key, Snapshot { bytes: file.bytes(), meta: file.meta });
            }
            None => damaged.push(name.clone()),
        }
    }

    let segments: Vec<u64> = names.iter().filter_map(|name| format::parse_segment_name(name)).collect();
    let span = match replay.run::<M>(config.node, disk, &segments) {
        Ok(span) => span,
        Err(Failure::Io(error)) => return Err(error),
        Err(Failure::Damage(cause)) => {
            notes.push(format!("the log is damaged: {cause}"));
            damaged.extend(segments.iter().map(|&number| format::segment_name(number)));
            replay = Replay::default();
            None
        }
    };
    let Replay { mut logs, mut tombstones, next_sequence, world, .. } = replay;
    let is_used = !logs.is_empty() || !tombstones.is_empty();
    let world = world.unwrap_or(World::with_id(if is_used { World::UNNAMED } else { World::BLANK }));
    config.formats.admit(world.format).map_err(|refusal| unsupported(refusal.message.to_string()))?;
    // A folder of an earlier format takes the oldest that is spoken, so that it cannot finish an upgrade by turning up.
    let world = world.at_least_in(config.formats.oldest);
    let first_segment = match &span {
        Some(span) => SegmentId { number: span.newest.number + 1, ..span.newest },
        None => SegmentId { disk: xxh3_64_with_seed(&config.boot.to_le_bytes(), config.node.into()), number: 1 },
    };
    let oldest = span.as_ref().map_or(1, |span| span.oldest);

    let mut kept: Vec<String> = (oldest..first_segment.number).map(format::segment_name).collect();
    let mut copies: Vec<(Snapshot, RecoveredLog)> = Vec::new();
    for ((shard, seat), snapshot) in snapshots.into_iter().rev() {
        let name = format::snapshot_name(shard, seat);
        let is_given_up = tombstones.get(&shard).is_some_and(|tombstone| tombstone.seat >= seat)
            || logs.get(&shard).is_some_and(|log| log.seat > seat)
            || copies.last().is_some_and(|(newer, _)| newer.meta.shard == shard);
        if is_given_up {
            continue;
        }
        let log = logs.remove(&shard).filter(|log| log.seat == seat);
        let log = log.unwrap_or_else(|| RecoveredLog::empty(seat, snapshot.meta.position));
        if !snapshot.meta.membership.seats(Replica { node: config.node, seat }, first_segment.disk) {
            damaged.push(name);
        } else if !log.is_whole() {
            tombstones.insert(shard, Tombstone { seat, removed_by: None });
            damaged.push(name);
        } else {
            kept.push(name);
            copies.push((snapshot, log));
        }
    }
    copies.reverse();
    for (shard, log) in logs.extract_if(.., |_, log| !log.is_whole()) {
        tombstones.insert(shard, Tombstone { seat: log.seat, removed_by: None });
    }

    tidy(disk, &names, &kept, &damaged)?;
    if let Some(span) = span {
        // A killed process can leave a frame that is readable but not yet durable.
        disk.sync(&format::segment_name(span.newest.number))?;
    }
    disk.sync_folder()?;
    if !damaged.is_empty() {
        notes.push(format!(
            "set aside {} under the prefix {DAMAGED_PREFIX}; other members will send new copies",
            damaged.join(", ")
        ));
    }
    let sequence = next_sequence.unwrap_or(1);
    let wal = Wal::new(first_segment, oldest, sequence, config.snapshot_after_bytes, disk.block_bytes());
    Ok(Recovered { wal, world, copies, orphans: logs, tombstones, notes })
}

/// Removes leftovers and sets damaged files aside, in place of any that were set aside before.
fn tidy(disk: &mut dyn Disk, names: &[String], kept: &[String], damaged: &[String]) -> io::Result<()> {
    for name in names.iter().filter(|name| !kept.contains(name) && !damaged.contains(name)) {
        let is_leftover = format::parse_segment_name(name).is_some()
            || format::parse_snapshot_name(name).is_some()
            || [format::SPARE_NAME, format::DRAFT_NAME].contains(&name.as_str())
            || (name.starts_with(DAMAGED_PREFIX) && !damaged.is_empty());
        if is_leftover {
            disk.remove(name)?;
        }
    }
    damaged.iter().try_for_each(|name| disk.rename(name, &format!("{DAMAGED_PREFIX}{name}")))
}

impl Replay {
    fn run<M: Machine>(
        &mut self,
        node: NodeId,
        disk: &mut dyn Disk,
        segments: &[u64],
    ) -> Result<Option<Span>, Failure> {
        let Some(span) = find_span(node, disk, segments)? else { return Ok(None) };
        for number in span.oldest..=span.newest.number {
            let name = format::segment_name(number);
            if !segments.contains(&number) {
                return Err(Failure::Damage(format!("{name} is missing")));
            }
            self.segment::<M>(&name, SegmentId { number, ..span.newest }, &disk.read(&name)?)?;
        }
        Ok(Some(span))
    }

    fn segment<M: Machine>(&mut self, name: &str, id: SegmentId, bytes: &[u8]) -> Result<(), Failure> {
        // Frames check themselves, so the header matters here only for its version.
        SegmentId::read(name, bytes)?;
        let mut offset = HEADER_BYTES;
        while let Some(frame) = id.frame_at(bytes, offset) {
            if self.next_sequence.is_some_and(|expected| expected != frame.sequence) {
                return Err(Failure::Damage(format!("frames are missing before byte {offset} of {name}")));
            }
            self.next_sequence = Some(frame.sequence + 1);
            for (record, at) in decode_records(name, frame.payload)? {
                let place = |it| Place::of(it, &frame.payload[at.clone()], id.number, offset + HEADER_BYTES + at.start);
                let place = if let Record::Group(record) = &record { place(record) } else { None };
                self.record::<M>(record, place);
            }
            offset = frame.end;
        }
        if offset == HEADER_BYTES || id.has_frame_after(bytes, offset) {
            return Err(Failure::Damage(format!("bad frame at byte {offset} of {name}")));
        }
        Ok(())
    }

    fn record<M: Machine>(&mut self, record: Record, place: Option<Place>) {
        match record {
            Record::Group(record) => {
                let key = (record.shard, record.seat);
                let empty = || RecoveredLog::empty(key.1, self.bases.get(&key).copied().unwrap_or(Position::ORIGIN));
                let log = self.logs.entry(record.shard).or_insert_with(empty);
                if log.seat != record.seat {
                    *log = empty();
                }
                log.replay(record, place);
                log.hollow_out::<M>(self.tail_bytes);
            }
            Record::Dropped(shard, tombstone) => {
                if self.logs.get(&shard).is_some_and(|log| log.seat <= tombstone.seat) {
                    self.logs.remove(&shard);
                }
                self.tombstones.insert(shard, *tombstone);
            }
            Record::Roll(shard, seat, roll) => {
                if let Some(log) = self.logs.get_mut(&shard).filter(|log| log.seat == seat) {
                    log.roll = roll;
                }
            }
            Record::World(world) => self.world = Some(world),
            Record::LateId(late_id) => self.world = self.world.map(|world| World { late_id, ..world }),
            Record::Format(format) => self.world = self.world.map(|world| World { format, ..world }),
            Record::Checkpoint { .. } => {}
        }
    }
}

fn unsupported(reason: String) -> io::Error {
    io::Error::new(io::ErrorKind::Unsupported, reason)
}

/// Each with where it lies in `payload`. The frame's checksum was right, so a record that cannot be read is not damage.
fn decode_records(name: &str, payload: &[u8]) -> Result<Vec<(Record, Range<usize>)>, Failure> {
    let unreadable = |_| unsupported(format!("{name} has records of a later format. Start the newer build"));
    let mut rest = payload;
    let count: usize = wire::take(&mut rest).map_err(unreadable)?;
    let next = |_| {
        let start = payload.len() - rest.len();
        Ok((wire::take(&mut rest).map_err(unreadable)?, start..payload.len() - rest.len()))
    };
    (0..count).map(next).collect()
}

/// Finds the newest checkpoint. Only the last segment can lack one, if the node stopped while opening it.
fn find_span(node: NodeId, disk: &mut dyn Disk, segments: &[u64]) -> Result<Option<Span>, Failure> {
    let mut unopened: Option<(u64, Vec<u8>)> = None;
    for &number in segments.iter().rev().take(2) {
        let name = format::segment_name(number);
        let bytes = disk.read(&name)?;
        let id = SegmentId::read(&name, &bytes)?.filter(|id| id.number == number);
        let Some((newest, frame)) = id.and_then(|id| Some((id, id.frame_at(&bytes, HEADER_BYTES)?))) else {
            unopened = unopened.or(Some((number, bytes)));
            continue;
        };
        if let Some((next, bytes)) = unopened
            && (next != number + 1 || SegmentId { number: next, ..newest }.has_frame_after(&bytes, HEADER_BYTES))
        {
            return Err(Failure::Damage(format!("bad first frame in {}", format::segment_name(next))));
        }
        return match decode_records(&name, frame.payload)?.last().map(|(record, _)| record) {
            Some(&Record::Checkpoint { node: owner, .. }) if owner != node => {
                Err(io::Error::other(format!("this folder holds the data of node {owner}, not node {node}")).into())
            }
            Some(&Record::Checkpoint { oldest_segment, .. }) if oldest_segment <= number => {
                Ok(Some(Span { oldest: oldest_segment, newest }))
            }
            _ => Err(Failure::Damage(format!("no checkpoint in {name}"))),
        };
    }
    match unopened {
        Some((number, _)) => Err(Failure::Damage(format!("bad first frame in {}", format::segment_name(number)))),
        None => Ok(None),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use lanternfall_model::Reader;

    const FORK: u8 = 7;

    #[derive(Clone)]
    struct Forks;

    impl Machine for Forks {
        fn encode(&self) -> Vec<u8> {
            Vec::new()
        }

        fn read(_: Reader) -> io::Result<Forks> {
            Ok(Forks)
        }

        fn apply(&mut self, _: &[u8]) -> io::Result<Option<Forks>> {
            Ok(None)
        }

        fn forked_by(entry: &[u8]) -> Option<ShardId> {
            (entry.first() == Some(&FORK)).then_some(1)
        }
    }

    /// Replays entries with these numbers, of 100 bytes each, and gives the numbers of all that still have data.
    fn replay(replay: &mut Replay, numbers: Range<u8>, committed: u8) -> Vec<u8> {
        let index = |number: u8| Position::ORIGIN.index + 1 + u64::from(number);
        let kind = |number| if number == 3 { EntryKind::Membership } else { EntryKind::Data };
        let entry = |number| Entry { term: 2, kind: kind(number), data: vec![number; 100].into() };
        let (first, hard) = (index(numbers.start), HardState { term: 2, vote: 0, commit: index(committed) });
        let entries = numbers.map(entry).collect();
        let record = GroupRecord { shard: 0, seat: 1, hard, first, follows_snapshot: false, entries };
        let place = Place::of(&record, &[], 1, 0);
        replay.record::<Forks>(Record::Group(record), place);
        replay.logs[&0].entries.iter().filter_map(|entry| entry.data.first().copied()).collect()
    }

    #[test]
    fn a_start_keeps_only_the_data_that_a_running_member_would() {
        let mut log = Replay { tail_bytes: 300, ..Replay::default() };
        assert_eq!(replay(&mut log, 0..20, 19), [3, FORK, 17, 18, 19]);
        assert_eq!(replay(&mut log, 20..26, 20), [3, FORK, 21, 22, 23, 24, 25]);
        assert_eq!(replay(&mut log, 22..24, 23), [3, FORK, 21, 22, 23]);
        assert_eq!(replay(&mut log, 0..25, 24), [3, FORK, 22, 23, 24]);
        assert_eq!(log.logs[&0].hollow_through(), Position::ORIGIN.index + 22);
    }
}
