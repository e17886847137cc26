//! The last check on a stream: an emit that a later one of its object has passed is given out only behind a `Missed`.
//!
//! Emits for different avatars travel through different shards, and `places.rs` can put back only those whose object the stream
//! was showing. This compares their `order`s as they leave the session, whichever way they came.

use lanternfall_model::archive::Slots;
use lanternfall_model::{Map, Name, slot_of};

/// A stream remembers at least so many objects by name.
const REMEMBERED: usize = 4_096;

#[derive(Default)]
pub struct Orders {
    /// The highest that each object's emits have had.
    recent: Map<Name, u64>,
    older: Map<Name, u64>,
    /// The highest of each shard's forgotten objects. Orders come from the shard's revision, so this bounds each of them.
    /// A shard is known by its slots, so that both halves keep the bound after a split.
    forgotten: Map<Slots, u64>,
    /// Whether the last word that the reader has had of the stream's own region was `Synced`.
    pub is_synced: bool,
}

impl Orders {
    /// Notes an emit that is being given out, and says whether a later one of its object may have been.
    pub fn is_passed(&mut self, id: &Name, order: u64, shard_of: impl Fn(&str) -> Slots) -> bool {
        let known = self.recent.get(id).or(self.older.get(id)).or_else(|| {
            let slot = slot_of(id);
            self.forgotten.iter().filter(|((first, last), _)| (*first..=*last).contains(&slot)).map(|it| it.1).max()
        });
        let highest = known.map_or(order, |last| order.max(*last));
        if self.recent.len() >= REMEMBERED {
            for (id, last) in std::mem::replace(&mut self.older, std::mem::take(&mut self.recent)) {
                let bound = self.forgotten.entry(shard_of(&id)).or_default();
                *bound = last.max(*bound);
            }
        }
        self.recent.insert(id.clone(), highest);
        order < highest
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use lanternfall_model::format_name;

    #[test]
    fn a_passed_emit_is_known_however_many_objects_have_emitted_since_and_though_its_shard_has_split() {
        let (mut orders, mailer) = (Orders::default(), Name::from("mailer"));
        let only = |id: &str| (slot_of(id), slot_of(id));
        let before_split = |id: &str| if id == "mailer" { (slot_of(id) - 1, slot_of(id)) } else { only(id) };
        assert!(!orders.is_passed(&mailer, 6, before_split));
        let mut others = (0..3 * REMEMBERED as u64).map(|number| (format_name!("huds:{number}"), 100 + number));
        assert!(others.all(|(id, order)| !orders.is_passed(&id, order, before_split)));
        assert_eq!([4, 6, 8, 7].map(|order| orders.is_passed(&mailer, order, only)), [true, false, false, true]);
    }
}
