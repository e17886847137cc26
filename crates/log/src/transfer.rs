//! Moving a snapshot file over frames that may be lost, repeated or reordered.

use crate::{
    membership::Replica,
    message::{Chunk, ChunkAck},
};
use bytes::Bytes;
use lanternfall_model::{MS, Micros, SECOND};
use std::collections::BTreeMap;

const CHUNK_BYTES: u64 = 128 << 10;
/// Small enough that heartbeats do not queue for long behind it.
const WINDOW_BYTES: u64 = 8 * CHUNK_BYTES;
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
    id: u64,
    acked: u64,
    sent: u64,
    heard_at: Micros,
    advanced_at: Micros,
    resend_at: Micros,
    is_resending: bool,
}

impl Sending {
    pub fn new(to: Replica, index: u64, file: Bytes, id: u64, now: Micros) -> Sending {
        let (heard_at, advanced_at, resend_at) = (now, now, now + RESEND_AFTER);
        Sending { to, index, file, id, acked: 0, sent: 0, heard_at, advanced_at, resend_at, is_resending: false }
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
        let range = if now >= self.resend_at {
            (self.resend_at, self.is_resending) = (now + RESEND_AFTER, true);
            0..0
        } else if !self.is_resending && self.sent < total.min(self.acked + WINDOW_BYTES) {
            let end = total.min(self.sent + CHUNK_BYTES);
            std::mem::replace(&mut self.sent, end)..end
        } else {
            return None;
        };
        let data = self.file.slice(range.start as usize..range.end as usize);
        Some(Chunk { file: self.id, index: self.index, total, offset: range.start, data })
    }
}

pub struct Receiving {
    pub from: Replica,
    pub id: u64,
    total: u64,
    received: u64,
    file: Vec<u8>,
    early: BTreeMap<u64, Bytes>,
    heard_at: Micros,
}

impl Receiving {
    pub fn new(from: Replica, chunk: &Chunk, now: Micros) -> Receiving {
        let (file, early) = (Vec::new(), BTreeMap::new());
        Receiving { from, id: chunk.file, total: chunk.total, received: 0, file, early, heard_at: now }
    }

    pub fn total(&self) -> u64 {
        self.total
    }

    pub fn is_abandoned(&self, now: Micros) -> bool {
        now > self.heard_at + SILENCE
    }

    /// Gives the whole file, once, with the chunk that completes it.
    pub fn accept(&mut self, now: Micros, chunk: Chunk) -> Option<Vec<u8>> {
        self.heard_at = now;
        let is_wanted = (self.received..self.total.min(self.received + 2 * WINDOW_BYTES)).contains(&chunk.offset)
            && chunk.offset.is_multiple_of(CHUNK_BYTES)
            && chunk.data.len() as u64 == CHUNK_BYTES.min(self.total - chunk.offset);
        if !is_wanted {
            return None;
        }
        self.early.insert(chunk.offset, chunk.data);
        while let Some(data) = self.early.remove(&self.received) {
            self.file.extend_from_slice(&data);
            self.received += data.len() as u64;
        }
        (self.received == self.total).then(|| std::mem::take(&mut self.file))
    }

    pub fn ack(&self, done: bool) -> ChunkAck {
        ChunkAck { file: self.id, received: self.received, done }
    }
}
