//! One process's share of an archive or a restore.

use super::Slots;
use crate::Slot;
use serde::{Deserialize, Serialize};
use std::fmt;

/// The `number`th of `count` equal ranges of slots, from 1.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Part {
    pub number: u16,
    pub count: u16,
}

impl Part {
    pub const WHOLE: Part = Part { number: 1, count: 1 };
    pub const COUNT_MAX: u16 = 1_024;

    pub fn all(count: u16) -> impl Iterator<Item = Part> {
        (1..=count).map(move |number| Part { number, count })
    }

    /// The first part does whatever must be done once.
    pub fn is_first(self) -> bool {
        self.number == 1
    }

    pub fn is_valid(self) -> bool {
        (1..=self.count).contains(&self.number) && self.count <= Part::COUNT_MAX
    }

    pub fn slots(self) -> Slots {
        let end = |number: u16| (u64::from(number) << Slot::BITS) / u64::from(self.count);
        (end(self.number - 1) as Slot, (end(self.number) - 1) as Slot)
    }

    /// A backup's shard belongs wholly to the part that has its middle slot.
    pub fn has_shard(self, (first, last): Slots) -> bool {
        let (own_first, own_last) = self.slots();
        (own_first..=own_last).contains(&first.midpoint(last))
    }
}

impl fmt::Display for Part {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{}/{}", self.number, self.count)
    }
}

impl std::str::FromStr for Part {
    type Err = String;

    fn from_str(text: &str) -> Result<Part, String> {
        let part =
            |(number, count): (&str, &str)| Some(Part { number: number.parse().ok()?, count: count.parse().ok()? });
        let rule = || format!("give a part as I/N, such as 2/4, with I from 1 to N and N at most {}", Part::COUNT_MAX);
        text.split_once('/').and_then(part).filter(|part| part.is_valid()).ok_or_else(rule)
    }
}

/// What one part of a restore has done. No part begins a stage until all have ended the one before.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Stage {
    /// It has only started.
    Nothing,
    /// It has checked its files.
    Read,
    /// The first part has claimed and closed the cluster.
    Begun,
    Scripts,
    ObjectsAndKeys,
    Belongings,
    Letters,
    Started,
    /// It has given up, and so must the others.
    Failed,
}

/// What a part of a restore says of itself every moment. Its owner keeps that only in memory.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Attendance {
    /// Names the backup.
    pub take: u64,
    pub part: Part,
    /// Random, and tells two runs of one part apart.
    pub run: u64,
    pub ended: Stage,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parts_cover_every_slot_once() {
        for count in [1, 2, 3, 7, Part::COUNT_MAX] {
            let follows = |next: u64, (first, last): Slots| (u64::from(first) == next).then_some(u64::from(last) + 1);
            assert_eq!(Part::all(count).map(Part::slots).try_fold(0, follows), Some(1 << Slot::BITS));
        }
    }

    #[test]
    fn only_a_part_that_exists_is_parsed() {
        assert_eq!("2/4".parse(), Ok(Part { number: 2, count: 4 }));
        for text in ["0/4", "5/4", "1/0", "1", "a/b", "1/2000", "-1/2", ""] {
            assert!(text.parse::<Part>().is_err(), "{text}");
        }
    }
}
