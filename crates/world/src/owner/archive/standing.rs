//! What `revert`, `evict` and `erase` read of objects before they change them under a guard.

use crate::ledger::INIT_TIMER;
use crate::owner::Owner;
use lanternfall_model::limits::LIST_PAGE;
use lanternfall_model::mending::Standing;
use lanternfall_model::things::is_thing;
use lanternfall_model::{Name, is_bare, region_of};

impl Owner {
    pub(in crate::owner) fn standing_of(&self, id: &Name) -> Option<Standing> {
        let life = self.books.life_of(id)?;
        let is_starting = self.books.is_dormant(id)
            || self.books.timer(id, &INIT_TIMER).is_some()
            || self.unfinished_start(id).is_some();
        Some(Standing { life, state_version: self.books.state_version_of(id), is_starting })
    }

    /// It reads the whole shard in one step, since an object that spawns its successor could hide from a listing in pages.
    pub(super) fn tenants_of(&self, region: &Name, creator: &Name, after: &Name) -> Vec<(Name, u32)> {
        let own = self.books.objects.iter().filter(|(_, object)| self.books.kind_of(object).creator == *creator);
        let is_wanted = |id: &Name| region_of(id) == region.as_str() && !is_bare(id) && !is_thing(id) && id > after;
        let mut found = Vec::from_iter(own.filter(|(id, _)| is_wanted(id)).map(|(id, object)| (id, object.life)));
        if found.len() > LIST_PAGE {
            found.select_nth_unstable(LIST_PAGE);
            found.truncate(LIST_PAGE);
        }
        found.sort_unstable();
        found.into_iter().map(|(id, life)| (id.clone(), life)).collect()
    }
}
