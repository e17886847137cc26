//! Errors. The code and the cause are for programs, and the message is only for people.

mod encoding;

use crate::Name;
use serde::{Deserialize, Serialize};
use std::fmt;

/// The HTTP API promises these words at the end of a kept error's message.
const KEPT_WORDS: &str = "that is the request's outcome, and its key keeps it";

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Code {
    Invalid,
    Denied,
    NotFound,
    Exists,
    Conflict,
    Insufficient,
    Expired,
    Limit,
    ScriptError,
    Overloaded,
    Refused,
    Stale,
    Timeout,
    Partial,
}

impl Code {
    pub const NAMES: [(Code, &str); 14] = [
        (Code::Invalid, "invalid"),
        (Code::Denied, "denied"),
        (Code::NotFound, "not_found"),
        (Code::Exists, "exists"),
        (Code::Conflict, "conflict"),
        (Code::Insufficient, "insufficient"),
        (Code::Expired, "expired"),
        (Code::Limit, "limit"),
        (Code::ScriptError, "script_error"),
        (Code::Overloaded, "overloaded"),
        (Code::Refused, "refused"),
        (Code::Stale, "stale"),
        (Code::Timeout, "timeout"),
        (Code::Partial, "partial"),
    ];

    pub fn as_str(self) -> &'static str {
        Self::NAMES[self as usize].1
    }

    pub fn parse(name: &str) -> Option<Code> {
        Self::NAMES.iter().find(|(_, text)| *text == name).map(|(code, _)| *code)
    }

    /// Whether load or a fault has caused it, so that the same request may succeed later.
    pub fn is_transient(self) -> bool {
        self.is_turned_away() || self == Code::Timeout
    }

    /// The transient codes that also promise that nothing was done.
    pub fn is_turned_away(self) -> bool {
        matches!(self, Code::Overloaded | Code::Refused | Code::Stale)
    }

    /// Whether work that starts afresh, and so reads everything again, may fare better.
    pub fn is_worth_rerun(self) -> bool {
        self.is_transient() || self == Code::Conflict
    }

    /// An error of this kind.
    pub fn because(self, message: impl Into<Name>) -> Error {
        Error { code: self, message: message.into(), had_effect: false, has_drawn: false, cause: None }
    }
}

/// What a program may need to know of an error beyond its code. Causes are stored, so add new ones at the end.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Cause {
    /// The code says all.
    Other,
    /// The code is a transient one, but this is the request's last word: its key keeps it.
    Kept,
    /// This creator's share of a shard had no room. A handler that must finish may wait for that to change.
    NoRoom(Name),
    /// This object is in no state to do what was asked. The message names nothing else, so any caller may read it.
    Object(Name),
    /// The token is dead, or its creator is banned.
    Revoked,
    /// The node that answers cannot hear the others.
    CutOff,
    /// A read's bound is tighter than the default, so even a healthy cluster may never meet it.
    TightBound,
    /// The object is a banned creator's.
    Suspended,
    /// The node is of another world than the client.
    OtherWorld,
    /// The client has no way to any owner, as when the cluster refuses its handshake. No node sends this.
    NotAdmitted,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Error {
    pub code: Code,
    /// Cheap to clone, and short ones take no allocation, so that refusing a request costs little.
    pub message: Name,
    /// A handler failed after an effect. What it had done by then stands, so sending the request anew would repeat that.
    pub had_effect: bool,
    /// For a script's call: the callee had drawn a random number. No script sees this.
    pub has_drawn: bool,
    /// Few errors have one, so it is boxed, and `None` stands for `Cause::Other`.
    cause: Option<Box<Cause>>,
}

impl Error {
    pub fn cause(&self) -> &Cause {
        self.cause.as_deref().unwrap_or(&Cause::Other)
    }

    pub fn caused_by(self, cause: Cause) -> Error {
        Error { cause: (cause != Cause::Other).then(|| Box::new(cause)), ..self }
    }

    pub fn with_effect(self, had_effect: bool) -> Error {
        Error { had_effect, ..self }
    }

    pub fn with_draw(self, has_drawn: bool) -> Error {
        Error { has_drawn, ..self }
    }

    /// The same error in other words.
    pub fn reworded(&self, message: impl Into<Name>) -> Error {
        Error { message: message.into(), cause: self.cause.clone(), ..*self }
    }

    /// A `conflict` with the state of one object. The `predicate` follows its id, as in "still holds items".
    pub fn conflict_at(id: &Name, predicate: &str) -> Error {
        Code::Conflict.because(format!("{id} {predicate}")).caused_by(Cause::Object(id.clone()))
    }

    /// What to answer in place of a later try's refusal, which says nothing of the earlier one.
    pub fn in_doubt() -> Error {
        Code::Timeout.because("no answer came in time; the request may have applied, or may yet, once")
    }

    /// What a client of the world `own` is told by a node of the world `theirs`.
    pub fn other_world(own: u32, theirs: u32) -> Error {
        let advice = "after a restore, connect a new client with a new client file";
        let message =
            format!("this client belongs to world {own}, and the node is of another world, {theirs}; {advice}");
        Code::Denied.because(message).caused_by(Cause::OtherWorld)
    }

    /// Whether every try of the request under one key ends so. Any other error says nothing of a try that is in doubt.
    pub fn is_final(&self) -> bool {
        let has_met_no_key = matches!(self.cause(), Cause::Revoked | Cause::OtherWorld | Cause::NotAdmitted);
        let is_for_one_try = self.code.is_transient() || self.code == Code::Expired || has_met_no_key;
        !is_for_one_try || self.had_effect || *self.cause() == Cause::Kept
    }

    /// What a key keeps. A transient code must say so, or it would be asked for again and again.
    pub fn kept(self) -> Error {
        // `overloaded` always frees its key.
        let looks_passing = self.code.is_transient() || self.code == Code::Expired;
        if !looks_passing || self.code == Code::Overloaded || *self.cause() == Cause::Kept {
            return self;
        }
        self.reworded(format!("{}; {KEPT_WORDS}", self.message)).caused_by(Cause::Kept)
    }

    /// What to answer if something was done before this error.
    pub fn after_effect(self) -> Error {
        if !self.code.is_turned_away() {
            return self.with_effect(true);
        }
        Code::Partial.because(format!("the handler had an effect and then failed with {self}")).with_effect(true)
    }
}

impl fmt::Display for Error {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}: {}", self.code.as_str(), self.message)
    }
}

impl std::error::Error for Error {}
