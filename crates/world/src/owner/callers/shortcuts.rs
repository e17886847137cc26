//! Lets the receiver of a handler's last write or call answer the client, which saves a leg.
//!
//! That is for a handler that has done nothing else and will only pass its receipt on, so the client hears nothing that the
//! usual answer would not tell it.
//! The usual answer still follows, and brings every error. A shortcut is in no log, and losing one costs only time.
//!
//! The client may now know that the letter has applied before its sender does. That is safe, since the letter is declared
//! and its object's reads of the receiver wait for the receipt. They also go on when the call times out, and the letter may
//! apply later. So a client takes a shortcut only for half of that time from its first sending, which was before the call began.

use crate::Shortcut;
use crate::context::Link;
use crate::fast_paths::FastPath;
use lanternfall_model::protocol::{Outcome, Reply, ToClient};
use lanternfall_model::{MS, Map, Micros, Packed, Value};

#[derive(Default)]
pub struct Shortcuts {
    /// Those of other shards' letters, by session and number, each with when it lapses.
    taken: Map<(u64, u64), (Shortcut, Micros)>,
}

impl Shortcuts {
    pub fn take(&mut self, session: u64, shortcuts: Vec<(u64, Shortcut)>, now: Micros) {
        for (number, shortcut) in shortcuts {
            self.taken.insert((session, number), (shortcut, now + u64::from(shortcut.within_ms) * MS));
        }
    }

    /// These outcomes of a session's letters are saved.
    pub fn answer(&mut self, session: u64, outcomes: &[(u64, Outcome)], link: &mut Link) {
        for (number, outcome) in outcomes.iter().take(if self.taken.is_empty() { 0 } else { usize::MAX }) {
            let Some((shortcut, _)) = self.taken.remove(&(session, *number)) else { continue };
            let Shortcut { client, shard, seq, version, within_ms, returns_answer } = shortcut;
            let result = match outcome {
                Ok(Reply::FailedAfterEffect(_) | Reply::Unmade(_)) => continue,
                Ok(_) if !returns_answer => Packed::NIL,
                Ok(Reply::Version(version)) => Packed::number(*version as f64),
                // A table might not come out of the handler just as it went in.
                Ok(Reply::Result { result, .. } | Reply::Drawn { result, .. }) if !Value::is_table(result.bytes()) => {
                    result.clone()
                }
                _ => continue,
            };
            link.witness.note_path(FastPath::EarlyAnswer);
            link.counters.shortcuts_sent += 1;
            link.send_to_client(client, &ToClient::Shortcut { shard, seq, within_ms, result, version });
        }
    }

    pub fn expire(&mut self, now: Micros) {
        self.taken.retain(|_, (_, lapses)| *lapses > now);
    }
}
