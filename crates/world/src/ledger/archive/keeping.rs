//! For whom a shard keeps its rows. A row is dropped only once every archive that has read lately has it.

use super::Kept;
use serde::{Deserialize, Serialize};

/// An archive that has been away this long no longer counts.
pub const LAPSE_MS: u64 = 24 * 3_600_000;
/// Stands for every archive whose command does not say which it is.
pub const UNNAMED: u64 = 0;

/// One archive.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Reader {
    pub name: u64,
    /// It has saved the rows up to here.
    pub revision: u64,
    /// When that was last logged, on the shard's clock.
    pub at_ms: u64,
}

/// The first two variants are all that format 9 has.
#[derive(Clone, Default, Serialize, Deserialize)]
pub enum Keeping {
    #[default]
    Nothing,
    ForOne(Box<Kept>),
    ForEach(Box<Kept>, Vec<Reader>),
}

impl Keeping {
    #[inline]
    pub fn kept(&self) -> Option<&Kept> {
        match self {
            Keeping::Nothing => None,
            Keeping::ForOne(kept) | Keeping::ForEach(kept, _) => Some(kept),
        }
    }

    #[inline]
    pub fn kept_mut(&mut self) -> Option<&mut Kept> {
        match self {
            Keeping::Nothing => None,
            Keeping::ForOne(kept) | Keeping::ForEach(kept, _) => Some(kept),
        }
    }

    pub fn readers(&self) -> Vec<Reader> {
        match self {
            Keeping::Nothing => Vec::new(),
            Keeping::ForOne(kept) => vec![Reader { name: UNNAMED, revision: kept.unread.read, at_ms: kept.read_at_ms }],
            Keeping::ForEach(_, readers) => readers.clone(),
        }
    }

    /// `fresh` is what a shard begins with.
    pub(super) fn note(&mut self, mut reader: Reader, bytes_max: usize, fresh: impl FnOnce() -> Kept) {
        let mut readers = self.readers();
        readers.retain(|other| reader.at_ms < other.at_ms + LAPSE_MS);
        for earlier in readers.extract_if(.., |other| other.name == reader.name) {
            reader.revision = reader.revision.max(earlier.revision);
        }
        readers.push(reader);
        let mut kept = match std::mem::take(self) {
            Keeping::Nothing => Box::new(fresh()),
            Keeping::ForOne(kept) | Keeping::ForEach(kept, _) => kept,
        };
        (kept.bytes_max, kept.read_at_ms) = (bytes_max, reader.at_ms);
        kept.unread.read = readers.iter().map(|reader| reader.revision).min().expect("one was added");
        kept.unread.note_read(0, bytes_max);
        *self = Keeping::ForEach(kept, readers);
    }
}
