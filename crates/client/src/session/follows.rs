//! The objects that a session follows in one shard.

use super::Event;
use super::outbox::{IDS_PER_MESSAGE, Outbox};
use lanternfall_model::protocol::ToNode;
use lanternfall_model::{Name, Route, ShardId};
use std::collections::{BTreeMap, VecDeque};

#[derive(Default)]
pub struct Followed {
    /// The version last shown, and whether the object existed then.
    shown: Option<(u64, bool)>,
    /// Whether the present owner has answered since the last reset.
    pub is_live: bool,
    /// Whether it has been asked since then. A view from before a reset may still arrive after it.
    pub is_asked: bool,
}

impl Followed {
    pub fn interrupt(&mut self, id: &Name, events: &mut VecDeque<Event>) {
        self.is_asked = false;
        if std::mem::take(&mut self.is_live) {
            events.push_back(Event::Interrupted { id: id.clone() });
        }
    }

    /// Notes a view, and says whether it is news.
    pub fn advance(&mut self, version: u64, exists: bool) -> bool {
        let before = self.shown;
        if before.is_some_and(|(shown, _)| version <= shown) {
            return false;
        }
        self.shown = Some((version, exists));
        exists || before.is_none_or(|(_, existed)| existed)
    }
}

#[derive(Default)]
pub struct Follows {
    objects: BTreeMap<Name, Followed>,
    /// Those that the owner has yet to be asked for.
    added: Vec<Name>,
}

impl Follows {
    pub fn len(&self) -> usize {
        self.objects.len()
    }

    pub fn is_empty(&self) -> bool {
        self.objects.is_empty()
    }

    pub fn get_mut(&mut self, id: &str) -> Option<&mut Followed> {
        self.objects.get_mut(id)
    }

    pub fn insert(&mut self, id: Name, followed: Followed) {
        self.added.push(id.clone());
        self.objects.insert(id, followed);
    }

    pub fn remove(&mut self, id: &str) -> bool {
        let was_followed = self.objects.remove(id).is_some();
        if self.added.len() > 2 * self.objects.len() {
            self.added.retain(|id| self.objects.contains_key(id));
        }
        was_followed
    }

    /// Removes the objects for which `has_moved` is true.
    pub fn take_moved(&mut self, has_moved: impl Fn(&str) -> bool) -> Vec<(Name, Followed)> {
        self.objects.extract_if(.., |id, _| has_moved(id)).collect()
    }

    /// The owner has forgotten these follows, because its reign ended or there was a reset.
    pub fn interrupt(&mut self, events: &mut VecDeque<Event>) {
        self.objects.iter_mut().for_each(|(id, followed)| followed.interrupt(id, events));
    }

    pub fn warn(&self, events: &mut VecDeque<Event>) {
        events.extend(self.objects.keys().map(|id| Event::Interrupted { id: id.clone() }));
    }

    /// The owner may have missed or refused the question for the objects that are not live.
    pub fn ask_again(&mut self) {
        self.added = self.objects.iter().filter(|(_, followed)| !followed.is_live).map(|(id, _)| id.clone()).collect();
    }

    pub fn send(&mut self, shard: ShardId, route: &Route, outbox: &mut Outbox) {
        let mut ids = std::mem::take(&mut self.added);
        ids.retain(|id| self.objects.get_mut(id).map(|followed| followed.is_asked = true).is_some());
        for ids in ids.chunks(IDS_PER_MESSAGE) {
            outbox.put(route.node, &ToNode::Follow { shard, reign: route.reign, ids: ids.to_vec() });
        }
    }
}
