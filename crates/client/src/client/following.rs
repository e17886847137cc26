//! Streams of views and emits. A slow reader costs bounded memory and delays no one.

use super::Client;
use super::driver::Command;
use super::unread::UnreadBytes;
use crate::Session;
use lanternfall_model::protocol::ObjectView;
use lanternfall_model::{Error, Map, Micros, Name, Packed, Set};
use std::collections::{BTreeMap, hash_map::Entry};
use std::sync::{Arc, Mutex, MutexGuard};
use tokio::sync::Notify;

/// The memory that one stream's unread emits may take.
const EMIT_BYTES: usize = 4 << 20;

#[derive(Clone, Debug, PartialEq)]
pub enum Update {
    /// The object's newest view, or `None` if it does not exist. Versions may be skipped, and never go back.
    View { id: Name, version: u64, object: Option<Arc<ObjectView>> },
    /// The object's script called `world.emit`.
    Emit { id: Name, name: Name, data: Packed },
    /// Some of this object's emits may have been missed, because the reader was slow or the owner changed.
    Missed { id: Name },
}

impl Update {
    fn id(&self) -> &Name {
        let (Update::View { id, .. } | Update::Emit { id, .. } | Update::Missed { id }) = self;
        id
    }
}

#[derive(Default)]
struct Unread {
    /// By order of arrival.
    updates: BTreeMap<u64, Result<Update, Error>>,
    arrivals: u64,
    /// Where each object's one unread view is.
    views: Map<Name, u64>,
    /// The objects whose last unread update is `Missed`.
    missed: Set<Name>,
    emit_bytes: UnreadBytes,
}

fn emit_weight(data: &Packed) -> usize {
    size_of::<Update>() + data.bytes().len()
}

impl Unread {
    fn has_room(&self, bytes: usize) -> bool {
        self.emit_bytes.get() + bytes <= EMIT_BYTES && self.emit_bytes.has_room(bytes)
    }

    fn push(&mut self, update: Result<Update, Error>) {
        self.arrivals += 1;
        let mut place = self.arrivals;
        match &update {
            // A newer view takes the older one's place in line, so that a busy object is not put off for ever.
            Ok(Update::View { id, .. }) => place = *self.views.entry(id.clone()).or_insert(place),
            Ok(Update::Emit { id, data, .. }) if !self.has_room(emit_weight(data)) => {
                return self.push(Ok(Update::Missed { id: id.clone() }));
            }
            Ok(Update::Emit { data, .. }) => self.emit_bytes.add(emit_weight(data)),
            Ok(Update::Missed { id }) if !self.missed.insert(id.clone()) => return,
            _ => {}
        }
        if let Ok(Update::View { id, .. } | Update::Emit { id, .. }) = &update
            && place == self.arrivals
        {
            self.missed.remove(id);
        }
        self.updates.insert(place, update);
    }

    fn pop(&mut self) -> Option<Result<Update, Error>> {
        let (_, update) = self.updates.pop_first()?;
        match &update {
            Ok(Update::View { id, .. }) => _ = self.views.remove(id),
            Ok(Update::Emit { data, .. }) => self.emit_bytes.remove(emit_weight(data)),
            Ok(Update::Missed { id }) => _ = self.missed.remove(id),
            Err(_) => {}
        }
        Some(update)
    }
}

#[derive(Default)]
pub struct Feed {
    unread: Mutex<Unread>,
    arrived: Notify,
}

impl Feed {
    fn unread(&self) -> MutexGuard<'_, Unread> {
        self.unread.lock().expect("no holder of the lock panics")
    }

    pub(super) fn push(&self, update: Result<Update, Error>) {
        self.unread().push(update);
        self.arrived.notify_one();
    }
}

/// The updates of any number of objects. Each object starts with its current view. Dropping it stops following.
pub struct Following {
    client: Client,
    feed: Arc<Feed>,
    ids: Mutex<Set<Name>>,
}

impl Following {
    pub(super) fn new(client: Client) -> Following {
        let unread = Unread { emit_bytes: UnreadBytes::within(client.unread.clone()), ..Unread::default() };
        Following { client, feed: Arc::new(Feed { unread: unread.into(), ..Feed::default() }), ids: Mutex::default() }
    }

    /// Does nothing if the object is followed already. One that was refused is tried again.
    pub fn add(&self, id: &str) {
        let mut ids = self.ids.lock().expect("no holder of the lock panics");
        ids.insert(id.into());
        self.client.shared.post(Command::Follow(id.into(), self.feed.clone()));
    }

    /// Updates of the object that have already arrived are still delivered.
    pub fn remove(&self, id: &str) {
        let mut ids = self.ids.lock().expect("no holder of the lock panics");
        if ids.remove(id) {
            self.client.shared.post(Command::Unfollow(id.into(), self.feed.clone()));
        }
    }

