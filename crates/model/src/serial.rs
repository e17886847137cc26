//! What names one run of a handler in every world that is restored from a backup, so that its kept emits have one key in all.
//!
//! A run that a client has asked for gets a new serial. Its timers, sends and calls each carry one that follows from that,
//! and give it to the run that they begin. At most one run with a serial has an effect in any one world.

use crate::{Name, format_name, wire};
use serde::{Deserialize, Serialize};
use std::num::NonZeroU64;
use xxhash_rust::xxh3::xxh3_64_with_seed;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Serial(NonZeroU64);

/// Begins a name that has a serial before it. No name of a handler or a creator can.
const MARK: char = '#';
const DIGITS: usize = 16;

impl Serial {
    fn hash(bytes: &[u8], seed: u64) -> Serial {
        Serial(NonZeroU64::new(xxh3_64_with_seed(bytes, seed)).unwrap_or(NonZeroU64::MIN))
    }

    /// For a run at this object that was given none.
    pub fn of(object: &str, source: Source) -> Serial {
        Serial::hash(&wire::encode(&(object, source)), 0)
    }

    /// For what the run's call with this step begins.
    pub fn of_call(self, step: Step) -> Serial {
        Serial::hash(&step.bytes(), self.0.get())
    }

    /// For a send's reply, and for a repeating timer's next tick.
    pub fn next(self) -> Serial {
        Serial::hash(&[], self.0.get())
    }

    /// One serial in 256 is. A timer that passes one is logged in full, so a reader of marks has few serials to work out.
    #[inline]
    pub fn is_milestone(self) -> bool {
        self.0.get().is_multiple_of(256)
    }

    /// For a repeating timer's tick that comes so many marked ticks later. No mark passes a milestone.
    #[inline]
    pub fn after_marked_ticks(self, ticks: u64) -> Serial {
        let next = |serial: Serial, _| if serial.is_milestone() { Err(serial) } else { Ok(serial.next()) };
        (0..ticks).try_fold(self, next).unwrap_or_else(|milestone| milestone)
    }

    pub(crate) fn put_before(self, name: &Name) -> Name {
        format_name!("{MARK}{:0DIGITS$x}{name}", self.0)
    }

    pub(crate) fn take_from(name: &mut Name) -> Option<Serial> {
        let (digits, rest) = name.strip_prefix(MARK)?.split_at_checked(DIGITS)?;
        let serial = NonZeroU64::new(u64::from_str_radix(digits, 16).ok()?)?;
        *name = Name::new(rest);
        Some(Serial(serial))
    }
}

/// What tells a call from its run's others. The script engine gives no two of them the same.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Step {
    pub sort: u32,
    /// How many of that sort the run has made before.
    pub earlier: u32,
}

impl Step {
    pub fn bytes(self) -> [u8; 8] {
        (u64::from(self.sort) << 32 | u64::from(self.earlier)).to_le_bytes()
    }
}

/// What tells a run from its object's others.
#[derive(Serialize)]
pub enum Source<'a> {
    /// No backup has anything of it yet.
    Now { revision: u64, unix_ms: u64 },
    /// The id of a handler that was logged before there were serials.
    Handler(u64),
    /// The name and time of such a timer.
    Timer(&'a str, u64),
    /// The number of a delivery.
    Delivery(u64),
}

/// Encodes a struct with its `serial` before one of its names, so that one with none has the bytes that it always had. The
/// struct derives its plain encoding with `remote = "Self"`.
macro_rules! encode_with_serial {
    ($type:ident, $name:ident) => {
        impl Serialize for $type {
            fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
                let marked = self.serial.map(|it| $type { $name: it.put_before(&self.$name), ..self.clone() });
                $type::serialize(marked.as_ref().unwrap_or(self), serializer)
            }
        }

        impl<'de> Deserialize<'de> for $type {
            fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<$type, D::Error> {
                let mut plain = $type::deserialize(deserializer)?;
                plain.serial = crate::serial::Serial::take_from(&mut plain.$name);
                Ok(plain)
            }
        }
    };
}
pub(crate) use encode_with_serial;
