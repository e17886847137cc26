//! What a caller asks for.

use lanternfall_model::protocol::{Extra, Key, Op, Write};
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
    pub fn key(mut self, key: Key) -> Call {
        self.extra.get_or_insert_default().key = Some(key);
        self
    }

    /// About how many bytes the request takes in a frame, and never fewer.
    pub(crate) fn weight(&self) -> usize {
        const FIXED: usize = 96;
        let of_write = |write: &Write| write.set.bytes().len() + write.add.bytes().len();
        let of_name = |name: &Option<Name>| name.as_ref().map_or(0, |name| name.len());
        let op = match &self.op {
            Op::Event { name, args, avatar, offer } => {
                let offer = offer.as_ref().map_or(0, |offer| offer.give.0.bytes().len() + offer.want.0.bytes().len());
                name.len() + args.bytes().len() + of_name(avatar) + offer
            }
            Op::Write(write) => of_write(write),
            Op::Supply(supply) => of_write(&supply.write) + supply.mint.0.bytes().len() + supply.burn.0.bytes().len(),
            Op::Create(new) => {
                new.state.bytes().len() + new.items.0.bytes().len() + of_name(&new.script) + of_name(&new.creator)
            }
            Op::Transfer(trade) => trade.to.len() + trade.give.0.bytes().len() + trade.take.0.bytes().len(),
            Op::Deploy { source } | Op::RestoreScript { source } => source.len(),
            Op::List { after, .. } => after.len(),
            Op::Admin(_) | Op::Backup(_) => wire::encode(&self.op).len(),
            _ => 0,
        };
        let extra = self.extra.as_ref().map_or(0, |extra| {
            let key = if let Some(Key::Caller(text)) = &extra.key { text.len() } else { 0 };
            key + extra.acting_for.as_ref().map_or(0, |holder| holder.name.len())
        });
        FIXED + self.object.len() + op + extra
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
