use crate::Name;
use serde::{Deserialize, Serialize};
use std::fmt;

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

    /// An error of this kind.
    pub fn because(self, message: impl Into<Name>) -> Error {
        Error { code: self, message: message.into() }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Error {
    pub code: Code,
    /// Cheap to clone, and short ones take no allocation, so that refusing a request costs little.
    pub message: Name,
}

/// One of the code points that Unicode keeps for a program's own use, and that are in no text.
const DRAW_MARK: char = '\u{fdd0}';

impl Error {
    /// What to answer in place of a later try's refusal, which says nothing of the earlier one.
    pub fn in_doubt() -> Error {
        Code::Timeout.because("no answer came in time; the request may have applied, or may yet, once")
    }

    /// What a key keeps. Three codes say so, since they would pass for no last word, and be asked for again and again.
    pub fn kept(&self) -> Error {
        const KEPT: &str = "that is the request's outcome, and its key keeps it";
        match self.code {
            Code::Timeout | Code::Refused | Code::Stale if !self.message.ends_with(KEPT) => {
                self.code.because(format!("{}; {KEPT}", self.message))
            }
            _ => self.clone(),
        }
    }

    /// For a script's call: its handler had drawn a random number. The mark is in the message, so that it goes wherever an
    /// error is kept or sent. No script sees it.
    pub fn after_draw(self) -> Error {
        self.code.because(format!("{DRAW_MARK}{}", self.message))
    }

    /// Whether it came `after_draw`, and the error without that mark.
    pub fn split_draw(&self) -> (bool, Error) {
        self.message.strip_prefix(DRAW_MARK).map_or_else(|| (false, self.clone()), |it| (true, self.code.because(it)))
    }

    /// What to answer if something was done before this error. Three codes promise that nothing was.
    pub fn after_effect(self) -> Error {
        match self.code {
            Code::Overloaded | Code::Refused | Code::Stale => {
                Code::Partial.because(format!("the handler had an effect and then failed with {self}"))
            }
            _ => self,
        }
    }
}

impl fmt::Display for Error {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}: {}", self.code.as_str(), self.message)
    }
}

impl std::error::Error for Error {}
