//! Finds a field of a wide map without passing all the fields before it.
//!
//! An encoded map can only be read from its start. So a long search leaves *landmarks*, the places of every few fields that it has passed,
//! and a later search of the same bytes begins at the nearest. They are among the `Facts` of the value that the map lies in.

use crate::Packed;
use crate::packed::Fields;

/// No search for one of a map's first so many fields uses landmarks.
const WIDE: usize = 48;
const SPACING: usize = 16;

/// For each wide map, in order: where its field numbered `WIDE` begins in the value, and how far from there every `SPACING`th begins.
#[derive(Default)]
pub struct Landmarks(Vec<(usize, Vec<u32>)>);

impl Landmarks {
    /// `rest` is what follows the map's first `WIDE` fields, and begins at `place` in the value.
    #[inline(never)]
    fn search<'a>(&mut self, place: usize, rest: Fields<'a>, key: &[u8]) -> (usize, Option<&'a [u8]>) {
        let at = self.0.binary_search_by_key(&place, |(place, _)| *place).unwrap_or_else(|at| {
            self.0.insert(at, (place, vec![0]));
            at
        });
        let (starts, from) = (&mut self.0[at].1, |start: u32| Fields(&rest.0[start as usize..]));
        let is_no_later = |mut fields: Fields| fields.next().is_some_and(|(first, _)| first <= key);
        let mut landmark = starts.partition_point(|start| is_no_later(from(*start))).saturating_sub(1);
        loop {
            let before = WIDE + landmark * SPACING;
            match from(starts[landmark]).locate_among(SPACING, key) {
                Some(Ok((passed, value))) => return (before + passed, Some(value)),
                Some(Err(later)) if is_no_later(later) => starts.push((rest.0.len() - later.0.len()) as u32),
                _ => return (before + SPACING, None),
            }
            landmark += 1;
        }
    }
}

impl Packed {
    /// As `Fields::locate`, for a map that lies in this value and may be wide. It gives a number of fields for an absent key too.
    #[inline]
    pub fn search<'a>(&self, map: Fields<'a>, key: &[u8]) -> (usize, Option<&'a [u8]>) {
        let found = |found: Option<_>| found.map_or((WIDE, None), |(passed, value)| (passed, Some(value)));
        let Some(facts) = self.0.facts() else { return found(map.locate(key)) };
        match map.locate_among(WIDE, key).transpose() {
            Ok(early) => found(early),
            Err(rest) => {
                debug_assert!(self.bytes().as_ptr_range().contains(&rest.0.as_ptr()));
                let place = rest.0.as_ptr().addr() - self.bytes().as_ptr().addr();
                facts.landmarks.lock().expect("a search does not panic").search(place, rest, key)
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_search_finds_what_a_scan_does() {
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
        }
    }
}
