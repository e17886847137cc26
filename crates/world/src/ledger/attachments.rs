//! How many attachments each avatar's name has. Only its id says whose an attachment is, so the next avatar of that name would get it.

use crate::table::Table;
use lanternfall_model::things::is_thing;
use lanternfall_model::{Name, is_bare, is_of_avatar, region_of};

#[derive(Clone, Default)]
pub struct Attachments(Table<Name, Counts>);

#[derive(Clone, Copy, Default)]
struct Counts {
    all: u32,
    things: u32,
}

#[inline]
fn wearer_of(id: &str) -> Option<Name> {
    (is_of_avatar(id) && !is_bare(id)).then(|| region_of(id).into())
}

impl Attachments {
    /// For each object that the ledger gains.
    #[inline]
    pub(super) fn add(&mut self, id: &str) {
        if let Some(wearer) = wearer_of(id) {
            let counts = self.0.get_or_insert_with(&wearer, Counts::default);
            counts.all += 1;
            counts.things += u32::from(is_thing(id));
        }
    }

    pub(super) fn remove(&mut self, id: &str) {
        let Some(wearer) = wearer_of(id) else { return };
        match self.0.get_mut(&wearer) {
            Some(counts) if counts.all > 1 => {
                counts.all -= 1;
                counts.things -= u32::from(is_thing(id));
            }
            _ => _ = self.0.remove(&wearer),
        }
    }

    pub fn count(&self, avatar: &Name) -> u32 {
        self.0.get(avatar).map_or(0, |counts| counts.all)
    }

    pub fn count_things(&self, avatar: &Name) -> u32 {
        self.0.get(avatar).map_or(0, |counts| counts.things)
    }

    pub(super) fn iter(&self) -> impl Iterator<Item = (&Name, (u32, u32))> {
        self.0.iter().map(|(avatar, Counts { all, things })| (avatar, (*all, *things)))
    }
}
