//! The objects that a session follows in one shard.

use super::Event;
use super::heard::Heard;
use super::outbox::{IDS_PER_MESSAGE, Outbox};
use super::streams::Parts;
use lanternfall_model::protocol::{ObjectView, ToNode};
use lanternfall_model::{Name, Routes, ShardId, limits, wire};
use std::collections::{BTreeMap, VecDeque};

/// The first views that a session may have on their way, over all shards. A switch resets a client that is 64 MiB behind.
const AWAITED_BYTES: usize = 16 << 20;

#[derive(Default)]
pub struct Followed {
    /// The version last shown.
    shown: Option<u64>,
    /// Whether the present owner has answered since the last reset.
    pub is_live: bool,
    /// Whether an emit has been shown since then.
    pub has_emitted: bool,
    /// The number of the first question for it since then.
    asked: Option<u64>,
    /// The size of its last first view.
    bytes: Option<usize>,
    /// What a read has shown before the first view came. The emits that follow it may not come, so it waits for that.
    pub floor: Option<Box<ObjectView>>,
    pub heard: Heard,
}

impl Followed {
    pub fn interrupt(&mut self, id: &Name, events: &mut VecDeque<Event>) {
        self.asked = None;
        if std::mem::take(&mut self.is_live) | std::mem::take(&mut self.has_emitted) {
            events.push_back(Event::Interrupted { id: id.clone() });
        }
    }

    /// A follower must not be shown less than a read has shown, so it is shown that.
    pub fn hear_read(&mut self, id: &Name, view: &ObjectView, events: &mut VecDeque<Event>) {
        if self.shown.is_none() {
            if self.floor.as_ref().is_none_or(|floor| floor.version < view.version) {
                self.floor = Some(Box::new(view.clone()));
            }
        } else if self.advance(view.version) {
            let object = Some(Box::new(view.clone()));
            events.push_back(Event::View { id: id.clone(), version: view.version, object });
            events.extend((!self.is_live).then(|| Event::Interrupted { id: id.clone() }));
        }
    }

    /// Notes a view, and says whether it is news. A later absence is, since the object may have lived in between.
    pub fn advance(&mut self, version: u64) -> bool {
        let is_news = self.shown < Some(version);
        self.shown = self.shown.max(Some(version));
        is_news
    }
}

#[derive(Default)]
pub struct Follows {
    pub parts: Parts,
    objects: BTreeMap<Name, Followed>,
    /// Those that the owner has yet to be asked for.
    added: VecDeque<Name>,
    /// Those whose first views are on their way, each with its likely size, and the sum of those.
    awaited: BTreeMap<Name, usize>,
    awaited_bytes: usize,
    /// The size of the latest first view, which is the guess for an object that has had none.
    usual_bytes: usize,
    /// The least that is guessed. It grows while resets lose first views, since the guess may have been the cause.
    least_bytes: usize,
    /// The numbers of the last question, and of the last that an owner has taken.
    last_asked: u64,
    last_taken: u64,
}

impl Follows {
    pub fn len(&self) -> usize {
        self.objects.len()
    }

    pub fn is_empty(&self) -> bool {
        self.objects.is_empty() && self.parts.is_empty()
    }

    pub fn get_mut(&mut self, id: &str) -> Option<&mut Followed> {
        self.objects.get_mut(id)
    }

    pub fn note_taken(&mut self, number: u64) {
        self.last_taken = self.last_taken.max(number);
    }

    /// Until the owner has taken its question, what comes is of an earlier follow, and a gap may lie after it.
    pub fn if_taken(&mut self, id: &str) -> Option<&mut Followed> {
        self.objects.get_mut(id).filter(|followed| followed.asked.is_some_and(|asked| asked <= self.last_taken))
    }

    pub fn insert(&mut self, id: Name, followed: Followed) {
        self.added.push_back(id.clone());
        self.objects.insert(id, followed);
    }

    /// Notes that the present owner has shown the object, and says whether that may let more be asked for.
    pub fn note_view(&mut self, id: &str, object: Option<&ObjectView>) -> bool {
        let Some(followed) = self.if_taken(id) else { return false };
        if !std::mem::replace(&mut followed.is_live, true) {
            self.usual_bytes = *followed.bytes.insert(wire::size(&(id, object)));
        }
        self.stop_awaiting(id);
        !self.added.is_empty()
    }

    pub fn stop_awaiting(&mut self, id: &str) {
        self.awaited_bytes -= self.awaited.remove(id).unwrap_or(0);
    }

    pub fn remove(&mut self, id: &str) -> bool {
        self.stop_awaiting(id);
        let was_followed = self.objects.remove(id).is_some();
        if self.added.len() > 2 * self.objects.len() {
            self.added.retain(|id| self.objects.contains_key(id));
        }
        was_followed
    }

    /// Removes the objects for which `has_moved` is true.
    pub fn take_moved(&mut self, has_moved: impl Fn(&str) -> bool) -> Vec<(Name, Followed)> {
        let moved = Vec::from_iter(self.objects.extract_if(.., |id, _| has_moved(id)));
        moved.iter().for_each(|(id, _)| self.stop_awaiting(id));
        moved
    }

    /// The owner has forgotten these follows, because its reign ended or there was a reset.
    pub fn interrupt(&mut self, events: &mut VecDeque<Event>) {
        self.parts.interrupt(events);
        self.objects.iter_mut().for_each(|(id, followed)| followed.interrupt(id, events));
        if !self.awaited.is_empty() {
            self.least_bytes = (4 * self.least_bytes).clamp(1 << 10, limits::VALUE_BYTES);
        }
        self.forget_awaited();
    }

    fn forget_awaited(&mut self) {
        (self.awaited, self.awaited_bytes) = (BTreeMap::new(), 0);
    }

    pub fn warn(&mut self, events: &mut VecDeque<Event>) {
        self.parts.warn(events);
        events.extend(self.objects.keys().map(|id| Event::Interrupted { id: id.clone() }));
    }

    /// The owner may have missed or refused the question for the objects that are not live.
    pub fn ask_again(&mut self) {
        self.parts.ask_again();
        self.added = self.objects.iter().filter(|(_, followed)| !followed.is_live).map(|(id, _)| id.clone()).collect();
        self.forget_awaited();
    }

    /// Asks for as many as this shard's part of `AWAITED_BYTES` has room for. The session follows `in_all` objects.
    pub fn send(&mut self, shard: ShardId, routes: &Routes, in_all: usize, outbox: &mut Outbox) {
        let route = routes.route(shard);
        self.parts.send(shard, route, outbox);
        if self.added.is_empty() && self.awaited.is_empty() {
            self.least_bytes = 0;
            return;
        }
        let (room, mut ids) = (AWAITED_BYTES / in_all.max(1) * self.len(), Vec::new());
        while let Some(id) = self.added.pop_front_if(|_| self.awaited_bytes < room) {
            let Some(followed) = self.objects.get(&id).filter(|followed| !followed.is_live) else { continue };
            let bytes = followed.bytes.unwrap_or(self.usual_bytes).max(self.least_bytes);
            self.stop_awaiting(&id);
            self.awaited_bytes += bytes;
            self.awaited.insert(id.clone(), bytes);
            ids.push(id);
        }
        for ids in ids.chunks(IDS_PER_MESSAGE) {
            self.last_asked += 1;
            let number = self.last_asked;
            for id in ids {
                self.objects.get_mut(id).expect("just kept").asked.get_or_insert(number);
            }
            outbox.put(route.node, &ToNode::FollowChanges { shard, reign: route.reign, number, ids: ids.to_vec() });
        }
    }
}
