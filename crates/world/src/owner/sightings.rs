//! The versions of other objects that a turn has seen, so that neither a pause nor a second run turns time back.
//!
//! A paused turn counts as if it ran at its end. So it runs again if a rival has meanwhile acted on a newer
//! version than it holds. That run sees newer versions, and a fresh read that follows one of those must be as new.
//! Each turn of a rival outdates it at most once, whatever the next run sees.

use super::Owner;
use super::handlers::Handler;
use super::recall::Recall;
use super::turn::Actions;
use crate::context::Context;
use crate::ledger::Role;
use lanternfall_model::{Items, Map, Micros, Name};
use lanternfall_script::{self as script, Ahead, Call, Engine, Looks, Query, TurnEnd};

/// Past so many, earlier runs are forgotten, and the next asks its fresh reads anew.
const REMEMBERED: usize = 4_096;

#[derive(Clone, Copy)]
struct Sighting {
    version: Option<u64>,
    /// When any run of the turn first saw that version.
    seen_at: Micros,
    /// When this run saw it. An object can be missing twice, with a life in between.
    looked_at: Micros,
    /// When it first asked for the object, and when it had that answer.
    first_wait: (Micros, Micros),
}

impl Sighting {
    /// An object that is gone has no version to compare.
    fn is_newer_than(&self, other: &Sighting) -> bool {
        match (self.version, other.version) {
            (Some(own @ 1..), Some(others @ 1..)) => own > others,
            (Some(own), Some(others)) => own != others && self.looked_at >= other.looked_at,
            _ => false,
        }
    }
}

#[derive(Default)]
pub struct Sightings {
    of_run: Vec<(Name, Sighting)>,
    earlier: Option<Box<Map<Name, Sighting>>>,
}

impl Sightings {
    /// Says whether an earlier run saw another version.
    #[inline]
    pub fn note(&mut self, id: &Name, version: Option<u64>, (asked, now): (Micros, Micros)) -> bool {
        let earlier = self.earlier.as_ref().and_then(|earlier| earlier.get(id));
        let sighting = match earlier {
            Some(&earlier) if earlier.version == version => Sighting { looked_at: now, ..earlier },
            Some(&earlier) => Sighting { version, seen_at: now, looked_at: now, ..earlier },
            None => Sighting { version, seen_at: now, looked_at: now, first_wait: (asked, now) },
        };
        self.of_run.push((id.clone(), sighting));
        earlier.is_some_and(|earlier| earlier.version != version)
    }

    /// The run has been undone.
    pub fn end_run(&mut self) {
        if self.of_run.is_empty() {
            return;
        }
        self.earlier.take_if(|earlier| earlier.len() > REMEMBERED);
        let earlier = self.earlier.get_or_insert_default();
        for (id, sighting) in self.of_run.drain(..) {
            let known = earlier.entry(id).or_insert(sighting);
            if known.version != sighting.version {
                (known.version, known.seen_at) = (sighting.version, sighting.seen_at);
            }
        }
    }

    /// Whether this run has seen a version that may be from after a read was `asked`. Reads that were
    /// under way together, in branches of `world.all`, have no order.
    pub fn has_any_after(&self, asked: Micros) -> bool {
        self.of_run.iter().any(|(_, it)| it.seen_at > asked && !(it.first_wait.0..it.first_wait.1).contains(&asked))
    }

    /// When it first saw the latest of them.
    pub fn latest(&self) -> Micros {
        self.of_run.iter().map(|(_, it)| it.seen_at).max().unwrap_or(0)
    }

    pub fn len(&self) -> usize {
        self.of_run.len()
    }

    pub fn bytes(&self) -> usize {
        size_of::<(Name, Sighting)>() * (self.of_run.len() + self.earlier.as_ref().map_or(0, |earlier| earlier.len()))
    }
}

/// A sighting that a turn has acted on, and that turn's number.
#[derive(Clone, Copy)]
struct Deed {
    seen: Sighting,
    turn: u64,
}

/// The drafts of one object that have seen one other, and the newest of its versions that their rivals have acted on.
#[derive(Default)]
struct Viewed {
    drafts: usize,
    by_any: Option<Deed>,
    /// By those that changed their object's state or stores.
    by_changers: Option<Deed>,
    /// The newest that a rival's finished write or call has left, and the number of the turn that heard of it.
    written: Option<(u64, u64)>,
}

#[derive(Default)]
pub struct Viewers {
    /// By the drafts' object, and the one that they have seen.
    pairs: Map<(Name, Name), Viewed>,
    turns: u64,
}

impl Viewers {
    /// A turn has paused.
    pub fn note(&mut self, handler: &mut Handler) {
        let Handler { start, recall, draft, .. } = handler;
        let draft = draft.get_or_insert_default();
        for (id, _) in recall.sightings.of_run.iter().filter(|(id, _)| draft.viewed.insert(id.clone())) {
            self.pairs.entry((start.event.object.clone(), id.clone())).or_default().drafts += 1;
        }
    }

    pub fn forget(&mut self, handler: &Handler) {
        for id in handler.draft.iter().flat_map(|draft| &draft.viewed) {
            let pair = (handler.start.event.object.clone(), id.clone());
            let viewed = self.pairs.get_mut(&pair).expect("it was noted");
            viewed.drafts -= 1;
            if viewed.drafts == 0 {
                self.pairs.remove(&pair);
            }
        }
    }

