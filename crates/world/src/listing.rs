//! A region's ids, a creator's, or a shard's scripts, in order, a page at a time.
//!
//! A shard keeps no index of ids, since every object would pay for it. So a listing scans the shard, a slice in each
//! step, and its askers take turns. One that is past its first page sorts many pages in that scan, and keeps them up to
//! date for the requests that will follow.

use crate::ledger::{Ledger, Object};
use crate::request::{Caller, Job};
use crate::table::PARTS;
use crate::versions::is_live;
use lanternfall_model::creators::{Cursor, ObjectPage, ObjectQuery};
use lanternfall_model::messages::region_of_roster;
use lanternfall_model::protocol::{Op, Reply, ScriptQuery};
use lanternfall_model::{Name, SCRIPT_PREFIX, is_of_avatar, limits, region_of, script_object_id, slot_of};
use std::collections::{BTreeSet, VecDeque};
use std::ops::Bound::{Excluded, Unbounded};

/// Sorting this many takes about as long as scanning a large shard.
const WINDOW_IDS: usize = 16 * limits::LIST_PAGE;

#[derive(Default)]
pub struct Listing {
    pub askers: VecDeque<Asker>,
    window: Option<Window>,
    /// Every script's id in so many parts of the table, which are scanned once anyone has asked.
    scripts: BTreeSet<Name>,
    script_parts: usize,
}

/// One token holder's listings, in order.
pub struct Asker {
    pub queue: Option<usize>,
    pub jobs: VecDeque<Job>,
    /// The first one's.
    pub scan: Option<Window>,
}

#[derive(Clone, PartialEq)]
enum Scope {
    Region(Name),
    /// For a token with regions. Its right to a region gives none to the avatar of that name.
    RegionWithoutAvatar(Name),
    Creator(Name),
}

/// All of a scope's ids past `after`, up to `last` or the scope's end, that lie in the first `parts` of the table.
pub struct Window {
    scope: Scope,
    after: Cursor,
    last: Option<Cursor>,
    ids: BTreeSet<Cursor>,
    parts: usize,
}

fn is_in(id: &str, region: &str) -> bool {
    id.starts_with(region) && region_of(id) == region && region_of_roster(id).is_none()
}

impl Scope {
    fn has(&self, id: &str, object: &Object, ledger: &Ledger) -> bool {
        match self {
            Scope::Region(region) => is_in(id, region),
            Scope::RegionWithoutAvatar(region) => is_in(id, region) && !is_of_avatar(id),
            Scope::Creator(creator) => ledger.kind_of(object).creator == *creator && !id.contains('$'),
        }
    }

    /// A region has only one slot, so its ids need no hashing.
    fn place_of(&self, id: &Name) -> Cursor {
        Cursor { slot: if let Scope::Creator(_) = self { slot_of(id) } else { 0 }, id: id.clone() }
    }
}

impl Window {
    fn page(&self, scope: &Scope, after: &Cursor, limit: usize) -> Option<Vec<Name>> {
        if self.scope != *scope || *after < self.after {
            return None;
        }
        let page = Vec::from_iter(self.ids.range((Excluded(after), Unbounded)).take(limit).map(|it| it.id.clone()));
        (page.len() == limit || self.last.is_none()).then_some(page)
    }

    fn add(&mut self, id: &Name, object: &Object, ledger: &Ledger) {
        let place = self.scope.has(id, object, ledger).then(|| self.scope.place_of(id));
        if let Some(place) = place.filter(|it| *it > self.after && self.last.as_ref().is_none_or(|last| it <= last)) {
            self.ids.insert(place);
            // A first page is often the only one. It has spare ids, for those that are deleted during the scan.
            if self.ids.len() > if self.after.id.is_empty() { 2 * limits::LIST_PAGE } else { WINDOW_IDS } {
                self.ids.pop_last();
                self.last = self.ids.last().cloned();
            }
        }
    }
}

impl Listing {
    pub fn has_work(&self) -> bool {
        !self.askers.is_empty()
    }

    /// The answer to a listing, if its scan ends before `rows_left` do.
    pub fn reply_to(
        &mut self,
        job: &Job,
        ledger: &Ledger,
        scan: &mut Option<Window>,
        rows_left: &mut usize,
    ) -> Option<Reply> {
        match &job.op {
            Op::List { after, limit } => {
                let region = region_of(&job.object).into();
                let is_scoped = matches!(&job.caller, Caller::Client(holder, _) if !holder.reach().is_unscoped());
                let scope = if is_scoped { Scope::RegionWithoutAvatar(region) } else { Scope::Region(region) };
                self.page(ledger, (&scope, &scope.place_of(after), *limit as usize), scan, rows_left).map(Reply::Ids)
            }
            Op::Objects(query) => self.objects(ledger, query, scan, rows_left).map(Reply::Objects),
            Op::Scripts(query) => {
                Some(Reply::Scripts { ids: self.scripts(ledger, query, rows_left)?, slots: ledger.slots() })
            }
            _ => unreachable!("only listings wait here"),
        }
    }

