//! The last check on a stream: an emit that a later one of its object has passed is given out only behind a `Missed`.
//!
//! Emits for different avatars travel through different shards, and `places.rs` can put back only those whose object the stream
//! was showing. This compares their `order`s as they leave the session, whichever way they came.

use lanternfall_model::{Map, Name, ShardId};

/// A stream remembers at least so many objects by name.
const REMEMBERED: usize = 4_096;

#[derive(Default)]
pub struct Orders {
    /// The highest that each object's emits have had.
    recent: Map<Name, u64>,
    older: Map<Name, u64>,
    /// The highest of each shard's forgotten objects. Orders come from the shard's revision, so this bounds each of them.
    forgotten: Map<ShardId, u64>,
    /// Whether the last word that the reader has had of the stream's own region was `Synced`.
    pub is_synced: bool,
}

impl Orders {
    /// Notes an emit that is being given out, and says whether a later one of its object may have been.
    pub fn is_passed(&mut self, id: &Name, order: u64, shard_of: impl Fn(&str) -> ShardId) -> bool {
        let known = self.recent.get(id).or(self.older.get(id)).or_else(|| self.forgotten.get(&shard_of(id)));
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
    fn a_passed_emit_is_known_however_many_objects_have_emitted_since() {
        let mut orders = Orders::default();
        let mut is_passed = |id: &Name, order| orders.is_passed(id, order, |id| ShardId::from(id == "mailer"));
        assert!(!is_passed(&"mailer".into(), 6));
        assert!((0..3 * REMEMBERED as u64).all(|number| !is_passed(&format_name!("hud{number}"), 100 + number)));
        assert_eq!([4, 6, 8, 7].map(|order| is_passed(&"mailer".into(), order)), [true, false, false, true]);
    }
}
