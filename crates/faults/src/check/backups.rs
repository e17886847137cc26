//! A backup holds every change that was acknowledged before it began, nothing unsaved, and no transfer in half.
//! It may fail while the cluster is broken, but not once it serves.

use super::reads::{high_waters, mark, sightings};
use super::{Fate, Findings, History};
use crate::cast::{MARKET, SUPPLIED, deals_in_swords, kind_of, may_vanish};
use crate::load::shops::Round;
use crate::record::{Backup, Entry};
use lanternfall_model::protocol::Op;
use lanternfall_model::{Items, Map, Micros, Name, Set};
use std::collections::BTreeSet;

pub fn backups<'h>(history: &History<'h>) -> impl Iterator<Item = &'h Backup> {
    history.entries.iter().filter_map(|entry| if let Entry::Backup(backup) = entry { Some(backup) } else { None })
}

pub fn whole(history: &History, findings: &mut Findings) {
    for entry in history.entries {
        if let Entry::Unrestorable { why } = entry {
            claim!(findings, false, "a backup could not be restored: {why}");
        }
    }
    let backups: Vec<_> = backups(history).collect();
    let Some(last) = backups.last() else { return };
    claim!(findings, last.objects.is_ok(), "the backup after the faults failed: {:?}", last.objects);

    let sightings = sightings(history);
    let known = high_waters(sightings.iter().map(|seen| (seen.object.as_str(), mark(seen))));
    let made = history.requests.iter().filter_map(|request| match (request.op, request.fate) {
        (Op::Create(create), Fate::Answered(_)) => Some((request.object.as_str(), (request.done, &create.items))),
        _ => None,
    });
    // Registers are deleted, and hold no items. Shops destroy themselves, so `markets_balance` judges them.
    let made: Map<_, _> = made.filter(|(id, _)| !may_vanish(id)).collect();
    for Backup { began, done, objects } in backups {
        let Ok(objects) = objects else { continue };
        let mut surplus = Map::<&[u8], i128>::default();
        for (id, version, items) in objects {
            if let Some(earlier) = known.get(id.as_str()).map(|known| known.before(*began)) {
                claim!(
                    findings,
                    *version >= earlier.value,
                    "the backup of {began} has {id} at {version}, but {earlier}"
                );
            }
            if let Some(end) = history.reads_at_rest(id).next().filter(|read| read.sent > *done) {
                let saved = end.view().is_some_and(|view| *version <= view.version);
                claim!(findings, saved, "the backup of {began} has {id} at {version}, past its end:{end}");
            }
            let at_first = made.get(id.as_str()).map(|(_, items)| (*items, -1));
            for (items, sign) in
                at_first.into_iter().chain([(items, 1)]).filter(|_| kind_of(id) != MARKET && !deals_in_swords(id))
            {
                items.iter().for_each(|(item, count)| *surplus.entry(item).or_default() += sign * i128::from(count));
            }
        }
        for (item, surplus) in surplus.into_iter().filter(|(item, _)| *item != SUPPLIED.as_bytes()) {
            claim!(findings, surplus == 0, "the backup of {began} has {surplus:+} {}", String::from_utf8_lossy(item));
        }
        let held: Set<_> = objects.iter().map(|(id, ..)| id.as_str()).collect();
        let missing = made.iter().find(|(id, (at, _))| at < began && !held.contains(*id));
        claim!(findings, missing.is_none(), "the backup of {began} lacks {missing:?}");
        markets_balance(history, *began, objects, findings);
    }
}

/// A backup is one moment of the world: with a change, it holds all that was acknowledged before that was sent.
pub fn one_moment(history: &History, findings: &mut Findings) {
    let sightings = sightings(history);
    let changes = sightings
        .iter()
        .filter(|seen| matches!(seen.request.op, Op::Create(_)) || matches!(seen.request.event(), "append" | "post"));
    let changes: Vec<_> = changes.filter(|seen| !may_vanish(&seen.object)).collect();
    for Backup { began, objects, .. } in backups(history) {
        let Ok(objects) = objects else { continue };
        let versions: Map<_, _> = objects.iter().map(|(id, version, _)| (id, *version)).collect();
        let (held, lacked): (Vec<_>, Vec<_>) =
            changes.iter().copied().partition(|seen| versions.get(&seen.object) >= Some(&seen.version));
        let last = held.iter().map(|seen| seen.request).max_by_key(|request| request.sent);
        let first = lacked.iter().map(|seen| seen.request).min_by_key(|request| request.done);
        if let (Some(last), Some(first)) = (last, first) {
            claim!(findings, first.done >= last.sent, "the backup of {began} has the second alone of:{first}{last}");
        }
    }
}

/// A market trades only within itself, and a shop that has destroyed itself held nothing.
fn markets_balance(history: &History, began: Micros, objects: &[(Name, u64, Items)], findings: &mut Findings) {
    for (seed, number, run) in BTreeSet::from_iter(history.market_objects().filter_map(Round::named_by)) {
        let market = Round::draw(seed, number, run).market;
        let given = |id: &Name| {
            history.to(id).find_map(|request| match (request.op, request.fate) {
                (Op::Create(create), Fate::Answered(_)) if request.done < began => Some(&create.items),
                _ => None,
            })
        };
        let Some(given) = market.ids().try_fold(Items::NONE, |sum, id| Some(sum.plus(given(id)?))) else { continue };
        let held =
            objects.iter().filter(|(id, ..)| market.has(id)).fold(Items::NONE, |sum, (.., items)| sum.plus(items));
        let (shop, [held, given]) =
            (&market.shops[0].id, [held, given].map(|items| market.conserved(&items).0.to_json()));
        claim!(findings, held == given, "in the backup of {began}, the market of {shop} has {held}, of {given}");
    }
}
