//! What an operator does about one creator: ban it, and list its objects.
//!
//! A *ban* is what `lanternfall creator suspend` makes. The code keeps the word "suspended" for handlers that wait.
//!
//! Bans travel among the revoked tokens' numbers, so every node saves them, and has them while the directory is down. That set
//! only grows, and a ban can be lifted. So each creator has a series of numbers, its *marks*, and each change adds the next one to
//! the set. The creator is banned while an odd number of them are there. A node counts only up to the first that it lacks, so
//! whatever order they come in, it passes only through states that were once true.

use crate::{Cause, Code, Error, Name, OPERATOR, ShardMap, Slot, check_id, check_name};
use serde::{Deserialize, Serialize};
use std::{fmt, str::FromStr};

/// The object that names the banned creators, since marks cannot. It shares the map's region, so one log entry changes both.
pub const BANS_OBJECT: &str = "$map:bans";

/// How far one creator's marks have been counted.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BanMarks {
    next: u64,
}

impl BanMarks {
    /// With none counted. Creators may choose their names, so the hash is one for which no one can find another's.
    pub fn of(creator: &str) -> BanMarks {
        let hash = *blake3::hash(creator.as_bytes()).as_bytes().first_chunk().expect("a hash has 32 bytes");
        // The series begins at an even number, far from those at either end that have other meanings.
        BanMarks { next: (u64::from_le_bytes(hash) >> 2 | 1 << 63) & !1 }
    }

    /// Counts on through a set of revoked numbers.
    pub fn counted(mut self, has: impl Fn(&u64) -> bool) -> BanMarks {
        while has(&self.next) {
            self.next = self.next.wrapping_add(1);
        }
        self
    }

    /// Whether a revoked number is one of the two marks of a ban that has been lifted. No name is needed to tell that.
    pub fn is_of_lifted_ban(number: u64, has: impl Fn(&u64) -> bool) -> bool {
        number >> 62 == 0b10 && has(&(number ^ 1))
    }

    #[inline]
    pub fn is_banned(self) -> bool {
        self.next % 2 == 1
    }

    /// The mark that would ban the creator, or lift its ban.
    pub fn next(self) -> u64 {
        self.next
    }
}

pub fn check_bannable(creator: &str) -> Result<(), Error> {
    if creator == OPERATOR {
        return Err(Code::Invalid.because("the operators' own objects and tokens cannot be suspended"));
    }
    check_name("creator", creator)
}

/// For an event, a call or a trade.
pub fn banned_error(creator: &str) -> Error {
    Code::Denied.because(format!("an operator has suspended the creator {creator}")).caused_by(Cause::Suspended)
}

/// A place in the listing of a creator's objects. That goes by slot and then by id, so a page needs only one shard, and a split
/// changes nothing.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Cursor {
    pub slot: Slot,
    /// If it is empty, this is the place before the slot's first object.
    pub id: Name,
}

impl Cursor {
    /// A region of the shard in which the listing goes on.
    pub fn address(&self, map: &ShardMap) -> Name {
        map.address_at(self.slot)
    }
}

impl fmt::Display for Cursor {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{}.{}", self.slot, self.id)
    }
}

impl FromStr for Cursor {
    type Err = Error;

    fn from_str(text: &str) -> Result<Cursor, Error> {
        let parts = text.split_once('.').filter(|(_, id)| id.is_empty() || check_id(id).is_ok());
        let cursor = parts.and_then(|(slot, id)| Some(Cursor { slot: slot.parse().ok()?, id: id.into() }));
        cursor.ok_or_else(|| Code::Invalid.because("after must be the `next` of an earlier answer"))
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ObjectQuery {
    pub creator: Name,
    pub after: Cursor,
}

/// Some of one shard's ids. It may be short or empty, and is the last only if it has no `next`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ObjectPage {
    pub ids: Vec<Name>,
    pub next: Option<Cursor>,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_mark_counts_only_once_all_before_it_have_come() {
        let first = BanMarks::of("wren").next();
        let is_banned = |held: &[u64]| BanMarks::of("wren").counted(|mark| held.contains(&(mark - first))).is_banned();
        assert_eq!([&[0][..], &[0, 2], &[2, 1, 0]].map(is_banned), [true; 3]);
        assert_eq!([&[][..], &[1], &[1, 0], &[0, 1, 3]].map(is_banned), [false; 4]);
    }

    #[test]
    fn marks_are_stored_and_so_never_change() {
        assert_eq!(BanMarks::of("wren").next(), 11_251_518_300_917_473_380);
    }
}