    /// The page, if it is at hand or if the scan ends before `rows_left` do.
    fn page(
        &mut self,
        ledger: &Ledger,
        (scope, after, limit): (&Scope, &Cursor, usize),
        scan: &mut Option<Window>,
        rows_left: &mut usize,
    ) -> Option<Vec<Name>> {
        let limit = limit.min(limits::LIST_PAGE);
        if let Some(page) = self.window.as_ref().and_then(|window| window.page(scope, after, limit)) {
            *rows_left = rows_left.saturating_sub(1 + page.len());
            self.window.take_if(|_| page.len() < limit);
            return Some(page);
        }
        let new = || Window { scope: scope.clone(), after: after.clone(), last: None, ids: BTreeSet::new(), parts: 0 };
        let window = scan.get_or_insert_with(new);
        let mut parts = window.parts;
        let rows = ledger.objects.scan(&mut parts, *rows_left, |id, object| window.add(id, object, ledger));
        (window.parts, *rows_left) = (parts, rows_left.saturating_sub(rows));
        // If too many have been deleted meanwhile, the scan begins again.
        let window = scan.take_if(|window| window.parts == PARTS)?;
        let page = window.page(scope, after, limit)?;
        if !after.id.is_empty() && page.len() == limit {
            self.window = Some(window);
        }
        Some(page)
    }

    /// The same for a creator's objects. After this shard's last comes the next shard's first slot.
    fn objects(
        &mut self,
        ledger: &Ledger,
        ObjectQuery { creator, after }: &ObjectQuery,
        scan: &mut Option<Window>,
        rows_left: &mut usize,
    ) -> Option<Box<ObjectPage>> {
        let scope = Scope::Creator(creator.clone());
        let ids = self.page(ledger, (&scope, after, limits::LIST_PAGE), scan, rows_left)?;
        let next_shard = ledger.last_slot.checked_add(1).map(|slot| Cursor { slot, id: Name::default() });
        let next = ids.get(limits::LIST_PAGE - 1).map(|last| scope.place_of(last)).or(next_shard);
        Some(Box::new(ObjectPage { ids, next }))
    }

    /// The page, if the scan has ended before `rows_left` do.
    fn scripts(&mut self, ledger: &Ledger, query: &ScriptQuery, rows_left: &mut usize) -> Option<Vec<Name>> {
        let rows = ledger.objects.scan(&mut self.script_parts, *rows_left, |id, _| {
            self.scripts.extend(id.starts_with(SCRIPT_PREFIX).then(|| id.clone()))
        });
        *rows_left = rows_left.saturating_sub(rows);
        if self.script_parts < PARTS {
            return None;
        }
        let ScriptQuery { creator, after } = query;
        let prefix = creator.as_ref().map_or(SCRIPT_PREFIX.into(), |creator| script_object_id(creator, ""));
        let ids = self.scripts.range::<Name, _>((Excluded(after.max(&prefix)), Unbounded));
        let is_listed = |id: &&Name| ledger.objects.get(*id).is_some_and(|object| is_live(&object.state));
        let ids = ids.take_while(|id| id.starts_with(&*prefix)).inspect(|_| *rows_left = rows_left.saturating_sub(1));
        Some(ids.filter(is_listed).take(limits::LIST_PAGE).cloned().collect())
    }

    /// The object has been made or deleted.
    pub fn note_change(&mut self, id: Name, ledger: &Ledger) {
        let object = ledger.objects.get(&id);
        let scans = self.askers.iter_mut().filter_map(|asker| asker.scan.as_mut());
        for window in scans.chain(&mut self.window) {
            window.ids.remove(&window.scope.place_of(&id));
            if let Some(object) = object {
                window.add(&id, object, ledger);
            }
        }
        if object.is_some() && id.starts_with(SCRIPT_PREFIX) {
            self.scripts.insert(id);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ledger::{Effect, Kind};
    use lanternfall_model::{Items, Packed, Slot, format_name};

    fn scan(ledger: &Ledger, region: &str, after: &Name, limit: usize) -> Vec<Name> {
        let ids = ledger.objects.iter().map(|(id, _)| id).filter(|id| is_in(id, region) && *id > after);
        BTreeSet::from_iter(ids).into_iter().take(limit).cloned().collect()
    }

    fn whole_page(listing: &mut Listing, ledger: &Ledger, region: &str, after: &Name, limit: usize) -> Vec<Name> {
        let scope = Scope::Region(region.into());
        listing.page(ledger, (&scope, &scope.place_of(after), limit), &mut None, &mut { usize::MAX }).unwrap()
    }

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
                    Some(_) => Effect::Delete { id: id.clone() },
                    None => Effect::Create { id: id.clone(), kind: 0, state: Packed::EMPTY_MAP, items: Items::NONE },
                };
                ledger.apply(effect);
                listing.note_change(id, &ledger);
            }
            // Other listings cut in: of another region, and from earlier in this one.
            let (region, from) = [("r2", after.clone()), ("r", "r:1".into())][round % 2].clone();
            if round % 37 == 0 {
                assert_eq!(whole_page(&mut listing, &ledger, region, &from, 10), scan(&ledger, region, &from, 10));
            }
            let page = whole_page(&mut listing, &ledger, "r", &after, 700);
            assert_eq!(page, scan(&ledger, "r", &after, 700));
            ends += usize::from(page.len() < 700);
            after = page.get(699).cloned().unwrap_or_default();
        }
        assert!(ends >= 2);
    }
}
