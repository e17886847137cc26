//! Moving a snapshot file over frames that may be lost, repeated or reordered.

use crate::{
    membership::{Replica, Seat},
    message::{Chunk, ChunkAck},
};
use bytes::Bytes;
use lanternfall_model::{MS, Micros, SECOND};
use std::collections::BTreeMap;

const CHUNK_BYTES: u64 = 64 << 10;
/// Small enough that heartbeats do not queue for long behind it.
const WINDOW_BYTES: u64 = 16 * CHUNK_BYTES;
/// No one waits for a routine snapshot, and they come often, so it takes still less of the link.
const ROUTINE_WINDOW_BYTES: u64 = 4 * CHUNK_BYTES;
const RESEND_AFTER: Micros = 200 * MS;
/// Either side gives up on the other after this much silence.
const SILENCE: Micros = 1500 * MS;
/// A receiver that answers but gets nowhere, as with a stuck disk, must not hold the sender's memory for ever.
const PATIENCE: Micros = 20 * SECOND;

/// One file on its way to one member.
pub struct Sending {
    pub to: Replica,
    pub index: u64,
    pub file: Bytes,
    pub is_routine: bool,
    id: u64,
    acked: u64,
    sent: u64,
    heard_at: Micros,
    advanced_at: Micros,
    resend_at: Micros,
    is_resending: bool,
}

impl Sending {
    pub fn new(to: Replica, index: u64, file: Bytes, is_routine: bool, id: u64, now: Micros) -> Sending {
        let (heard_at, advanced_at, resend_at) = (now, now, now + RESEND_AFTER);
        Sending {
            to,
            index,
            file,
            is_routine,
            id,
            acked: 0,
            sent: 0,
            heard_at,
            advanced_at,
            resend_at,
            is_resending: false,
        }
    }

    pub fn is_answered_by(&self, from: Replica, ack: &ChunkAck) -> bool {
        self.to == from && self.id == ack.file
    }

    pub fn acknowledge(&mut self, now: Micros, ack: &ChunkAck) {
        let received = ack.received.min(self.file.len() as u64);
        self.heard_at = now;
        if received > self.acked {
            (self.advanced_at, self.resend_at) = (now, now + RESEND_AFTER);
        }
        if std::mem::take(&mut self.is_resending) {
            // The receiver may even have started over.
            (self.acked, self.sent) = (received, received);
        }
        self.acked = self.acked.max(received);
        self.sent = self.sent.max(received);
    }

    pub fn is_hopeless(&self, now: Micros) -> bool {
        now > self.heard_at + SILENCE || now > self.advanced_at + PATIENCE
    }

    /// After a stall it asks where the receiver is, and sends no more until it hears.
    pub fn poll(&mut self, now: Micros) -> Option<Chunk> {
        let total = self.file.len() as u64;
        let window = if self.is_routine { ROUTINE_WINDOW_BYTES } else { WINDOW_BYTES };
        let range = if now >= self.resend_at {
            (self.resend_at, self.is_resending) = (now + RESEND_AFTER, true);
            0..0
        } else if !self.is_resending && self.sent < total.min(self.acked + window) {
            let end = total.min(self.sent + CHUNK_BYTES);
            std::mem::replace(&mut self.sent, end)..end
        } else {
            return None;
        };
        let data = self.file.slice(range.start as usize..range.end as usize);
        Some(Chunk { file: self.id, index: self.index, is_routine: self.is_routine, total, offset: range.start, data })
    }
}

pub struct Receiving {
    pub from: Replica,
    pub seat: Seat,
    pub id: u64,
    pub index: u64,
    pub is_routine: bool,
    total: u64,
    received: u64,
    /// They are joined beside the core.
    pieces: Vec<Bytes>,
    early: BTreeMap<u64, Bytes>,
    heard_at: Micros,
}

impl Receiving {
    pub fn new(from: Replica, seat: Seat, chunk: &Chunk, now: Micros) -> Receiving {
        let Chunk { file: id, index, is_routine, total, .. } = *chunk;
        let (pieces, early) = (Vec::new(), BTreeMap::new());
        Receiving { from, seat, id, index, is_routine, total, received: 0, pieces, early, heard_at: now }
    }

    pub fn is_complete(&self) -> bool {
        self.received == self.total
    }

    /// Whether its file has been taken. It then stays only to answer repeated chunks.
    pub fn is_spent(&self) -> bool {
        self.is_complete() && self.pieces.is_empty()
    }

    pub fn reserved_bytes(&self) -> u64 {
        if self.is_spent() { 0 } else { self.total }
    }

    /// Gives the whole file, once.
    pub fn take_file(&mut self) -> Option<Vec<Bytes>> {
        (self.is_complete() && !self.is_spent()).then(|| std::mem::take(&mut self.pieces))
    }

    pub fn is_abandoned(&self, now: Micros) -> bool {
        now > self.heard_at + SILENCE
    }

    pub fn accept(&mut self, now: Micros, chunk: Chunk) {
        self.heard_at = now;
        let is_wanted = (self.received..self.total.min(self.received + 2 * WINDOW_BYTES)).contains(&chunk.offset)
            && chunk.offset.is_multiple_of(CHUNK_BYTES)
            && chunk.data.len() as u64 == CHUNK_BYTES.min(self.total - chunk.offset);
        if !is_wanted {
            return;
        }
        self.early.insert(chunk.offset, chunk.data);
        while let Some(data) = self.early.remove(&self.received) {
            self.received += data.len() as u64;
            self.pieces.push(data);
        }
    }

    pub fn ack(&self, done: bool) -> ChunkAck {
        ChunkAck { file: self.id, received: self.received, done }
    }
}
