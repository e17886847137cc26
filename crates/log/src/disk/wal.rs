//! The log that all of a node's groups share, as the core sees it.
//!
//! One frame is written and synced at a time. Records that arrive meanwhile gather into the next, so the cost of a
//! sync is shared more widely the busier the node is. A frame's sequence number is the receipt for its records.

use super::{
    format::{Record, SPARE_NAME, SegmentId, segment_name},
    jobs::Write,
};
use crate::{
    membership::DiskId,
    timing::{DISK_CALM, DISK_RETRY, DISK_SLOW, DISK_STALLED},
};
use lanternfall_model::{Micros, SECOND};
use std::collections::VecDeque;

const SEGMENT_BYTES_MIN: u64 = 4 << 10;
const SEGMENT_BYTES_MAX: u64 = 8 << 20;
/// Segments are freed many at a time. Removing them, only to zero new ones soon after, stalls the disk's commits.
const SPARES_MAX: usize = 32;
const CALM_MAX: Micros = 24 * SECOND;

pub struct Wal {
    disk: DiskId,
    segment_bytes: u64,
    /// Each start opens a new segment, so nothing is ever written after a torn frame.
    segment: u64,
    offset: u64,
    oldest: u64,
    /// What `oldest` becomes once the frame in flight is durable.
    next_oldest: u64,
    spares: Vec<String>,
    /// The last segment during which a spare was asked for.
    spare_asked_in: u64,
    is_preparing_spare: bool,
    pending: Vec<Record>,
    pending_bytes: usize,
    /// The frame that `pending` will become.
    next_sequence: u64,
    durable: u64,
    is_identity_durable: bool,
    writing_since: Option<Micros>,
    retry: Option<(Micros, Write)>,
    steady_from: Micros,
    /// Grows with each stall, so that shards do not keep returning to a disk that keeps stalling.
    calm: Micros,
}

impl Wal {
    /// `segment` is the first to write. An `oldest` before it means that the disk has been used before.
    pub fn new(id: SegmentId, oldest: u64, sequence: u64, snapshot_after_bytes: u64, now: Micros) -> Wal {
        Wal {
            disk: id.disk,
            segment_bytes: snapshot_after_bytes.clamp(SEGMENT_BYTES_MIN, SEGMENT_BYTES_MAX),
            segment: id.number,
            offset: 0,
            oldest,
            next_oldest: oldest,
            spares: Vec::new(),
            spare_asked_in: 0,
            is_preparing_spare: false,
            pending: Vec::new(),
            pending_bytes: 0,
            next_sequence: sequence,
            durable: sequence - 1,
            is_identity_durable: oldest < id.number,
            writing_since: None,
            retry: None,
            steady_from: now,
            calm: DISK_CALM,
        }
    }

    pub fn disk(&self) -> DiskId {
        self.disk
    }

    /// Until this holds, a crash would give the disk another id, so no peer may be told it.
    pub fn is_identity_durable(&self) -> bool {
        self.is_identity_durable
    }

    pub fn segment(&self) -> u64 {
        self.segment
    }

    pub fn oldest(&self) -> u64 {
        self.oldest
    }

    pub fn segment_bytes(&self) -> u64 {
        self.segment_bytes
    }

    pub fn durable(&self) -> u64 {
        self.durable
    }

    pub fn backlog_bytes(&self) -> usize {
        self.pending_bytes
    }

    pub fn stalled_for(&self, now: Micros) -> Micros {
        self.writing_since.map_or(0, |since| now.saturating_sub(since))
    }

    /// Does not count this span against the write in flight.
    pub fn excuse(&mut self, span: Micros) {
        self.writing_since = self.writing_since.map(|since| since + span);
    }

    pub fn is_steady(&self, now: Micros) -> bool {
        now >= self.steady_from
    }

