//! One number for all that two builds must agree on: what they send, what they save, and what it means.
//!
//! A world is in one format at a time. A build speaks its own and that of the release before it, and writes whichever the world
//! is in. So two releases can share a cluster, and a machine can go back, until `lanternfall upgrade finish` raises the number.
//!
//! A later format only adds. Bytes of an earlier one keep their meaning, so a reader never asks which format it is reading, and
//! nodes need not change over at one instant. Only writers ask. `docs/disk-format.md` has the steps for a change.

use crate::{Code, Error};
use serde::{Deserialize, Serialize};
use std::fmt;

/// Numbers below 6 were those of the wire alone, and no build speaks two of them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Format(pub u8);

impl Format {
    /// Of a blank disk, and of what releases up to 7cc21189 saved.
    pub const NONE: Format = Format(0);

    /// Whether every owner reads `Key::spellings`. One of 0.4.0 would take such a key for another.
    pub fn takes_keys_of_two_spellings(self) -> bool {
        self >= Format(10)
    }

    /// Whether every owner can decode `Order::OfClient`.
    pub fn orders_gateways_clients(self) -> bool {
        self >= Format(10)
    }
}

/// The formats that a build can speak and write.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Formats {
    pub oldest: Format,
    pub newest: Format,
}

impl Formats {
    pub const OF_THIS_BUILD: Formats = Formats { oldest: Format(9), newest: Format(10) };

    pub fn overlap(self, others: Formats) -> bool {
        self.oldest <= others.newest && others.oldest <= self.newest
    }

    /// Whether such a build may take part in a world of this format. The error tells the operator what to do.
    ///
    /// An earlier format is always admitted. Formats only add, so its bytes are read as they are, and the builds that speak no
    /// later one are kept out when a link opens.
    pub fn admit(self, world: Format) -> Result<(), Error> {
        if world <= self.newest {
            return Ok(());
        }
        let advice = "Start the newer build, since a finished upgrade cannot go back";
        Err(Code::Conflict.because(format!("the world is in format {world}, and this build speaks {self}. {advice}")))
    }
}

impl fmt::Display for Format {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

impl fmt::Display for Formats {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Formats { oldest, newest } = self;
        if oldest == newest { write!(f, "{newest}") } else { write!(f, "{oldest} to {newest}") }
    }
}
