//! Gathers a step's messages into one frame for each destination.
//!
//! In a large cluster most frames hold one message, so opening and closing one must cost next to nothing.

use lanternfall_model::Map;
use std::hash::Hash;

const FIRST_CAPACITY: usize = 96;
/// Clients come and go, so the places are forgotten once there are this many.
const PLACES: usize = 1 << 16;

pub struct Frames<To> {
    open: Vec<(To, Vec<u8>)>,
    /// A place outlives its frame, so that steps do not churn the table.
    places: Map<To, Place>,
}

struct Place {
    /// Where its frame last was in `open`.
    at: usize,
    /// The size of its recent frames. A frame that began smaller would be copied each time that it grew.
    bytes: usize,
}

impl<To> Default for Frames<To> {
    fn default() -> Frames<To> {
        Frames { open: Vec::new(), places: Map::default() }
    }
}

impl<To: Copy + Eq + Hash> Frames<To> {
    /// Has `write` add to a destination's frame, and returns the frame if that makes it `full_bytes` long.
    #[inline]
    pub fn put(&mut self, to: To, full_bytes: usize, write: impl FnOnce(&mut Vec<u8>)) -> Option<Vec<u8>> {
        let place = self.places.entry(to).or_insert(Place { at: usize::MAX, bytes: 0 });
        if self.open.get(place.at).is_none_or(|(there, _)| *there != to) {
            let capacity = FIRST_CAPACITY + place.bytes + place.bytes / 4;
            *place = Place { at: self.open.len(), bytes: place.bytes - place.bytes / 8 };
            self.open.push((to, Vec::with_capacity(capacity)));
        }
        let frame = &mut self.open[place.at].1;
        write(frame);
        place.bytes = place.bytes.max(frame.len().min(full_bytes));
        (frame.len() >= full_bytes).then(|| std::mem::take(frame))
    }

    pub fn is_empty(&self) -> bool {
        self.open.is_empty()
    }

    pub fn close(&mut self) -> impl Iterator<Item = (To, Vec<u8>)> {
        if self.places.len() > PLACES {
            self.places.clear();
        }
        self.open.drain(..).filter(|(_, frame)| !frame.is_empty())
    }
}
