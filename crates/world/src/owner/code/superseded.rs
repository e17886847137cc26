//! Keeps the code that a deploy has replaced, for the callers that were told what that code can do.
//!
//! Such a caller has let go of its object on that word, and may have been paid since. New code that does more cannot serve it.

use lanternfall_model::{Map, limits};
use lanternfall_script::Script;
use std::sync::Arc;

/// Of one kind. The oldest go first.
const VERSIONS_MAX: usize = 8;

/// By kind: each version, and until when it is kept.
#[derive(Default)]
pub struct Superseded(Map<u32, Vec<(Arc<Script>, u64)>>);

impl Superseded {
    pub fn keep(&mut self, kind: u32, script: Arc<Script>, now_ms: u64) {
        let versions = self.0.entry(kind).or_default();
        versions.drain(..versions.len().saturating_sub(VERSIONS_MAX - 1));
        versions.push((script, now_ms + u64::from(limits::TIMEOUT_MS)));
    }

    pub fn forget(&mut self, kind: u32) {
        self.0.remove(&kind);
    }

    /// The newest first.
    pub fn of(&self, kind: u32) -> impl Iterator<Item = &Arc<Script>> {
        self.0.get(&kind).into_iter().flatten().rev().map(|(script, _)| script)
    }

    pub fn expire(&mut self, now_ms: u64) {
        self.0.retain(|_, versions| {
            versions.retain(|(_, until_ms)| now_ms < *until_ms);
            !versions.is_empty()
        });
    }
}
