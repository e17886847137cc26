//! A loop that waits reads its own field or key again in each turn, and seldom finds much that is new. So a large value is noted as
//! its difference from the one that the handler last saw or left there, which a replay has too.

use crate::fingerprint::Fingerprint;
use crate::meter::{Meter, Stop};
use crate::notes::{Notes, Tag};
use lanternfall_model::Packed;
use serde::{Deserialize, Serialize};

/// A smaller value is noted whole.
const LARGE_BYTES: usize = 256;

#[derive(Serialize, Deserialize)]
struct Difference {
    /// How many bytes are the same at the start, and at the end.
    same_start: usize,
    same_end: usize,
    middle: bytes::Bytes,
    /// Of the whole value, so that a replay with another base is noticed.
    fingerprint: u32,
}

impl Difference {
    /// None unless that saves much.
    #[inline]
    fn between(base: &[u8], value: &[u8]) -> Option<Difference> {
        if value.len().min(base.len()) < LARGE_BYTES {
            return None;
        }
        let is_same = |(old, new): &(&u8, &u8)| old == new;
        let same_start = if base == value { value.len() } else { base.iter().zip(value).take_while(is_same).count() };
        let rests = base[same_start..].iter().rev().zip(value[same_start..].iter().rev());
        let same_end = rests.take_while(is_same).count();
        let middle = &value[same_start..value.len() - same_end];
        (middle.len() + LARGE_BYTES / 2 <= value.len()).then(|| Difference {
            same_start,
            same_end,
            middle: bytes::Bytes::copy_from_slice(middle),
            fingerprint: Fingerprint(0).bytes(value).finish(),
        })
    }

    fn applied_to(&self, base: &Packed) -> Option<Packed> {
        let old = base.bytes();
        let (start, end) = (old.get(..self.same_start)?, &old[old.len().checked_sub(self.same_end)?..]);
        let value = match self.same_start == old.len() && self.middle.is_empty() && end.is_empty() {
            true => base.clone(),
            false => Packed::from_bytes(&[start, &self.middle, end].concat()),
        };
        (Fingerprint(0).bytes(value.bytes()).finish() == self.fingerprint).then_some(value)
    }
}

impl Notes {
    /// None unless the next note is a difference.
    pub fn replay_difference(&mut self, base: Option<&Packed>) -> Option<Result<Packed, Stop>> {
        self.is_next(Tag::Difference).then(|| {
            let difference: Difference = self.replay(Tag::Difference)?;
            base.and_then(|base| difference.applied_to(base)).ok_or(Stop::Diverged)
        })
    }

    /// Notes a value that the host has given, and returns it. It does neither unless a difference is worth it.
    #[inline]
    pub fn put_difference(&mut self, meter: &Meter, base: &Packed, value: &[u8]) -> Option<Packed> {
        let difference = Difference::between(base.bytes(), value)?;
        let is_same = base.bytes() == value;
        meter.charge(value.len() / if is_same { 16 } else { 1 });
        // The new value takes the place of the old one, so only the note adds to what the handler holds.
        meter.allocated_outside(self.put(Tag::Difference, &difference));
        Some(if is_same { base.clone() } else { Packed::from_bytes(value) })
    }
}
