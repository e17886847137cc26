//! What owners tell each other so that handlers do not wait for each other in a circle. The gate's `knocks`, `tracers` and
//! `partings` say how.

use crate::ledger::Footprint;
use lanternfall_model::Name;
use lanternfall_model::backup::Callers;
use serde::{Deserialize, Serialize};

/// Asks to be told when the target would admit a handler's letter.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Knock {
    pub caller: Name,
    pub handler: u64,
    /// How many knocks that handler has made before. An answer to an earlier one says nothing of this.
    pub number: u32,
    pub target: Name,
    /// What the letter changes, if it is a write.
    pub fields: Option<Footprint>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Tracer {
    pub stops: Vec<Stop>,
    /// The causes of a call that waits for a start, while the tracer follows what that start has called.
    pub lent: Option<Callers>,
}

/// One handler or request that a tracer has found waiting.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Stop {
    /// A hash of who waits, and for what.
    pub wait: u64,
    pub parting: Option<Parting>,
    /// When it first knocked, or 0.
    pub since_unix_ms: u64,
}

/// The ways to part a circle, best first. Creators can see only the last three.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Parting {
    /// A holder that has ended no turn gives up the gate.
    LetGo,
    /// A send that knocks ends its try, which frees its lane.
    EndTry,
    /// A letter is refused whose caller starts again, or has timed out.
    RefuseUnseen,
    /// A letter runs once more, and may now pass.
    Retry,
    /// A handler stops knocking and posts its letter, which may pass.
    Waive,
    Refuse,
    /// Plain code is spared if any other can be refused.
    RefuseDeclared,
    RefuseLock,
}

/// The wait that a tracer follows to the next object.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Aim {
    Letter(TracedLetter),
    Knock(Knock),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TracedLetter {
    pub sender: Name,
    pub session: u64,
    pub number: u64,
    /// The call that has caused it, if it has a key or does not name that call itself.
    pub cause: Option<(u64, u32)>,
    /// What refusing it would cost.
    pub refusal: Parting,
    /// The sender's handlers have given up on all its letters below this number.
    pub oldest_awaited: u64,
}
