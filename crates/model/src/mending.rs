//! The parts of a write that mend an object: its stores, its `state_version`, and a new unique item. And the guard under which a
//! command changes an object that it has read.

use crate::items::{check_item, creator_of, name_for};
use crate::limits::{KEYS_PER_WRITE, PROPERTIES_BYTES};
use crate::protocol::{Op, Supply, Transfer};
use crate::stores::check_key;
use crate::{Code, Error, Name, Packed, Value, check_name};
use serde::{Deserialize, Serialize};
use std::ops::RangeFrom;

/// A write with any of those parts. All of it applies together, or nothing does.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Mend {
    pub supply: Supply,
    /// Each with its store. A nil removes its key.
    pub entries: Vec<(Name, Name, Packed)>,
    pub state_version: Option<u32>,
    pub mint_unique: Option<UniqueMint>,
    /// Leaves the object with no script, and so with no timers, watches or sensors.
    pub removes_script: bool,
}

/// What a command has read of an object. An id can be deleted and made again, so the owner checks this before the change.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Guard {
    /// The low bits of the version at which the object was made.
    pub life: u32,
    /// With this, the object must also have no unfinished `_init` or `_upgrade`.
    pub state_version: Option<u32>,
}

/// A change that an operator makes under a guard. Guards do not nest, so that decoding one cannot recurse.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Guarded {
    Mend(Mend),
    Transfer(Transfer),
    Delete,
}

impl Guard {
    pub fn around(self, change: Guarded) -> Op {
        Op::Guarded(Box::new((self, change)))
    }
}

impl Guarded {
    pub fn into_op(self) -> Op {
        match self {
            Guarded::Mend(mend) => mend.into_op(),
            Guarded::Transfer(transfer) => Op::Transfer(Box::new(transfer)),
            Guarded::Delete => Op::Delete,
        }
    }
}

/// What a guard checks, as it is now.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Standing {
    pub life: u32,
    pub state_version: u32,
    /// Its `_init` has not finished, or its `_upgrade` is half done.
    pub is_starting: bool,
}

/// A command that needs several writes gives the object one of these for its `state_version` until the last. No script fits that,
/// so no handler runs on a part of the change, even if the command dies. Each run draws its own. Only an operator may set one.
pub const CLOSED_FOR_MENDING: RangeFrom<u32> = u32::MAX - (1 << 24)..;

pub fn being_reverted(id: &str) -> Error {
    let advice = "if that lasts, an operator must run `lanternfall revert` again";
    Code::Refused.because(format!("{id} is closed while it is being reverted; {advice}"))
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct UniqueMint {
    /// Of its kind, such as `wren/sword`.
    pub name: Name,
    #[serde(default)]
    pub properties: Packed,
}

pub fn check_properties(properties: &Packed) -> Result<(), Error> {
    if properties.bytes().len() > PROPERTIES_BYTES {
        return Err(Code::Limit.because(format!("properties may have {PROPERTIES_BYTES} bytes")));
    }
    if properties.has_private_field() {
        return Err(Code::Invalid.because("anyone can read properties, so no name in them may start with `_`"));
    }
    Ok(())
}

/// The entries of `{STORE: {KEY: value or null}}`.
pub fn entries_in(stores: &Packed) -> Result<Vec<(Name, Name, Packed)>, Error> {
    let shape = || Code::Invalid.because("stores must have the form {STORE: {KEY: value or null}}");
    let name = |bytes| str::from_utf8(bytes).map(Name::from).map_err(|_| shape());
    if !matches!(stores.value(), Value::Map(_) | Value::Nil) {
        return Err(shape());
    }
    let mut entries = Vec::new();
    for (store, keys) in stores.fields() {
        for (key, value) in Value::fields_of(keys).ok_or_else(shape)? {
            entries.push((name(store)?, name(key)?, Packed::from_bytes(value)));
        }
    }
    Ok(entries)
}

impl UniqueMint {
    /// The kind as inventories have it.
    pub fn kind(&self) -> Result<Name, Error> {
        check_item(&self.name).and_then(|()| name_for(creator_of(&self.name), &self.name))
    }
}

impl Mend {
    /// The simplest request that does the same, which more tokens may make and older nodes understand.
    pub fn into_op(self) -> Op {
        match (self.is_only_supply(), self.supply.has_items()) {
            (true, true) => Op::Supply(Box::new(self.supply)),
            (true, false) => Op::Write(self.supply.write),
            (false, _) => Op::Mend(Box::new(self)),
        }
    }

    pub fn is_only_supply(&self) -> bool {
        let Mend { supply: _, entries, state_version, mint_unique, removes_script } = self;
        entries.is_empty() && state_version.is_none() && mint_unique.is_none() && !removes_script
    }

    /// Checks all but its `supply`.
    pub fn check(&self) -> Result<(), Error> {
        if self.entries.len() > KEYS_PER_WRITE {
            return Err(Code::Limit.because(format!("a write may change {KEYS_PER_WRITE} keys")));
        }
        for (store, key, value) in &self.entries {
            check_name("store", store).and(check_key(key)).and(value.check("a store's value"))?;
        }
        if self.state_version == Some(0) {
            return Err(Code::Invalid.because("state_version must be a whole number from 1 up"));
        }
        let Some(unique) = &self.mint_unique else { return Ok(()) };
        unique.kind().and(unique.properties.check_map("properties")).and(check_properties(&unique.properties))
    }
}
