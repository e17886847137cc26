//! A region's ids, or a shard's scripts, in order, a page at a time.
//!
//! A shard keeps no index of ids, since every object would pay for it. So a listing scans the shard. One that is past
//! its first page sorts many pages in that scan, and keeps them up to date for the requests that will follow.

use super::scripts::is_live;
use crate::ledger::{Effect, Ledger};
use lanternfall_model::protocol::ScriptQuery;
use lanternfall_model::{Name, SCRIPT_PREFIX, limits, region_of, script_object_id};
use std::collections::BTreeSet;
use std::ops::Bound::{Excluded, Unbounded};

/// Sorting this many takes about as long as scanning a large shard.
const WINDOW_IDS: usize = 16 * limits::LIST_PAGE;

#[derive(Default)]
pub struct Listing {
    window: Option<Window>,
    /// Every script's id, once anyone has asked.
    scripts: Option<BTreeSet<Name>>,
}

/// All of a region's ids past `after`, up to `last` or the region's end.
struct Window {
    region: Name,
    after: Name,
    last: Option<Name>,
    ids: BTreeSet<Name>,
}

fn is_in(id: &str, region: &str) -> bool {
    id.starts_with(region) && region_of(id) == region
}

fn scan(ledger: &Ledger, region: &str, after: &Name, limit: usize) -> Vec<Name> {
    let ids = ledger.objects.iter().map(|(id, _)| id);
    let mut ids: Vec<_> = ids.filter(|id| is_in(id, region) && *id > after).collect();
    if ids.len() > limit {
        ids.select_nth_unstable(limit);
        ids.truncate(limit);
    }
    ids.sort_unstable();
    ids.into_iter().cloned().collect()
}

impl Window {
    fn page(&self, region: &str, after: &Name, limit: usize) -> Option<Vec<Name>> {
        if *self.region != *region || *after < self.after {
            return None;
        }
        let page: Vec<_> = self.ids.range::<Name, _>((Excluded(after), Unbounded)).take(limit).cloned().collect();
        (page.len() == limit || self.last.is_none()).then_some(page)
    }

    fn covers(&self, id: &Name) -> bool {
        is_in(id, &self.region) && *id > self.after && self.last.as_ref().is_none_or(|last| id <= last)
    }
}

impl Listing {
    pub fn page(&mut self, ledger: &Ledger, region: &str, after: &Name, limit: usize) -> Vec<Name> {
        let limit = limit.min(limits::LIST_PAGE);
        let page = match self.window.as_ref().and_then(|window| window.page(region, after, limit)) {
            Some(page) => page,
            None if after.is_empty() => return scan(ledger, region, after, limit),
            None => {
                let ids = scan(ledger, region, after, WINDOW_IDS);
                let (page, last) = (ids.iter().take(limit).cloned().collect(), ids.get(WINDOW_IDS - 1).cloned());
                self.window =
                    Some(Window { region: region.into(), after: after.clone(), last, ids: BTreeSet::from_iter(ids) });
                page
            }
        };
        if page.len() < limit {
            self.window = None;
        }
        page
    }

    pub fn scripts(&mut self, ledger: &Ledger, ScriptQuery { creator, after }: &ScriptQuery) -> Vec<Name> {
        let scan =
            || ledger.objects.iter().map(|(id, _)| id).filter(|id| id.starts_with(SCRIPT_PREFIX)).cloned().collect();
        let prefix = creator.as_ref().map_or(SCRIPT_PREFIX.into(), |creator| script_object_id(creator, ""));
        let ids = self.scripts.get_or_insert_with(scan).range::<Name, _>((Excluded(after.max(&prefix)), Unbounded));
        let is_listed = |id: &&Name| ledger.objects.get(*id).is_some_and(|object| is_live(&object.state));
        ids.take_while(|id| id.starts_with(&*prefix)).filter(is_listed).take(limits::LIST_PAGE).cloned().collect()
    }

    #[inline]
    pub fn note(&mut self, effect: &Effect) {
        if let (Some(scripts), Effect::Create { id, .. }) = (&mut self.scripts, effect)
            && id.starts_with(SCRIPT_PREFIX)
        {
            scripts.insert(id.clone());
        }
        let Some(window) = &mut self.window else { return };
        match effect {
            Effect::Create { .. } if window.ids.len() >= 2 * WINDOW_IDS => self.window = None,
            Effect::Create { id, .. } if window.covers(id) => _ = window.ids.insert(id.clone()),
            Effect::Delete { id } => _ = window.ids.remove(id),
            _ => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ledger::Kind;
    use lanternfall_model::{Items, Packed, Slot, format_name};

    #[test]
    fn pages_are_exact_while_objects_come_and_go() {
        let (mut ledger, mut listing) = (Ledger::new(1, 0, Slot::MAX), Listing::default());
        ledger.apply(Effect::Kind {
            position: 0,
            kind: Box::new(Kind { creator: "c".into(), script: None, code: None }),
        });
        let mut random = fastrand::Rng::with_seed(1);
        let (mut after, mut ends) = (Name::default(), 0);
        for round in 0..120 {
            for _ in 0..if round == 0 { 8 * WINDOW_IDS } else { 200 } {
                let id = format_name!("{}:{}", ["r", "r2"][random.usize(..2)], random.usize(..3 * WINDOW_IDS));
                let effect = match ledger.objects.get(&id) {
                    Some(_) => Effect::Delete { id },
                    None => Effect::Create { id, kind: 0, state: Packed::EMPTY_MAP, items: Items::NONE },
                };
                listing.note(&effect);
                ledger.apply(effect);
            }
            // Other listings cut in: of another region, and from earlier in this one.
            let (region, from) = [("r2", after.clone()), ("r", "r:1".into())][round % 2].clone();
            if round % 37 == 0 {
                assert_eq!(listing.page(&ledger, region, &from, 10), scan(&ledger, region, &from, 10));
            }
            let page = listing.page(&ledger, "r", &after, 700);
            assert_eq!(page, scan(&ledger, "r", &after, 700));
            ends += usize::from(page.len() < 700);
            after = page.get(699).cloned().unwrap_or_default();
        }
        assert!(ends >= 2);
    }
}