    /// A turn counts. One that only trades and returns overwrites nothing, so it may pass those with older views.
    #[inline]
    pub fn note_turn(&mut self, handler: &Handler, end: &TurnEnd, actions: &Actions) {
        if self.pairs.is_empty() {
            return;
        }
        let (TurnEnd::Finished { patch, .. } | TurnEnd::Suspended { patch, .. }) = end else { return };
        self.turns += 1;
        let has_changed = patch.has_fields() || actions.set_keys().next().is_some();
        let has_calls = actions.calls.iter().any(|(_, call)| !matches!(call, Call::Trade { .. }));
        let has_acted = has_changed || has_calls || matches!(end, TurnEnd::Suspended { .. });
        for (id, seen) in handler.recall.sightings.of_run.iter().filter(|(_, it)| has_acted && it.version.is_some()) {
            let Some(viewed) = self.pairs.get_mut(&(handler.start.event.object.clone(), id.clone())) else { continue };
            for newest in [&mut viewed.by_any].into_iter().chain(has_changed.then_some(&mut viewed.by_changers)) {
                let deed = Deed { seen: *seen, turn: self.turns };
                *newest = newest.filter(|newest| !seen.is_newer_than(&newest.seen)).or(Some(deed));
            }
        }
    }

    /// A write or a call from `own` has finished, and left `id` at this version.
    #[inline]
    pub fn note_receipt(&mut self, own: &Name, id: &Name, version: u64) {
        if !self.pairs.is_empty()
            && let Some(viewed) = self.pairs.get_mut(&(own.clone(), id.clone()))
        {
            self.turns += 1;
            viewed.written = viewed.written.max(Some((version, self.turns)));
        }
    }

    /// Whether a rival has acted on a newer version of something than this paused turn has seen. If so, it must run again.
    /// One that has only made that version counts if the turn `may_overwrite` a field. Otherwise the buyers of a stall
    /// that reads and adds to a ledger would outdate each other.
    pub fn has_passed(&self, handler: &mut Handler, mut may_overwrite: impl FnMut() -> bool) -> bool {
        let draft = handler.draft.as_mut().expect("it has paused");
        // No claim keeps back a rival that only calls, sends or emits, so those could starve it.
        let is_starved = draft.is_starved();
        let has_passed = handler.recall.sightings.of_run.iter().any(|(id, seen)| {
            let viewed = self.pairs.get(&(handler.start.event.object.clone(), id.clone()));
            let newest = viewed.and_then(|it| if is_starved { it.by_changers } else { it.by_any });
            let written = viewed.and_then(|it| it.written).filter(|_| !is_starved && seen.version.is_some());
            newest.is_some_and(|newest| Some(newest.turn) > draft.passed_by && newest.seen.is_newer_than(seen))
                || (written.is_some_and(|(version, turn)| Some(turn) > draft.passed_by && Some(version) > seen.version)
                    && may_overwrite())
        });
        if has_passed {
            draft.passed_by = Some(self.turns);
        }
        has_passed
    }
}

/// The fields that the code ahead may set without reading them, and the cost of the search. A count is not among them.
pub fn overwritten_ahead(frame: &script::Handler, engine: &Engine) -> (Vec<Name>, usize) {
    let cost = engine.search_ahead(frame) as usize;
    let Ahead { read, mut changed, .. } = engine.ahead(frame);
    changed.retain(|field| read.binary_search(field).is_err());
    (changed, cost)
}

impl Owner {
    /// The version and the items that a script here would see now. The version is 0 for no such object, and there is
    /// nothing if the node has no replica.
    #[inline]
    fn seen_now<'a>(&'a self, id: &Name, cx: &'a Context) -> Option<(u64, Option<&'a Items>)> {
        if self.has_object_slot(id) {
            return Some(self.store.saved_row(id).object.map_or((0, None), |it| (it.version, Some(&it.items))));
        }
        Some(cx.replicas.newest(id)?.object.as_ref().map_or((0, None), |it| (it.version, Some(&it.items))))
    }

    /// A read of a script on `own` has its answer.
    #[inline]
    pub(super) fn note_sightings(&self, own: &Name, query: &Query, asked: Micros, recall: &mut Recall, cx: &Context) {
        for id in query.ids().iter().filter(|id| *id != own) {
            let (version, items) = self.seen_now(id, cx).unzip();
            if recall.sightings.note(id, version, (asked, cx.link.now)) {
                recall.forget_refusals_by(id, items.flatten());
            }
        }
    }

    /// A turn that ends in a wait cannot run again for a newer view. So one that holds views counts as having read the
    /// fields that its handler may yet overwrite, and its claim keeps rivals from recording newer ones there first.
    /// Those that it reads again are spared, so that handlers which only count still run side by side. A view of its
    /// own avatar does not count either, or a door would serve one visitor at a time.
    pub(super) fn keep_fields_for_views(
        &mut self,
        handler: &Handler,
        frame: &script::Handler,
        looks: &mut Looks,
        engine: &Engine,
    ) {
        let avatar = handler.start.event.avatar.as_ref();
        if handler.recall.sightings.of_run.iter().any(|(id, _)| Some(id) != avatar)
            && handler.role() != Some(Role::Done)
            && self.enclosing(handler).is_empty()
        {
            let (fields, cost) = overwritten_ahead(frame, engine);
            self.queues.charge(cost);
            looks.fields.extend(fields);
        }
    }
}
