//! A table that the code ahead puts in a field or a row may belong to another field or row already. An edit through its new
//! place then changes both.

use super::values::Held;
use super::walk::Walk;
use crate::plain::Reach;
use std::collections::BTreeMap;

/// By field or store, and in steps from its value.
#[derive(Default)]
pub struct Links {
    /// The least depth at which a table of another part may have been put.
    shallowest_link: BTreeMap<Reach, usize>,
    /// The greatest depth of a table that has been edited.
    deepest_edit: BTreeMap<Reach, usize>,
}

impl Links {
    pub fn note_edit(&mut self, part: &Reach, depth: usize) {
        let deepest = self.deepest_edit.entry(whole(part)).or_default();
        *deepest = depth.max(*deepest);
    }

    pub fn has_edited_field(&self) -> bool {
        self.deepest_edit.keys().any(|part| matches!(part, Reach::Field(_)))
    }

    pub fn may_edit_other_part(&self) -> bool {
        self.shallowest_link.iter().any(|(part, link)| self.deepest_edit.get(part).is_some_and(|edit| edit >= link))
    }
}

/// A row may be found again under a key that the walk does not know.
fn whole(part: &Reach) -> Reach {
    if let Reach::Key(store, _) = part { Reach::Store(store.clone()) } else { part.clone() }
}

impl<'a> Walk<'a> {
    /// The code puts `value` at this depth in a field or a row.
    pub fn note_link(&mut self, part: &Reach, depth: usize, value: Held<'a>) {
        for member in self.members(value) {
            let depth = match member {
                Held::Stored(route) | Held::Fetched(route) if self.routes[route].part != *part => depth,
                Held::Data => depth,
                Held::Known(value) if value.table().is_some_and(|it| it.is_frozen() || self.has_stored_tables) => depth,
                Held::Known(value) if value.table().is_some() => depth + 1,
                Held::Made(table) if self.may_hold_tables(table) => depth + 1,
                _ => continue,
            };
            let shallowest = self.links.shallowest_link.entry(whole(part)).or_insert(depth);
            *shallowest = depth.min(*shallowest);
        }
    }
}
