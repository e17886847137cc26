//! Items come only from mints and go only by burns, and a unique item is in one place, as it was minted.
//!
//! What the smithies have written down must be what all objects hold together: at the end, in each backup, and after a
//! restore. No two answers show one serial, even if one is the error of a turn that was undone, or is a restored world's.

use super::Verdict;
use super::stores::{Contents, contents, entries_in, in_backup};
use crate::backups::Taken;
use crate::cluster::{Cluster, event_op};
use crate::history::number_in;
use crate::workload::registry::whole;
use crate::workload::smithy::{Asked, FLORINS, SMITHIES, Smithies};
use lanternfall_model::protocol::Reply;
use lanternfall_model::{Code, Items, Micros, Packed};
use serde_json::json;
use std::collections::BTreeSet;

/// The sum of all objects.
#[derive(Default)]
struct Census {
    items: Items,
    dust: i64,
    made: Contents,
    melted: Contents,
}

impl Census {
    fn add(&mut self, state: &Packed, items: &Items, [made, melted]: [Contents; 2]) -> Verdict {
        self.items.add(items);
        self.dust += state.to_json()["dust"].as_i64().unwrap_or(0);
        require!(made.len() as u64 >= number_in(state, "sold"), "a smithy has sold more swords than it has serials");
        for (all, own, what) in [(&mut self.made, made, "minted"), (&mut self.melted, melted, "burned")] {
            for (sword, properties) in own {
                require!(!all.contains_key(&sword), "{sword} was {what} twice");
                all.insert(sword, properties);
            }
        }
        Ok(())
    }

    fn at_rest(smithies: &Smithies, cluster: &mut Cluster) -> Result<Census, String> {
        let mut census = Census::default();
        for id in &smithies.ids {
            let [made, melted] = ["made", "melted"].map(|store| entries_in(cluster.call(id, whole(store))));
            let view = cluster.get(id).map_err(|error| error.to_string())?;
            census.add(&view.state, &view.items, [contents(&made?), contents(&melted?)])?;
        }
        Ok(census)
    }

    fn of_backup(smithies: &Smithies, backup: &Taken) -> Result<Census, String> {
        let mut census = Census::default();
        for row in backup.rows().filter(|row| smithies.ids.contains(&row.id)) {
            let stores = ["made", "melted"].map(|store| in_backup(backup, &row.id, store));
            census.add(&row.object.state, &row.object.items, stores)?;
        }
        Ok(census)
    }

    /// It must show the answers that `cluster` had given `by` then. Returns every serial that an answer has shown.
    fn check(&self, smithies: &Smithies, cluster: &Cluster, by: Micros) -> Result<BTreeSet<String>, String> {
        let (florins, dust) = (self.items.count(b"florins"), self.items.count(b"wren/dust"));
        require!(florins == FLORINS * smithies.ids.len() as u64, "there are {florins} florins");
        require!(dust as i64 == self.dust, "there is {dust} dust, and mints and burns leave {}", self.dust);
        let mut expected = self.made.clone();
        for sword in self.melted.keys() {
            expected.remove(sword).ok_or(format!("{sword} was burned, and never minted"))?;
        }
        let (mut shown, mut perhaps_discarded) = (BTreeSet::new(), BTreeSet::new());
        for (request, asked) in smithies.asked.borrow().iter() {
            let request = &cluster.requests[*request];
            let (sword, is_minted) = match (asked, request.outcome.as_ref().ok_or("a request has no answer")?) {
                (Asked::Sale { .. }, Ok(Reply::Result { result, .. })) => {
                    (result.to_json().as_str().unwrap_or_default().to_owned(), true)
                }
                (Asked::Sale { .. }, Err(error)) if error.code == Code::Exists => (error.message.to_string(), false),
                (Asked::Discard { sword }, Ok(_)) if request.answered_at < by => {
                    expected.remove(sword.as_str()).ok_or(format!("{sword} was discarded when it was gone"))?;
                    continue;
                }
                (Asked::Discard { sword }, outcome) => {
                    let is_open =
                        outcome.as_ref().err().is_none_or(|it| matches!(it.code, Code::Timeout | Code::Expired));
                    perhaps_discarded.extend(is_open.then(|| sword.to_string()));
                    continue;
                }
                (_, outcome) => {
                    let is_sound = |code| !matches!(code, Code::Invalid | Code::Denied | Code::NotFound);
                    require!(outcome.as_ref().err().is_none_or(|it| is_sound(it.code)), "a request got {outcome:?}");
                    continue;
                }
            };
            let is_late = is_minted && request.answered_at >= by;
            require!(is_late || self.made.contains_key(&sword) == is_minted, "{sword} is not as its answer said");
            require!(!shown.contains(&sword), "two answers have shown {sword}");
            shown.insert(sword);
        }
        expected.retain(|sword, _| self.items.count(sword.as_bytes()) > 0 || !perhaps_discarded.contains(sword));
        // Of a sword that two objects hold, the sum has a count in place of the properties.
        let held = self.items.minus(&Items::of([("florins", florins), ("wren/dust", dust)])).0.to_json();
        require!(held == json!(expected), "the swords are {held}, and mints and burns leave {}", json!(expected));
        Ok(shown)
    }
}

pub fn check(smithies: &Smithies, cluster: &mut Cluster, backups: &[Taken]) -> Verdict {
    Census::at_rest(smithies, cluster)?.check(smithies, cluster, Micros::MAX)?;
    backups.iter().try_for_each(|backup| {
        let checked = Census::of_backup(smithies, backup).and_then(|it| it.check(smithies, cluster, backup.began));
        checked.map(drop).map_err(|fault| format!("in a backup, {fault}"))
    })
}

pub fn check_restored(smithies: &Smithies, [old, new]: [&mut Cluster; 2], backup: &Taken) -> Verdict {
    // The sleep saves the mint, and the trade then fails for want of an offer.
    for id in smithies.ids.iter().take(SMITHIES) {
        let args = json!({ "tag": "restored", "how": "sleep", "ms": 1 });
        let outcome = new.call(id, event_op("sell", args, Some(&smithies.ids[SMITHIES]), None));
        require!(outcome.as_ref().is_err_and(|error| error.had_effect), "a last mint got {outcome:?}");
    }
    let (saved, restored) = (Census::of_backup(smithies, backup)?, Census::at_rest(smithies, new)?);
    let mut used = restored.check(smithies, old, backup.began)?;
    used.extend(Census::at_rest(smithies, old)?.made.into_keys());
    let repeated = restored.made.keys().find(|sword| used.contains(*sword) && !saved.made.contains_key(*sword));
    repeated.map_or(Ok(()), |sword| Err(format!("{sword} was minted in both worlds")))
}
