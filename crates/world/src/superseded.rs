//! Keeps the code that a deploy or `set-script` has replaced, for the callers that were told what that code can do.
//!
//! Such a caller has let go of its object on that word, and may have been paid since. New code that does more cannot serve it.
//! The node keeps that code, so a shard that is split off finds it too.

use lanternfall_model::{MS, Map, Micros, Name, limits};
use lanternfall_script::Script;
use std::cell::RefCell;
use std::sync::Arc;

/// For one user. The oldest go first.
const VERSIONS_MAX: usize = 8;

/// What has run the code. Each has its creator's name first.
#[derive(PartialEq, Eq, Hash)]
pub enum User {
    Script(Name, Option<Name>),
    Object(Name, Name),
}

/// Each version, and until when it is kept.
type Versions = Vec<(Arc<Script>, Micros)>;

/// Shards take new code at times when they cannot change the rest of their `Context`.
#[derive(Default)]
pub struct Superseded(RefCell<Map<User, Versions>>);

impl Superseded {
    pub fn keep(&self, user: User, script: Arc<Script>, now: Micros) {
        let mut all = self.0.borrow_mut();
        let versions = all.entry(user).or_default();
        versions.retain(|(other, _)| other.hash != script.hash);
        versions.drain(..versions.len().saturating_sub(VERSIONS_MAX - 1));
        versions.push((script, now + u64::from(limits::TIMEOUT_MS) * MS));
    }

    pub fn forget(&self, user: &User) {
        self.0.borrow_mut().remove(user);
    }

    /// The newest version that `fits`.
    pub fn find(&self, user: &User, mut fits: impl FnMut(&Script) -> bool) -> Option<Arc<Script>> {
        self.0.borrow().get(user)?.iter().rev().map(|(script, _)| script).find(|script| fits(script)).cloned()
    }

    pub fn expire(&mut self, now: Micros) {
        self.0.get_mut().retain(|_, versions| {
            versions.retain(|(_, until)| now < *until);
            !versions.is_empty()
        });
    }
}
