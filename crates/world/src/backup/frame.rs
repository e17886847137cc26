//! A suspended handler as a backup has it, in this format and in the earlier ones.

use crate::ledger::{Awaited, FORMAT, KeyClaim, Progress, SPENT, SavedHandler, Start};
use crate::tickets::{NO_TICKET, RUN_AGAIN, START_AGAIN};
use bytes::Bytes;
use lanternfall_model::backup::require;
use lanternfall_model::{Error, Set, limits, wire};
use lanternfall_script::{Invocation, Script};
use serde::{Deserialize, Serialize};

/// Marks the number of a dormant handler's letter as the one in the backup, until the letter is posted again.
pub const UNLINKED: u64 = 1 << 63;

/// A suspended handler with nothing in it that names a shard, a session or a place in a log.
#[derive(Serialize, Deserialize)]
pub struct HandlerFrame {
    pub event: Invocation,
    pub depth: u8,
    pub is_init: bool,
    pub key: Option<Box<KeyClaim>>,
    pub notes: Bytes,
    /// Its waits are due this long after its object starts, and name letters by their numbers in the backup.
    pub progress: Progress,
}

impl HandlerFrame {
    /// `rank` is how many of its shard's handlers are older.
    pub fn encode(saved: &SavedHandler, rank: u32, code: &Script, clock_ms: u64) -> Vec<u8> {
        let SavedHandler { start, notes, progress } = saved;
        let mut progress = progress.clone();
        for wait in &mut progress.waits {
            // A letter sets out again, and needs time for that.
            let least = wait.letter.map_or(0, |_| limits::DEFAULT_TIMEOUT_MS.into());
            wait.due_ms = wait.due_ms.saturating_sub(clock_ms).max(least);
        }
        let Start { event, depth, is_init, origin, .. } = Start::clone(start);
        let is_awaited = origin.is_some();
        let (key, notes) = (origin.and_then(|origin| origin.key), notes.concat().into());
        wire::encode(&(
            FORMAT,
            HandlerFrame { event, depth, is_init, key, notes, progress },
            is_awaited,
            code.code_digest(),
            rank,
        ))
    }

    /// That of the handler's code, if the frame has it.
    pub fn code_digest(bytes: &[u8]) -> Option<u64> {
        wire::decode::<(u8, HandlerFrame, bool, u64)>(bytes).ok().map(|(.., digest)| digest)
    }

    /// Releases did not save it.
    pub fn rank(bytes: &[u8]) -> Option<u32> {
        wire::decode::<(u8, HandlerFrame, bool, u64, u32)>(bytes).ok().map(|(.., rank)| rank)
    }

    /// Also says whether a caller waited for it.
    pub fn decode(bytes: &[u8]) -> Result<(HandlerFrame, bool), Error> {
        require(bytes.first() == Some(&FORMAT), "a handler was saved by another version")?;
        let mut rest = &bytes[1..];
        let mut frame: HandlerFrame = wire::take(&mut rest)?;
        let is_awaited = match rest {
            // Before format 5 a frame ended here.
            [] => frame.key.is_some() || frame.event.avatar.is_some(),
            _ => wire::decode::<(bool, u64)>(rest)?.0,
        };
        require(frame.key.as_ref().is_none_or(|key| key.life_ms <= limits::COUNT_END), "a key lives too long")?;
        let mut tickets = Set::from_iter([START_AGAIN, RUN_AGAIN, NO_TICKET]);
        for wait in &mut frame.progress.waits {
            require(tickets.insert(wait.ticket), "a handler's waits are damaged")?;
            wait.letter = wait.letter.map(|number| if number == SPENT { SPENT } else { number | UNLINKED });
            if let Awaited::Trade { legs, .. } = &wait.on {
                legs.check_saved()?;
            }
        }
        Ok((frame, is_awaited))
    }
}
