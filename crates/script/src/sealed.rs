//! The smaller forms of a script: *sealed*, for disks and links; its *outline*, for a shard that only needs to know its handlers;
//! and *folded*, which is both in one, and which an engine can run.

use crate::Script;
use bytes::Bytes;
use lanternfall_model::wire;
use serde::{Deserialize, Serialize};
use std::{borrow::Cow, cell::RefCell};
use zstd::bulk::{Compressor, Decompressor};

/// A collision-resistant hash of a whole encoded script. `Script::hash` leaves out the bytecode, in which releases differ.
pub type CodeKey = u128;

/// No encoded script begins with this, since none has an empty name.
const SEALED: u8 = 0;
const KEY_BYTES: usize = size_of::<CodeKey>();
const HEAD_BYTES: usize = 1 + KEY_BYTES + size_of::<u32>();
const COMPRESSION_LEVEL: i32 = 1;
/// More than the limits on source and bytecode allow.
const OPENED_BYTES_MAX: usize = 4 << 20;
/// An outline has this byte and its key in place of a source. No UTF-8 has it.
const OUTLINE: u8 = 0xFF;
/// A folded script has this one there, and its sealed form.
const FOLDED: u8 = 0xFE;

thread_local! {
    static COMPRESSOR: RefCell<Compressor<'static>> = Compressor::new(COMPRESSION_LEVEL).expect("the level exists").into();
    static DECOMPRESSOR: RefCell<Decompressor<'static>> = RefCell::default();
}

/// A compressed script, behind a zero, its key and its length.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(try_from = "Bytes")]
pub struct Sealed(Bytes);

impl TryFrom<Bytes> for Sealed {
    type Error = &'static str;

    fn try_from(bytes: Bytes) -> Result<Sealed, Self::Error> {
        if Sealed::is_one(&bytes) { Ok(Sealed(bytes)) } else { Err("this is no sealed script") }
    }
}

impl Sealed {
    fn is_one(bytes: &[u8]) -> bool {
        bytes.len() > HEAD_BYTES && bytes[0] == SEALED
    }

    /// Here and below, `stored` is a script that is either sealed or only encoded.
    pub fn of(stored: &[u8]) -> Sealed {
        if Sealed::is_one(stored) {
            return Sealed(Bytes::copy_from_slice(stored));
        }
        let compressed = COMPRESSOR.with_borrow_mut(|it| it.compress(stored)).expect("the buffer has room");
        let (key, length) = (Sealed::key_of(stored).to_le_bytes(), (stored.len() as u32).to_le_bytes());
        Sealed([&[SEALED][..], &key, &length, &compressed].concat().into())
    }

    pub fn key_of(stored: &[u8]) -> CodeKey {
        let key_in = |bytes: &[u8]| CodeKey::from_le_bytes(*bytes.first_chunk().expect("a key is there"));
        if Sealed::is_one(stored) { key_in(&stored[1..]) } else { key_in(blake3::hash(stored).as_bytes()) }
    }

    /// `None` if it is damaged.
    pub fn open(stored: &[u8]) -> Option<Script> {
        if !Sealed::is_one(stored) {
            return wire::decode(stored).ok();
        }
        let (head, compressed) = stored.split_at(HEAD_BYTES);
        let length = (u32::from_le_bytes(*head.last_chunk()?) as usize).min(OPENED_BYTES_MAX);
        wire::decode(&DECOMPRESSOR.with_borrow_mut(|it| it.decompress(compressed, length)).ok()?).ok()
    }

    pub fn key(&self) -> CodeKey {
        Sealed::key_of(&self.0)
    }

    pub fn bytes(&self) -> &[u8] {
        &self.0
    }
}

fn sealed_in(source: &[u8]) -> Option<&[u8]> {
    source.strip_prefix(&[FOLDED])
}

/// The script that has this in place of its source, if it is folded.
pub fn unfold(source: &[u8]) -> Option<Script> {
    sealed_in(source).map(|sealed| Sealed::open(sealed).expect("it was opened before it was folded"))
}

impl Script {
    pub fn seal(&self) -> Sealed {
        sealed_in(&self.source).map_or_else(|| Sealed::of(&wire::encode(self)), Sealed::of)
    }

    /// `sealed` is this script's. An engine opens that only to load the code or to analyse it, so most events do not.
    pub fn folded(&self, sealed: &Sealed) -> Script {
        Script { source: [&[FOLDED], sealed.bytes()].concat().into(), ..self.outline(0) }
    }

    pub fn is_folded(&self) -> bool {
        sealed_in(&self.source).is_some()
    }

    /// With its source and bytecode.
    pub fn unfolded(&self) -> Cow<'_, Script> {
        unfold(&self.source).map_or(Cow::Borrowed(self), Cow::Owned)
    }

    /// All but the source and the bytecode, which `key` finds. An engine cannot load it.
    pub fn outline(&self, key: CodeKey) -> Script {
        let marks = &self.bytecode[..self.bytecode.len() - self.code().len()];
        let source = [&[OUTLINE][..], &key.to_le_bytes()].concat().into();
        Script { source, bytecode: Bytes::copy_from_slice(marks), ..self.clone() }
    }

    /// The key of the whole script, if this is only its outline.
    #[inline]
    pub fn outlined(&self) -> Option<CodeKey> {
        let [OUTLINE, key @ ..] = <[u8; 1 + KEY_BYTES]>::try_from(&self.source[..]).ok()? else { return None };
        Some(CodeKey::from_le_bytes(key))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn script() -> Script {
        let source = "return { state_version = 3, _upgrade = function() end, touch = function() return 1 end }";
        crate::compile("door", source).unwrap().keeping_tables(true)
    }

    #[test]
    fn a_script_has_one_key_and_opens_alike_whether_it_is_sealed_or_only_encoded() {
        let (encoded, sealed) = (wire::encode(&script()), script().seal());
        for stored in [&encoded, sealed.bytes()] {
            assert_eq!(Sealed::key_of(stored), sealed.key());
            assert_eq!(wire::encode(&Sealed::open(stored).unwrap()), encoded);
        }
        assert_ne!(script().unversioned().seal().key(), sealed.key());
        assert!(Sealed::open(&sealed.bytes()[..sealed.bytes().len() - 1]).is_none());
    }

    #[test]
    fn a_folded_script_unfolds_and_seals_as_the_whole_one() {
        let folded = script().folded(&script().seal());
        assert_eq!((folded.is_folded(), folded.outlined(), folded.state_version()), (true, None, 3));
        assert_eq!(wire::encode(&*folded.unfolded()), wire::encode(&script()));
        assert_eq!(folded.seal().bytes(), script().seal().bytes());
    }

    #[test]
    fn an_outline_says_all_that_a_shard_asks_of_a_script() {
        let outline = script().outline(7);
        assert_eq!((outline.outlined(), script().outlined()), (Some(7), None));
        assert_eq!((outline.hash, outline.state_version(), outline.keeps_tables()), (script().hash, 3, true));
        assert!(outline.has_handler("touch") && outline.code().is_empty());
    }
}
