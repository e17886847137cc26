//! Errors in JSON and in binary.
//!
//! Releases up to 7cc21189 stored no causes, and marked an error's message instead. So an error that names no cause is read by
//! those marks. A new error leaves its cause out only if it then reads back the same, which keeps a script from feigning one.

use super::{Cause, Code, Error, KEPT_WORDS};
use crate::Name;
use serde::de::{self, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use std::fmt;

/// Flags in the code's byte. With `CAUSE_BIT`, a cause follows the message.
const CAUSE_BIT: u8 = 1 << 7;
const EFFECT_BIT: u8 = 1 << 6;
const DRAW_BIT: u8 = 1 << 5;

const OLD_DRAW_MARK: char = '\u{fdd0}';

fn old_cause(code: Code, message: &str) -> Cause {
    let short_creator = || message.strip_suffix(" has its share of this shard")?.rsplit_once(", and the creator ");
    match code {
        Code::Timeout | Code::Refused | Code::Stale if message.ends_with(KEPT_WORDS) => Cause::Kept,
        Code::Limit | Code::Overloaded if let Some((_, creator)) = short_creator() => Cause::NoRoom(creator.into()),
        _ => Cause::Other,
    }
}

/// An error as it is written.
#[derive(Serialize, Deserialize)]
struct Written<N, C> {
    code: Code,
    message: N,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    had_effect: bool,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    has_drawn: bool,
    #[serde(skip_serializing_if = "Option::is_none")]
    cause: Option<C>,
}

impl From<Written<Name, Cause>> for Error {
    fn from(Written { code, message, had_effect, has_drawn, cause }: Written<Name, Cause>) -> Error {
        let mut error = Error { code, message, had_effect, has_drawn, cause: None };
        if let (None, Some(unmarked)) = (&cause, error.message.strip_prefix(OLD_DRAW_MARK)) {
            error = error.reworded(unmarked).with_draw(true);
        }
        let cause = cause.unwrap_or_else(|| old_cause(code, &error.message));
        error.caused_by(cause)
    }
}

impl Serialize for Error {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let Error { code, ref message, had_effect, has_drawn, .. } = *self;
        let looks_marked = message.starts_with(OLD_DRAW_MARK) || old_cause(code, message) != Cause::Other;
        let cause = (self.cause.is_some() || looks_marked).then(|| self.cause());
        if serializer.is_human_readable() {
            return Written { code, message, had_effect, has_drawn, cause }.serialize(serializer);
        }
        let byte = code as u8 | (EFFECT_BIT * u8::from(had_effect)) | (DRAW_BIT * u8::from(has_drawn));
        match cause {
            Some(cause) => (byte | CAUSE_BIT, message, cause).serialize(serializer),
            None => (byte, message).serialize(serializer),
        }
    }
}

struct Binary;

impl<'de> Visitor<'de> for Binary {
    type Value = Written<Name, Cause>;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("an error")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut parts: A) -> Result<Self::Value, A::Error> {
        let cut_short = || de::Error::custom("the error is cut short");
        let byte: u8 = parts.next_element()?.ok_or_else(cut_short)?;
        let known = Code::NAMES.get(usize::from(byte & !(CAUSE_BIT | EFFECT_BIT | DRAW_BIT)));
        let (code, _) = *known.ok_or_else(|| de::Error::custom("unknown error code"))?;
        let message = parts.next_element()?.ok_or_else(cut_short)?;
        let cause = if byte & CAUSE_BIT == 0 { None } else { Some(parts.next_element()?.ok_or_else(cut_short)?) };
        Ok(Written { code, message, had_effect: byte & EFFECT_BIT != 0, has_drawn: byte & DRAW_BIT != 0, cause })
    }
}

impl<'de> Deserialize<'de> for Error {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Error, D::Error> {
        if deserializer.is_human_readable() {
            return Written::deserialize(deserializer).map(Error::from);
        }
        deserializer.deserialize_tuple(3, Binary).map(Error::from)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::wire;
    use serde_json::json;

    const SHORTAGE: &str = "a shard may take 2 MiB of memory, and the creator bob has its share of this shard";

    #[test]
    fn a_plain_error_has_the_bytes_and_the_json_that_releases_wrote() {
        for (code, name) in Code::NAMES {
            assert_eq!(wire::encode(&code.because("why")), wire::encode(&(code, "why")));
            assert_eq!(json!(code.because("why")), json!({ "code": name, "message": "why" }));
        }
    }

    #[test]
    fn every_error_reads_back_the_same_whatever_its_message_says() {
        let causes = [Cause::Other, Cause::Kept, Cause::NoRoom("ann".into()), Cause::Revoked];
        for (code, _) in Code::NAMES {
            for message in ["why", "\u{fdd0}why", SHORTAGE, KEPT_WORDS] {
                for (cause, flags) in causes.iter().flat_map(|cause| (0..4).map(move |flags| (cause, flags))) {
                    let error = code.because(message).caused_by(cause.clone());
                    let error = error.with_effect(flags & 1 != 0).with_draw(flags & 2 != 0);
                    let followed = (error.clone(), 7_u8);
                    assert_eq!(wire::decode::<(Error, u8)>(&wire::encode(&followed)).unwrap(), followed);
                    assert_eq!(serde_json::from_value::<Error>(json!(error)).unwrap(), error);
                }
            }
        }
    }

    #[test]
    fn the_marks_that_releases_stored_become_causes() {
        let kept = "late; that is the request's outcome, and its key keeps it";
        for (message, expected) in [
            ("\u{fdd0}why", Code::ScriptError.because("why").with_draw(true)),
            (SHORTAGE, Code::Limit.because(SHORTAGE).caused_by(Cause::NoRoom("bob".into()))),
            (kept, Code::Stale.because("late").kept().kept()),
        ] {
            assert_eq!(wire::decode::<Error>(&wire::encode(&(expected.code, message))).unwrap(), expected);
            let json = json!({ "code": expected.code, "message": message });
            assert_eq!(serde_json::from_value::<Error>(json).unwrap(), expected);
        }
    }

    #[test]
    fn an_unknown_code_does_not_decode() {
        assert!(wire::decode::<Error>(&wire::encode(&(Code::NAMES.len() as u8, "why"))).is_err());
    }
}
