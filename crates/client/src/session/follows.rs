//! The objects that a session follows in one shard.

use super::Event;
use super::outbox::{IDS_PER_MESSAGE, Outbox};
use lanternfall_model::protocol::ToNode;
use lanternfall_model::{MS, Micros, Name, Route, ShardId};
use std::collections::{BTreeMap, VecDeque};

const RETRY_INTERVAL: Micros = 500 * MS;

#[derive(Default)]
pub struct Followed {
    /// The version last shown, and whether the object existed then.
    shown: Option<(u64, bool)>,
    /// Whether the present owner has answered on the present connection.
    pub is_live: bool,
}

impl Followed {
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
    added: Vec<Name>,
    /// When to ask again for the objects that are not live.
    retry_at: Option<Micros>,
}

impl Follows {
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

    /// The owner has forgotten these follows, because its reign or the connection ended.
    pub fn interrupt(&mut self, events: &mut VecDeque<Event>) {
        for (id, followed) in &mut self.objects {
            if std::mem::take(&mut followed.is_live) {
                events.push_back(Event::Interrupted { id: id.clone() });
            }
        }
        self.retry_at = Some(0);
    }

    /// Sends what is due to the confirmed owner, and says when to call again.
    pub fn serve(&mut self, now: Micros, lossy: bool, shard: ShardId, route: &Route, outbox: &mut Outbox) -> Micros {
        let mut ids = std::mem::take(&mut self.added);
        if self.retry_at.take_if(|at| now >= *at).is_some() {
            // Where frames can be lost, so can an object's last view. Asking again brings it.
            let wanted = self.objects.iter().filter(|(_, followed)| lossy || !followed.is_live);
            ids.extend(wanted.map(|(id, _)| id.clone()));
            ids.sort_unstable();
            ids.dedup();
        }
        ids.retain(|id| self.objects.contains_key(id));
        for ids in ids.chunks(IDS_PER_MESSAGE) {
            outbox.put(route.node, &ToNode::Follow { shard, reign: route.reign, ids: ids.to_vec() });
            self.retry_at.get_or_insert(now + RETRY_INTERVAL);
        }
        self.retry_at.unwrap_or(Micros::MAX)
    }
}
