//! Says which script the engine is working for, so that another thread can name it if that work never ends.

use lanternfall_model::{Code, Error, Map, Name};
use serde::{Deserialize, Serialize};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Mutex, MutexGuard, PoisonError};

/// One version of a script, as one creator's objects run it.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Culprit {
    pub hash: u128,
    pub creator: Name,
}

/// By hash, the creator to whom a script is refused. One creator cannot take a shared script from the others. Once it has
/// struck for two it is refused to all (`None`), or it would strike for each of its users in turn.
#[derive(Default)]
pub(crate) struct Refused(Map<u128, Option<Name>>);

impl Refused {
    pub fn new(culprits: impl Iterator<Item = Culprit>) -> Refused {
        let mut refused = Refused::default();
        for Culprit { hash, creator } in culprits {
            refused.0.entry(hash).or_insert_with(|| Some(creator.clone())).take_if(|first| *first != creator);
        }
        refused
    }

    #[inline]
    pub fn covers(&self, hash: u128, creator: &Name) -> bool {
        self.0.get(&hash).is_some_and(|only| only.as_ref().is_none_or(|only| only == creator))
    }
}

#[derive(Clone, Debug, PartialEq)]
pub struct Suspect {
    pub culprit: Culprit,
    pub script: Name,
    pub object: Name,
}

#[derive(Default)]
pub struct Running {
    /// Counts the beginnings and ends of pieces of work, so it is odd during one.
    edges: AtomicU64,
    latest: Mutex<Option<Suspect>>,
}

/// Lasts for one piece of work. A panic leaves that unfinished.
pub struct Piece(&'static Running);

impl Running {
    pub const fn new() -> Running {
        Running { edges: AtomicU64::new(0), latest: Mutex::new(None) }
    }

    /// The number of the piece of work that is under way. A signal's handler may ask.
    pub fn piece(&self) -> Option<u64> {
        Some(self.edges.load(Ordering::Acquire)).filter(|edges| edges % 2 == 1)
    }

    /// Whose piece this is, if it is still under way.
    pub fn suspect(&self, piece: u64) -> Option<Suspect> {
        let suspect = self.latest().clone();
        suspect.filter(|_| self.piece() == Some(piece))
    }

    fn latest(&self) -> MutexGuard<'_, Option<Suspect>> {
        self.latest.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn pass_edge(&self) {
        self.edges.store(self.edges.load(Ordering::Relaxed) + 1, Ordering::Release);
    }

    /// Only one thread may call it, and pieces do not nest.
    pub(crate) fn begin(&'static self, suspect: Suspect) -> Piece {
        *self.latest() = Some(suspect);
        self.pass_edge();
        Piece(self)
    }
}

impl Drop for Piece {
    fn drop(&mut self) {
        if !std::thread::panicking() {
            self.0.pass_edge();
        }
    }
}

#[cold]
pub fn condemned(script: &str) -> Error {
    Code::ScriptError.because(format!(
        "this version of script {script} has crashed or hung a server, so it is no longer run; deploy a changed one, and \
         tell the operator"
    ))
}