    /// Gives the sequence number of the frame that will hold the record.
    pub fn push(&mut self, record: Record) -> u64 {
        self.pending_bytes += 64;
        if let Record::Group(group) = &record {
            self.pending_bytes += group.entries.iter().map(|entry| entry.data.len() + 16).sum::<usize>();
        }
        self.pending.push(record);
        self.next_sequence
    }

    pub fn can_write(&self) -> bool {
        self.writing_since.is_none() && (self.offset == 0 || !self.pending.is_empty())
    }

    /// Whether the next frame opens a segment, and so must hold a checkpoint.
    pub fn needs_checkpoint(&self) -> bool {
        self.offset == 0 || self.offset >= self.segment_bytes
    }

    pub fn open_segment(&mut self, oldest_needed: u64) {
        if self.offset > 0 {
            (self.segment, self.offset) = (self.segment + 1, 0);
        }
        self.next_oldest = oldest_needed;
    }

    pub fn start_write(&mut self, now: Micros) -> Write {
        self.writing_since = Some(now);
        self.next_sequence += 1;
        Write {
            segment: SegmentId { disk: self.disk, number: self.segment },
            offset: self.offset,
            sequence: self.next_sequence - 1,
            records: std::mem::take(&mut self.pending),
            size_hint: std::mem::take(&mut self.pending_bytes),
            recycle: if self.offset == 0 { self.spares.pop() } else { None },
        }
    }

    /// Gives the files that are no longer needed.
    pub fn written(&mut self, now: Micros, bytes: u64) -> Vec<String> {
        let took = self.stalled_for(now);
        if took >= DISK_SLOW {
            if now > self.steady_from + CALM_MAX {
                self.calm = DISK_CALM;
            } else if took >= DISK_STALLED && self.is_steady(now) {
                self.calm = (self.calm * 2).min(CALM_MAX);
            }
            self.steady_from = now + self.calm;
        }
        self.writing_since = None;
        self.offset += bytes;
        self.durable += 1;
        self.is_identity_durable = true;
        self.spares.extend((self.oldest..self.next_oldest).map(segment_name));
        self.oldest = self.next_oldest;
        self.spares.split_off(self.spares.len().min(SPARES_MAX))
    }

    pub fn not_written(&mut self, now: Micros, write: Write) {
        self.retry = Some((now + DISK_RETRY, write));
    }

    pub fn due_retry(&mut self, now: Micros) -> Option<Write> {
        self.retry.take_if(|(at, _)| *at <= now).map(|(_, write)| write)
    }

    /// Asks for a zeroed file once the open segment is half full, so that a small world's folder stays small.
    pub fn wants_spare(&mut self) -> bool {
        let wants = self.offset >= self.segment_bytes / 2
            && self.spares.is_empty()
            && self.spare_asked_in < self.segment
            && !self.is_preparing_spare;
        if wants {
            (self.spare_asked_in, self.is_preparing_spare) = (self.segment, true);
        }
        wants
    }

    pub fn spare_prepared(&mut self, succeeded: bool) {
        self.is_preparing_spare = false;
        if succeeded {
            self.spares.push(SPARE_NAME.into());
        }
    }
}

/// The segments that hold one group's entries, each with the last index that it holds.
#[derive(Debug, Default)]
pub struct Pins(VecDeque<(u64, u64)>);

impl Pins {
    /// Notes a record that replaces the log from `first` on, and ends it at `last`.
    pub fn wrote(&mut self, segment: u64, first: u64, last: u64) {
        self.0.iter_mut().rev().take_while(|pin| pin.1 >= first).for_each(|pin| pin.1 = first - 1);
        match self.0.back_mut() {
            Some(pin) if pin.0 == segment => pin.1 = last,
            _ => self.0.push_back((segment, last)),
        }
    }

    pub fn release_through(&mut self, index: u64) {
        while self.0.pop_front_if(|pin| pin.1 <= index).is_some() {}
    }

    pub fn oldest(&self) -> Option<u64> {
        self.0.front().map(|pin| pin.0)
    }
}
