//! The versions of other objects that a turn has seen, so that neither a pause nor a second run turns time back.
//!
//! A paused turn counts as if it ran at its end. So it runs again if a rival has acted meanwhile, and may have seen a newer
//! version than it holds. That run sees newer versions, and a fresh read that follows one of those must be as new.

use super::Owner;
use super::handlers::Handler;
use crate::context::Context;
use crate::ledger::Role;
use lanternfall_model::{Map, Micros, Name};
use lanternfall_script::{self as script, Ahead, Engine, Looks, Query};

/// Past so many, earlier runs are forgotten, and the next asks its fresh reads anew.
const REMEMBERED: usize = 4_096;

#[derive(Clone, Copy)]
struct Sighting {
    version: Option<u64>,
    /// When any run of the turn first saw that version.
    seen_at: Micros,
    /// When it first asked for the object, and when it had that answer.
    first_wait: (Micros, Micros),
}

#[derive(Default)]
pub struct Sightings {
    of_run: Vec<(Name, Sighting)>,
    earlier: Option<Box<Map<Name, Sighting>>>,
}

impl Sightings {
    #[inline]
    pub fn note(&mut self, id: &Name, version: Option<u64>, (asked, now): (Micros, Micros)) {
        let sighting = match self.earlier.as_ref().and_then(|earlier| earlier.get(id)) {
            Some(&earlier) if earlier.version == version => earlier,
            Some(&earlier) => Sighting { version, seen_at: now, ..earlier },
            None => Sighting { version, seen_at: now, first_wait: (asked, now) },
        };
        self.of_run.push((id.clone(), sighting));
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

    pub fn len(&self) -> usize {
        self.of_run.len()
    }

    pub fn bytes(&self) -> usize {
        size_of::<(Name, Sighting)>() * (self.of_run.len() + self.earlier.as_ref().map_or(0, |earlier| earlier.len()))
    }
}

/// How many of an object's turns have done anything, and how many have changed it.
#[derive(Clone, Copy, Default)]
pub struct Deeds {
    any: u64,
    changes: u64,
}

/// For each object whose drafts hold views: how many do, and its turns' deeds since the first.
#[derive(Default)]
pub struct Viewers(Map<Name, (usize, Deeds)>);

impl Viewers {
    /// A turn has paused.
    pub fn note(&mut self, handler: &mut Handler) {
        if handler.recall.sightings.len() > 0 {
            let (viewers, deeds) = self.0.entry(handler.start.event.object.clone()).or_default();
            *viewers += usize::from(handler.draft.get_or_insert_default().deeds.replace(*deeds).is_none());
        }
    }

    pub fn forget(&mut self, handler: &Handler) {
        if handler.draft.as_ref().is_some_and(|draft| draft.deeds.is_some()) {
            let (viewers, _) = self.0.get_mut(&handler.start.event.object).expect("it was noted");
            *viewers -= 1;
            if *viewers == 0 {
                self.0.remove(&handler.start.event.object);
            }
        }
    }
}

impl Owner {
    /// A turn has counted that found its object at `version`.
    #[inline]
    pub(super) fn note_deeds(&mut self, object: &Name, has_calls: bool, version: u64) {
        if !self.handlers.viewers.0.is_empty()
            && let Some((_, deeds)) = self.handlers.viewers.0.get_mut(object)
        {
            let has_changed = self.store.objects.get(object).is_none_or(|object| object.version != version);
            deeds.any += u64::from(has_calls || has_changed);
            deeds.changes += u64::from(has_changed);
        }
    }

    /// What a script here would see now. It is 0 for no such object, and `None` if the node has no replica.
    #[inline]
    fn version_seen(&self, id: &Name, cx: &Context) -> Option<u64> {
        if self.has_object_slot(id) {
            return Some(self.store.saved_row(id).object.map_or(0, |object| object.version));
        }
        Some(cx.replicas.newest(id)?.object.as_ref().map_or(0, |object| object.version))
    }

    /// A read of a script on `own` has its answer.
    #[inline]
    pub(super) fn note_sightings(&self, own: &Name, query: &Query, asked: Micros, to: &mut Sightings, cx: &Context) {
        let others = query.ids().iter().filter(|id| *id != own);
        others.for_each(|id| to.note(id, self.version_seen(id, cx), (asked, cx.link.now)));
    }

    /// A turn that ends in a wait cannot run again for a newer view. So one that holds views counts as having read the
    /// fields that its handler may yet overwrite, and its claim keeps rivals from recording newer ones there first.
    /// Those that it reads again are spared, so that handlers which only count still run side by side.
    pub(super) fn keep_fields_for_views(
        &mut self,
        handler: &Handler,
        frame: &script::Handler,
        looks: &mut Looks,
        engine: &Engine,
    ) {
        if handler.recall.sightings.len() > 0
            && handler.role() != Some(Role::Done)
            && self.enclosing(handler).is_empty()
        {
            self.queues.charge(engine.search_ahead(frame) as usize);
            let Ahead { read, changed, .. } = engine.ahead(frame);
            looks.fields.extend(changed.into_iter().filter(|field| read.binary_search(field).is_err()));
        }
    }

    /// Whether a rival has acted since the turn paused, and may have seen a newer version of something than it has.
    pub(super) fn has_older_view(&mut self, handler: &Handler, cx: &Context) -> bool {
        let Some((draft, then)) = handler.draft.as_ref().and_then(|draft| Some((draft, draft.deeds?))) else {
            return false;
        };
        let (now, seen) = (self.handlers.viewers.0[&handler.start.event.object].1, &handler.recall.sightings.of_run);
        // No claim keeps back a rival that only sends or emits, so those could starve it.
        if if draft.is_starved() { now.changes == then.changes } else { now.any == then.any } {
            return false;
        }
        self.queues.charge(50 * seen.len());
        seen.iter().any(|(id, it)| self.version_seen(id, cx) != it.version)
    }
}
