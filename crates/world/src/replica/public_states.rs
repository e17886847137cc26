//! Large states that have private fields, as other creators see them. Leaving those out takes a copy, and most states are read more
//! often than they change.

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
        if state.bytes().len() >= LARGE_BYTES && state.has_private_field() {
            self.of_large(state)
        } else {
            state.public()
        }
    }

    fn of_large(&mut self, state: &Packed) -> Packed {
        let address = state.bytes().as_ptr().addr();
        let (state, public) = self.0.take(&address).unwrap_or_else(|| (state.clone(), state.public()));
        let bytes = state.bytes().len() + public.bytes().len();
        self.0.keep(address, (state, public.clone()), bytes);
        public
    }

    #[inline]
    pub fn age(&mut self, link: &Link) {
        self.0.age(LIFE, link.capacities.transit_bytes() / 2, link.now);
    }
}
