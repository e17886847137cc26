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
    /// Where each destination's frame last was in `open`. A place outlives its frame, so that steps do not churn the table.
    places: Map<To, usize>,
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
        let place = self.places.entry(to).or_insert(usize::MAX);
        if self.open.get(*place).is_none_or(|(there, _)| *there != to) {
            *place = self.open.len();
            self.open.push((to, Vec::with_capacity(FIRST_CAPACITY)));
        }
        let frame = &mut self.open[*place].1;
        write(frame);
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
