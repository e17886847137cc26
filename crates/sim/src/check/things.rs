//! "Exactly one of the item and the thing exists, whatever fails."
//!
//! At the end, in each backup and after a restore, each chair has one holder. That is a player or the one thing that has the
//! chair's serial. No tip or stranger's gift that a thing has held is lost.
//!
//! A packed chair has no half of a start in its `saved`, and has been upgraded as often as its version says.

use super::Verdict;
use crate::backups::Taken;
use crate::cluster::Cluster;
use crate::workload::attic::{Attic, ID_START, STRANGER, TIPS};
use lanternfall_model::items::is_named_by;
use lanternfall_model::{Code, Items, Name, Packed};
use serde_json::json;

fn check_contents(id: &Name, items: &Items) -> Verdict {
    for (item, _) in items.iter() {
        let Some(properties) = items.properties_of(item).map(|it| Packed::from_bytes(it).to_json()) else { continue };
        let (saved, size) = (&properties["saved"], if properties["saved_version"] == json!(1) { 1_000 } else { 1 });
        let is_whole = saved.is_null() || (saved["size"] == json!(size) && saved["is_half_made"].is_null());
        require!(is_whole, "{id} has a chair with {properties}");
    }
    Ok(())
}

fn check_census(attic: &Attic, objects: &[(Name, Items)]) -> Verdict {
    for chair in &attic.chairs {
        let has_it = |(id, items): &(Name, Items)| {
            let own = items.iter().filter(|(item, _)| is_named_by(&String::from_utf8_lossy(item), chair));
            vec![id.clone(); own.map(|(_, count)| count as usize).sum()]
        };
        let holders = Vec::from_iter(objects.iter().flat_map(has_it));
        let things = Vec::from_iter(attic.places_of(chair).filter(|id| objects.iter().any(|(other, _)| other == id)));
        let is_an_item = things.is_empty() && matches!(&holders[..], [holder] if attic.ids[..2].contains(holder));
        let is_a_thing = things.len() == 1 && holders == things;
        require!(is_an_item || is_a_thing, "{chair} is held by {holders:?}, and placed as {things:?}");
    }
    objects.iter().try_for_each(|(id, items)| check_contents(id, items))?;
    let total = |item: &str| objects.iter().map(|(_, items)| items.count(item.as_bytes())).sum::<u64>();
    let [litter, stubs] = ["litter", "stub"].map(|name| total(&format!("{STRANGER}/{name}")));
    require!(litter == stubs, "{stubs} of a stranger's goods were made, and there are {litter}");
    let tips = total("tips");
    require!(attic.ids.is_empty() || tips == TIPS, "there are {tips} tips");
    Ok(())
}

pub fn check(attic: &Attic, cluster: &mut Cluster, backups: &[Taken]) -> Verdict {
    let mut objects = Vec::new();
    for id in attic.chairs.iter().flat_map(|chair| attic.places_of(chair)).chain(attic.ids.iter().cloned()) {
        match cluster.get(&id) {
            Ok(view) => objects.push((id, view.items)),
            Err(error) if error.code == Code::NotFound => {}
            Err(error) => return Err(format!("a read of {id} got {error}")),
        }
    }
    check_census(attic, &objects)?;
    for backup in backups {
        let rows = backup.rows().filter(|row| row.id.starts_with(ID_START));
        let objects = Vec::from_iter(rows.map(|row| (row.id.clone(), row.object.items.clone())));
        check_census(attic, &objects).map_err(|fault| format!("in a backup, {fault}"))?;
    }
    Ok(())
}
