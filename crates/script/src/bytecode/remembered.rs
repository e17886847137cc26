//! The last purchase that a prelude has found, with all that it read to find it.
//!
//! A stall's next customer usually meets the same price. Comparing that is a tenth of the work of following the prelude again.
//! journal/wider-sales.md has what this gains.

use crate::{Call, Invocation};
use lanternfall_model::{Items, Leg, Packed};
use smallvec::SmallVec;
use std::cell::Cell;

const FIELDS_MAX: usize = 4;
/// Of all that one prelude remembers. No budget counts it.
const BYTES_MAX: usize = 512;

/// What a prelude has read so far.
#[derive(Default)]
pub struct Reads<'a> {
    /// The state's top-level fields, with their encoded values.
    pub fields: SmallVec<[(&'a [u8], &'a [u8]); FIELDS_MAX]>,
    pub has_args: bool,
    pub has_offer: bool,
    /// The trade depends on something else, such as the object's id or the avatar's name.
    pub is_particular: Cell<bool>,
}

/// A trade with the event's avatar, whichever that is.
pub struct Remembered {
    fields: SmallVec<[(Packed, Packed); 1]>,
    args: Option<Packed>,
    /// Its `give` and its `want`.
    offer: Option<(Items, Items)>,
    give: Items,
    take: Items,
    timeout_ms: u32,
}

impl Remembered {
    /// None if the trade need not be the same for another event with the same `reads`.
    pub fn of(trade: &Call, reads: &Reads, event: &Invocation) -> Option<Remembered> {
        let Call::Trade { legs, timeout_ms, .. } = trade else { return None };
        let ([Leg { give, take, .. }], None) = (&legs[..], &legs.minted) else { return None };
        let (args, offer) = (reads.has_args.then_some(&event.args), event.offer.as_ref().filter(|_| reads.has_offer));
        let values = offer.iter().flat_map(|offer| [&offer.give.0, &offer.want.0]).chain(args);
        let bytes = reads.fields.iter().map(|(key, value)| key.len() + value.len()).sum::<usize>()
            + values.map(|value| value.bytes().len()).sum::<usize>();
        if reads.is_particular.get() || reads.fields.len() > FIELDS_MAX || bytes + legs.bytes() > BYTES_MAX {
            return None;
        }
        Some(Remembered {
            fields: reads.fields.iter().map(|(key, it)| (Packed::from_bytes(key), Packed::from_bytes(it))).collect(),
            args: args.cloned(),
            offer: offer.map(|offer| (offer.give.clone(), offer.want.clone())),
            give: give.clone(),
            take: take.clone(),
            timeout_ms: *timeout_ms,
        })
    }

    /// The trade, if the prelude would read the same again. `look_up` gives a field of the state.
    #[inline]
    pub fn trade<'a>(&self, event: &Invocation, mut look_up: impl FnMut(&[u8]) -> &'a [u8]) -> Option<Call> {
        let (avatar, offer) = (event.avatar.as_ref()?, event.offer.as_ref());
        let is_same = self.args.as_ref().is_none_or(|args| *args == event.args)
            && self.offer.as_ref().is_none_or(|it| offer.is_some_and(|now| now.give == it.0 && now.want == it.1))
            && self.fields.iter().all(|(key, value)| look_up(key.bytes()) == value.bytes());
        let leg = || Leg { with: avatar.clone(), give: self.give.clone(), take: self.take.clone() };
        is_same.then(|| Call::Trade { legs: leg().into(), may_have_drawn: false, timeout_ms: self.timeout_ms })
    }
}
