//! What a caller asks for.

use lanternfall_model::protocol::{Extra, Key, Op};
use lanternfall_model::{Name, limits, wire};

/// One request to an object's owner.
#[derive(Clone, Debug)]
pub struct Call {
    pub object: Name,
    pub op: Op,
    pub extra: Option<Box<Extra>>,
    /// At most `limits::TIMEOUT_MS`.
    pub timeout_ms: u32,
}

impl Call {
    pub fn new(object: impl Into<Name>, op: Op) -> Call {
        Call { object: object.into(), op, extra: None, timeout_ms: limits::DEFAULT_TIMEOUT_MS }
    }

    pub fn timeout_ms(self, timeout_ms: u32) -> Call {
        Call { timeout_ms, ..self }
    }

    /// Makes the call apply once even if another client, or this program after a restart, makes it again.
    /// A `Key::Caller` means what its text does [anywhere else](crate::keys::parse).
    pub fn key(mut self, key: Key) -> Call {
        let key = match &key {
            Key::Caller(text) => crate::keys::parse(text.as_bytes()).unwrap_or(key),
            Key::Made { .. } => key,
        };
        self.extra.get_or_insert_default().key = Some(key);
        self
    }

    /// Makes the call apply only during this stay of its avatar: the one who offers, or else the one that it goes to.
    pub fn stay(mut self, stay: Option<u64>) -> Call {
        if stay.is_some() {
            self.extra.get_or_insert_default().stay = stay;
        }
        self
    }

    /// About how many bytes the request takes in a frame, and never fewer.
    pub(crate) fn weight(&self) -> usize {
        const FIXED: usize = 96;
        const BEARER: usize = 24;
        const STAY: usize = 11;
        let extra = self.extra.as_ref().map_or(0, |extra| {
            let key = if let Some(Key::Caller(text)) = &extra.key { text.len() } else { 0 };
            STAY + key + extra.acting_for.as_ref().map_or(0, wire::size) + extra.bearer.map_or(0, |_| BEARER)
        });
        FIXED + self.object.len() + self.op.payload_bytes() + extra
    }
}

/// A read through a nearby node's replica.
#[derive(Clone, Debug)]
pub struct Peek {
    pub id: Name,
    pub max_age_ms: u32,
    pub min_version: u64,
    pub timeout_ms: u32,
}

impl Peek {
    pub fn new(id: impl Into<Name>, max_age_ms: u32) -> Peek {
        Peek { id: id.into(), max_age_ms, min_version: 0, timeout_ms: limits::DEFAULT_TIMEOUT_MS }
    }
}
