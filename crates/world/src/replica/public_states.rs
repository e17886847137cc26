//! Large states as other creators see them. Finding a state's private fields takes a walk over all of it, and most states are
//! read more often than they change.

use super::recent::Recent;
use crate::context::Link;
use lanternfall_model::{Micros, Packed, SECOND};

const LARGE_BYTES: usize = 1 << 10;
const LIFE: Micros = 2 * SECOND;

/// By the address of a state's bytes. The entry holds the state too, so no other can have that address.
#[derive(Default)]
pub struct PublicStates(Recent<usize, (Packed, Packed)>);

impl PublicStates {
    #[inline]
    pub fn of(&mut self, state: &Packed) -> Packed {
        if state.bytes().len() < LARGE_BYTES { state.public() } else { self.of_large(state) }
    }

    fn of_large(&mut self, state: &Packed) -> Packed {
        let address = state.bytes().as_ptr().addr();
        let (state, public) = self.0.take(&address).unwrap_or_else(|| (state.clone(), state.public()));
        let bytes =
            state.bytes().len() + if public.bytes().as_ptr().addr() == address { 0 } else { public.bytes().len() };
        self.0.keep(address, (state, public.clone()), bytes);
        public
    }

    #[inline]
    pub fn age(&mut self, link: &Link) {
        self.0.age(LIFE, link.capacities.transit_bytes() / 2, link.now);
    }
}
