//! What each watch was last told, so that no later owner tells it the same again.

use super::Ledger;
use lanternfall_model::Name;
use lanternfall_model::backup::Told;

impl Ledger {
    pub(crate) fn told(&self, id: &Name, target: &Name) -> Told {
        let found = self.told.get(id).and_then(|all| all.iter().find(|(known, _)| known == target));
        found.map_or_else(Told::default, |(_, told)| *told)
    }

    pub(super) fn set_told(&mut self, id: &Name, target: &Name, told: Told) {
        let all = self.told.get_or_insert_with(id, Vec::new);
        all.retain(|(known, _)| known != target);
        if told != Told::default() {
            all.reserve_exact(1);
            all.push((target.clone(), told));
        } else if all.is_empty() {
            self.told.remove(id);
        }
    }
}
