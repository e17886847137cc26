//! A sale mints one sword and pays all three parties, or leaves nothing. No serial repeats, and a sword keeps its properties
//! until it is burned.

use super::backups::backups;
use super::{Fate, Findings, History, Request};
use crate::cast::{AFFILIATE, KNIGHT, PLENTY, PRICE, SMITH, kind_of, partner};
use crate::record::{Backup, Entry};
use lanternfall_model::protocol::Reply;
use lanternfall_model::{Items, Map, Set};

pub fn minted_once(history: &History, findings: &mut Findings) {
    let mut serials = Set::default();
    for sale in history.requests.iter().filter(|request| request.kind() == SMITH) {
        if let Some(sword) = sale.result().as_str() {
            let is_new = serials.insert(sword.to_owned());
            claim!(findings, is_new, "two swords have one serial:{sale}");
        }
        if let (Some(saved), Fate::Answered(reply)) = (version_without_sword(history, sale), sale.fate) {
            let is_in_backup = matches!(reply, Reply::Result { version, .. } if *version <= saved);
            claim!(findings, is_in_backup, "a restored world melted a sword that its backup lacks:{sale}");
        }
    }
    for smith in history.objects().filter(|object| kind_of(object) == SMITH) {
        let parties = [SMITH, AFFILIATE, KNIGHT].map(|kind| partner(smith, kind));
        for Backup { began, objects, .. } in backups(history) {
            let saved = |id| objects.iter().flatten().find(|object| object.0 == id).map(|(.., items)| items);
            if let [Some(own), Some(affiliate), Some(knight)] = parties.clone().map(saved) {
                balance([own, affiliate, knight], &format!("{smith} in the backup of {began}"), findings);
            }
        }
        if let [Some(own), Some(affiliate), Some(knight)] = parties.map(|id| Some(&history.at_rest(&id)?.items)) {
            balance([own, affiliate, knight], &format!("{smith} at rest"), findings);
            each_sword(history, smith, knight, findings);
        }
    }
}

/// The smith's version in the backup, if the world was restored from one that lacks this melt's sword.
///
/// A sword that was forged after the backup's cut never exists in the restored world, which mints other serials.
pub fn version_without_sword(history: &History, melt: &Request) -> Option<u64> {
    let sword = melt.sword_to_melt()?;
    history.entries.iter().find_map(|entry| match entry {
        Entry::Restored { unsaved_swords, versions } if unsaved_swords.contains(&sword) => {
            Some(versions.get(melt.object).copied().unwrap_or(0))
        }
        _ => None,
    })
}

/// The affiliate has a coin for each sale, and the smith a slag for each burn.
fn balance([smith, affiliate, knight]: [&Items; 3], place: &str, findings: &mut Findings) {
    let coins = |items: &Items| items.count(b"coins");
    let swords =
        |items: &Items| items.iter().filter(|(item, _)| item.starts_with(b"sword#")).map(|it| it.1).sum::<u64>();
    let sales = coins(affiliate);
    let found = [coins(smith), coins(knight), swords(smith), swords(knight) + smith.count(b"slag")];
    let due = [sales * (PRICE - 1), PLENTY - sales * PRICE, 0, sales];
    claim!(findings, found == due, "{place}, and its knight, have {found:?} coins and swords, where {due:?} are due");
}

fn each_sword(history: &History, smith: &str, knight: &Items, findings: &mut Findings) {
    let may_apply = |request: &&Request| !matches!(request.fate, Fate::Refused(_));
    let (held, mut orders) = (knight.0.to_json(), Set::default());
    for (sword, properties) in held.as_object().into_iter().flatten().filter(|(item, _)| *item != "coins") {
        let order = properties["order"].as_u64().unwrap_or(0);
        let sale = history.request(order).filter(may_apply).filter(|it| it.event() == "forge" && it.object == smith);
        let is_its_sword = sale.is_some_and(|sale| sale.fate == Fate::Unknown || sale.result() == **sword);
        let is_first = orders.insert(order);
        claim!(findings, is_its_sword && is_first, "{sword} has {properties}, and no sale of its own");
    }
    let melts =
        history.to(smith).filter(may_apply).filter_map(|it| Some((it.args()["sword"].as_str()?.to_owned(), it.fate)));
    let melts: Map<_, _> = melts.collect();
    for sale in history.to(smith) {
        if let Some(sword) = sale.result().as_str().filter(|sword| melts.get(*sword) != Some(&Fate::Unknown)) {
            let (is_held, is_melted) = (!held[sword].is_null(), melts.contains_key(sword));
            claim!(findings, is_held != is_melted, "a sword is held ({is_held}) and melted ({is_melted}):{sale}");
        }
    }
}
