//! Finds a field of a wide map without passing all the fields before it.
//!
//! An encoded map can only be read from its start. So a long search leaves *landmarks*, the places of every few fields that it has passed,
//! and a later search of the same bytes begins at the nearest. Each thread keeps the landmarks of the maps that it has searched.

use crate::packed::Fields;
use crate::{Map, Packed};
use std::cell::RefCell;
use std::collections::VecDeque;

/// A map with fewer fields than this has no landmarks.
const WIDE: usize = 48;
const SPACING: usize = 16;
const MAPS: usize = 1_024;

struct Landmarks {
    /// It keeps the map's bytes where they are, and as they are.
    value: Packed,
    /// Where the fields numbered 0, `SPACING` and so on begin.
    starts: Vec<u32>,
}

#[derive(Default)]
struct Known {
    by_address: Map<usize, Landmarks>,
    /// In the order in which they are looked at for removal.
    addresses: VecDeque<usize>,
}

thread_local! {
    static KNOWN: RefCell<Known> = RefCell::default();
}

impl Known {
    /// Looks at two maps for each that is added, and drops those that nothing else has any more.
    fn make_room(&mut self) {
        for _ in 0..2 {
            let Some(address) = self.addresses.pop_front() else { return };
            match self.by_address[&address].value.is_shared() && self.by_address.len() < MAPS {
                true => self.addresses.push_back(address),
                false => _ = self.by_address.remove(&address),
            }
        }
    }

    fn starts_of(&mut self, value: &Packed, address: usize) -> &mut Vec<u32> {
        if !self.by_address.contains_key(&address) {
            self.make_room();
            self.addresses.push_back(address);
        }
        &mut self
            .by_address
            .entry(address)
            .or_insert_with(|| Landmarks { value: value.clone(), starts: vec![0] })
            .starts
    }
}

/// Looks among the first `most` fields. An error has the rest, if the key may be among those.
#[inline(always)]
fn search<'a>(mut fields: Fields<'a>, key: &[u8], most: usize) -> Result<(usize, Option<&'a [u8]>), Fields<'a>> {
    let rest = fields.without_first(most);
    fields.0 = &fields.0[..fields.0.len() - rest.0.len()];
    match fields.locate(key) {
        Some((passed, value)) => Ok((passed, Some(value))),
        None if rest.clone().next().is_some_and(|(next, _)| next <= key) => Err(rest),
        None => Ok((most, None)),
    }
}

impl Fields<'_> {
    #[inline(always)]
    fn without_first(mut self, count: usize) -> Self {
        if self.nth(count - 1).is_some() { self } else { Fields(&[]) }
    }
}

impl Packed {
    /// As `Fields::locate`, for a map that lies in this value and may be wide. It gives a number of fields for an absent key too.
    ///
    /// The thread may then share the value for a while, so it does not suit one that is changed in place.
    #[inline]
    pub fn search<'a>(&self, map: Fields<'a>, key: &[u8]) -> (usize, Option<&'a [u8]>) {
        if map.0.len() < 8 * WIDE || map.without_first(WIDE).0.is_empty() {
            return map.locate(key).map_or((WIDE, None), |(passed, value)| (passed, Some(value)));
        }
        self.search_wide(map, key)
    }

    #[inline(never)]
    fn search_wide<'a>(&self, map: Fields<'a>, key: &[u8]) -> (usize, Option<&'a [u8]>) {
        debug_assert!(self.bytes().as_ptr_range().contains(&map.0.as_ptr()));
        KNOWN.with_borrow_mut(|known| {
            let starts = known.starts_of(self, map.0.as_ptr().addr());
            let from = |start: u32| Fields(&map.0[start as usize..]);
            let is_no_later = |start: &u32| from(*start).next().is_some_and(|(first, _)| first <= key);
            let mut landmark = starts.partition_point(is_no_later).saturating_sub(1);
            loop {
                match search(from(starts[landmark]), key, SPACING) {
                    Ok((passed, value)) => return (landmark * SPACING + passed, value),
                    Err(rest) => starts.push((map.0.len() - rest.0.len()) as u32),
                }
                landmark += 1;
            }
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_search_finds_what_a_scan_does_and_keeps_few_dead_maps() {
        let (mut random, mut maps) = (fastrand::Rng::with_seed(1), vec![Packed::EMPTY_MAP; 20]);
        for _ in 0..40_000 {
            let at = random.usize(..maps.len());
            if random.u8(..20) == 0 {
                let keys = Vec::from_iter((0..random.u32(..300)).map(|key| format!("key{}", 2 * key)));
                maps[at] = Packed::map(keys.iter().map(|key| (key.as_str(), Packed::number(random.u16(..).into()))));
            }
            let (map, key) =
                (&maps[at], format!("{}{}", ["key", "key", "a", "z"][random.usize(..4)], random.u32(..600)));
            let (passed, value) = map.search(map.fields(), key.as_bytes());
            assert_eq!(value.map(|value| (passed, value)), map.fields().locate(key.as_bytes()));
            assert!(KNOWN.with_borrow(|known| known.by_address.len()) < 3 * maps.len());
        }
    }
}