    /// An error means that an object could not be followed; the others go on. Safe to cancel.
    pub async fn next(&mut self) -> Result<Update, Error> {
        loop {
            if let Some(update) = self.try_next() {
                return update;
            }
            self.feed.arrived.notified().await;
        }
    }

    /// Like `next`, without waiting.
    pub fn try_next(&mut self) -> Option<Result<Update, Error>> {
        self.feed.unread().pop()
    }
}

impl Drop for Following {
    fn drop(&mut self) {
        for id in self.ids.get_mut().expect("no holder of the lock panics").drain() {
            self.client.shared.post(Command::Unfollow(id, self.feed.clone()));
        }
    }
}

#[derive(Default)]
struct Audience {
    feeds: Vec<Arc<Feed>>,
    view: Option<Update>,
    /// The follow has been interrupted since that view, so a newcomer may miss emits that come after it.
    is_behind: bool,
}

impl Audience {
    fn add(&mut self, feed: Arc<Feed>) {
        if self.feeds.iter().any(|other| Arc::ptr_eq(other, &feed)) {
            return;
        }
        if let Some(view) = &self.view {
            feed.push(Ok(view.clone()));
            if self.is_behind {
                feed.push(Ok(Update::Missed { id: view.id().clone() }));
            }
        }
        self.feeds.push(feed);
    }

    fn tell(&mut self, update: Update) {
        self.feeds.iter().for_each(|feed| feed.push(Ok(update.clone())));
        match update {
            Update::View { .. } => (self.view, self.is_behind) = (Some(update), false),
            Update::Missed { .. } => self.is_behind = true,
            Update::Emit { .. } => {}
        }
    }
}

/// Shares the session's one follow of each object between the streams that want it.
#[derive(Default)]
pub struct Audiences(Map<Name, Audience>);

impl Audiences {
    pub fn join(&mut self, now: Micros, session: &mut Session, id: Name, feed: Arc<Feed>) {
        if let Err(error) = session.follow(now, id.clone()) {
            return feed.push(Err(error));
        }
        self.0.entry(id).or_default().add(feed);
    }

    pub fn leave(&mut self, session: &mut Session, id: Name, feed: &Arc<Feed>) {
        if let Entry::Occupied(mut audience) = self.0.entry(id) {
            audience.get_mut().feeds.retain(|other| !Arc::ptr_eq(other, feed));
            if audience.get().feeds.is_empty() {
                session.unfollow(&audience.remove_entry().0);
            }
        }
    }

    pub fn tell(&mut self, update: Update) {
        if let Some(audience) = self.0.get_mut(update.id()) {
            audience.tell(update);
        }
    }

    pub fn fail(&self, error: &Error) {
        self.0.values().flat_map(|audience| &audience.feeds).for_each(|feed| feed.push(Err(error.clone())));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stream_that_joins_an_interrupted_follow_is_told_that_it_may_miss_emits() {
        let view = |version| Update::View { id: "a".into(), version, object: None };
        let (mut audience, missed) = (Audience::default(), Update::Missed { id: "a".into() });
        for (update, expected) in
            [(view(1), vec![view(1)]), (missed.clone(), vec![view(1), missed]), (view(2), vec![view(2)])]
        {
            audience.tell(update);
            let feed = Arc::<Feed>::default();
            audience.add(feed.clone());
            assert_eq!(Vec::from_iter(std::iter::from_fn(|| feed.unread().pop()).flatten()), expected);
        }
    }

    #[test]
    fn each_gap_between_unread_emits_is_marked() {
        let emit = Update::Emit { id: "a".into(), name: "aim".into(), data: Packed::NIL };
        let (mut unread, missed) = (Unread::default(), Update::Missed { id: "a".into() });
        [&missed, &emit, &missed, &missed, &emit].into_iter().for_each(|update| unread.push(Ok(update.clone())));
        let read: Vec<Update> = std::iter::from_fn(|| unread.pop()).flatten().collect();
        assert_eq!(read, [missed.clone(), emit.clone(), missed, emit]);
    }

    #[test]
    fn a_slow_reader_gets_the_newest_view_and_word_of_lost_emits() {
        let view = |version| Update::View { id: "a".into(), version, object: None };
        let emit = Update::Emit { id: "a".into(), name: "aim".into(), data: Packed::text(&"x".repeat(1_000)) };
        let mut unread = Unread::default();
        for version in 1..=10_000 {
            unread.push(Ok(view(version)));
            unread.push(Ok(emit.clone()));
        }
        let read: Vec<Update> = std::iter::from_fn(|| unread.pop()).flatten().collect();
        let [first, emits @ .., last] = &read[..] else { panic!("too few updates") };
        assert_eq!((first, last), (&view(10_000), &Update::Missed { id: "a".into() }));
        assert!(emits.len() > 1_000 && emits.len() < 5_000 && emits.iter().all(|update| *update == emit));
        assert_eq!(unread.emit_bytes.get(), 0);
    }
}
