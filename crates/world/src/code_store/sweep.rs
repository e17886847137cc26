//! Gives back the disk that unused code takes. A sweep is due whenever the packs have doubled, so its cost follows the writes.

use super::packs::{BATCH_BYTES, Packs, Purpose, seconds};
use crate::context::Link;
use crate::fast_paths::FastPath;
use crate::table::PARTS;
use lanternfall_model::{Micros, SECOND};
use lanternfall_script::CodeKey;

/// Code that an owner has just asked this node to keep is not yet on its shard's list.
const GRACE: Micros = 5 * SECOND;

#[derive(Default)]
pub struct Sweep {
    stage: Stage,
    /// What was in use after the last one.
    live_bytes: u64,
}

/// A `part` is the next part of the index.
#[derive(Default)]
enum Stage {
    #[default]
    Over,
    Dropping {
        touched_since: u32,
        part: usize,
    },
    /// Writes the rest of each pack that is mostly unused again.
    Moving {
        part: usize,
        keys: Vec<CodeKey>,
        is_reading: bool,
    },
}

impl Packs {
    pub fn wants_sweep(&self) -> bool {
        matches!(self.sweep.stage, Stage::Over) && self.bytes() > 2 * (self.sweep.live_bytes + self.pack_bytes)
    }

    pub fn begin_sweep(&mut self, since: Micros) {
        self.sweep.stage = Stage::Dropping { touched_since: seconds(since.saturating_sub(GRACE)), part: 0 };
    }

    pub fn end_move(&mut self) {
        if let Stage::Moving { is_reading, .. } = &mut self.sweep.stage {
            *is_reading = false;
        }
    }

    pub(super) fn has_sweeping_to_do(&self) -> bool {
        match self.sweep.stage {
            Stage::Over => false,
            Stage::Dropping { .. } => true,
            Stage::Moving { is_reading, .. } => !is_reading && self.is_written(),
        }
    }

    pub(super) fn continue_sweep(&mut self, link: &mut Link) {
        if !self.has_sweeping_to_do() {
            return;
        }
        self.sweep.stage = match std::mem::take(&mut self.sweep.stage) {
            Stage::Over => Stage::Over,
            Stage::Dropping { part: PARTS, .. } => {
                self.remove_empty_packs(link);
                Stage::Moving { part: 0, keys: Vec::new(), is_reading: false }
            }
            Stage::Dropping { touched_since, part } => {
                let unused = self.index.iter_part(part).filter(|(_, entry)| entry.touched < touched_since);
                for key in Vec::from_iter(unused.map(|(key, _)| *key)) {
                    link.witness.note_path(FastPath::SweptCode);
                    self.forget(key);
                }
                Stage::Dropping { touched_since, part: part + 1 }
            }
            Stage::Moving { part: PARTS, keys, .. } if keys.is_empty() => {
                // The newest pack is never moved, so all of it counts.
                let kept = self.packs.iter().map(|(at, it)| if *at == self.newest { it.bytes } else { it.live_bytes });
                self.sweep.live_bytes = kept.sum();
                Stage::Over
            }
            Stage::Moving { part, keys, .. } if keys.is_empty() => {
                let is_sparse = |pack| pack < self.newest && 2 * self.packs[&pack].live_bytes < self.packs[&pack].bytes;
                let keys = self.index.iter_part(part).filter(|(_, entry)| is_sparse(entry.place.pack));
                Stage::Moving { part: part + 1, keys: keys.map(|(key, _)| *key).collect(), is_reading: false }
            }
            Stage::Moving { part, mut keys, .. } => {
                let (mut batch, mut bytes) = (Vec::new(), 0);
                while let Some(key) = keys.pop_if(|_| bytes < BATCH_BYTES / 4) {
                    bytes += self.size_of(key).unwrap_or(0);
                    batch.push(key);
                }
                self.read(batch, Purpose::Move, link);
                Stage::Moving { part, keys, is_reading: true }
            }
        };
    }
}
