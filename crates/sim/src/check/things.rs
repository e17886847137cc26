//! "Exactly one of the item and the thing exists, whatever fails."
//!
//! At the end, in each backup and after a restore, each chair has one holder. That is a player or the one thing that has the
//! chair's serial. No tip that a thing has held is lost.

use super::Verdict;
use crate::backups::Taken;
use crate::cluster::Cluster;
use crate::workload::attic::{Attic, ID_START, TIPS};
use lanternfall_model::items::is_named_by;
use lanternfall_model::{Code, Items, Name};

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
    let tips: u64 = objects.iter().map(|(_, items)| items.count(b"tips")).sum();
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
