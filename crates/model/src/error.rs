use crate::Name;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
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
        Error { code: self, message: message.into(), had_effect: false }
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Error {
    pub code: Code,
    /// Cheap to clone, and short ones take no allocation, so that refusing a request costs little.
    pub message: Name,
    /// A handler failed after an effect. What it had done by then stands, so sending the request anew would repeat that.
    pub had_effect: bool,
}

/// An error in JSON.
#[derive(Serialize, Deserialize)]
struct Readable {
    code: Code,
    message: Name,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    had_effect: bool,
}

/// In binary, `had_effect` is this bit of the code's byte. Errors that were stored without the field therefore still decode.
const EFFECT_BIT: u8 = 1 << 6;

impl Serialize for Error {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let Error { code, ref message, had_effect } = *self;
        if serializer.is_human_readable() {
            return Readable { code, message: message.clone(), had_effect }.serialize(serializer);
        }
        (code as u8 | if had_effect { EFFECT_BIT } else { 0 }, message).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Error {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Error, D::Error> {
        if deserializer.is_human_readable() {
            let Readable { code, message, had_effect } = Readable::deserialize(deserializer)?;
            return Ok(Error { code, message, had_effect });
        }
        let (byte, message) = <(u8, Name)>::deserialize(deserializer)?;
        let known = Code::NAMES.get(usize::from(byte & !EFFECT_BIT));
        let (code, _) = *known.ok_or_else(|| de::Error::custom("unknown error code"))?;
        Ok(Error { code, message, had_effect: byte & EFFECT_BIT != 0 })
    }
}

/// One of the code points that Unicode keeps for a program's own use, and that are in no text.
const DRAW_MARK: char = '\u{fdd0}';

impl Error {
    /// The same error in other words.
    pub fn reworded(&self, message: impl Into<Name>) -> Error {
        Error { message: message.into(), ..*self }
    }

    /// What to answer in place of a later try's refusal, which says nothing of the earlier one.
    pub fn in_doubt() -> Error {
        Code::Timeout.because("no answer came in time; the request may have applied, or may yet, once")
    }

    /// What a key keeps. Three codes say so, since they would pass for no last word, and be asked for again and again.
    pub fn kept(&self) -> Error {
        const KEPT: &str = "that is the request's outcome, and its key keeps it";
        match self.code {
            Code::Timeout | Code::Refused | Code::Stale if !self.message.ends_with(KEPT) => {
                self.reworded(format!("{}; {KEPT}", self.message))
            }
            _ => self.clone(),
        }
    }

    /// For a script's call: its handler had drawn a random number. The mark is in the message, so that it goes wherever an
    /// error is kept or sent. No script sees it.
    pub fn after_draw(self) -> Error {
        self.reworded(format!("{DRAW_MARK}{}", self.message))
    }

    /// Whether it came `after_draw`, and the error without that mark.
    pub fn split_draw(&self) -> (bool, Error) {
        self.message.strip_prefix(DRAW_MARK).map_or_else(|| (false, self.clone()), |it| (true, self.reworded(it)))
    }

    /// What to answer if something was done before this error. Three codes promise that nothing was.
    pub fn after_effect(self) -> Error {
        let error = match self.code {
            Code::Overloaded | Code::Refused | Code::Stale => {
                Code::Partial.because(format!("the handler had an effect and then failed with {self}"))
            }
            _ => self,
        };
        Error { had_effect: true, ..error }
    }
}

impl fmt::Display for Error {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}: {}", self.code.as_str(), self.message)
    }
}

impl std::error::Error for Error {}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::wire;
    use serde_json::json;

    #[test]
    fn an_error_without_an_effect_has_the_bytes_that_releases_stored() {
        for (code, _) in Code::NAMES {
            assert_eq!(wire::encode(&code.because("why")), wire::encode(&(code, "why")));
        }
    }

    #[test]
    fn had_effect_survives_both_encodings_and_every_rewording() {
        for (code, _) in Code::NAMES {
            let (plain, late) = (code.because("why"), code.because("why").after_effect());
            assert!(late.kept().after_draw().split_draw().1.had_effect);
            for error in [plain, late] {
                assert_eq!(wire::decode::<Error>(&wire::encode(&error)).unwrap(), error);
                assert_eq!(serde_json::from_value::<Error>(json!(error)).unwrap(), error);
                assert_eq!(json!(error).get("had_effect"), error.had_effect.then_some(&json!(true)));
            }
        }
    }

    #[test]
    fn an_unknown_code_does_not_decode() {
        assert!(wire::decode::<Error>(&wire::encode(&(Code::NAMES.len() as u8, "why"))).is_err());
    }
}
