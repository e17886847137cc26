//! Streams of views and emits. A slow reader costs bounded memory and delays no one.

use super::Client;
use super::driver::Command;
use super::unread::UnreadBytes;
use crate::Session;
use lanternfall_model::protocol::{ObjectView, Outcome};
use lanternfall_model::{Code, Error, Map, Micros, Name, Packed, Set};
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

/// How new the first view must be, if the client follows the object already.
#[derive(Clone, Copy, PartialEq)]
pub enum FirstView {
    /// It has every change that was acknowledged before the call.
    Fresh,
    /// It is the last that the client has had.
    Kept,
}

/// The updates of any number of objects. Each object starts with a fresh view. Dropping it stops following.
pub struct Following {
    client: Client,
    first_view: FirstView,
    feed: Arc<Feed>,
    ids: Mutex<Set<Name>>,
}

impl Following {
    pub(super) fn new(client: Client, first_view: FirstView) -> Following {
        let unread = Unread { emit_bytes: UnreadBytes::within(client.unread.clone()), ..Unread::default() };
        Following {
            client,
            first_view,
            feed: Arc::new(Feed { unread: unread.into(), ..Feed::default() }),
            ids: Mutex::default(),
        }
    }

    /// Does nothing if the object is followed already. One that was refused is tried again.
    pub fn add(&self, id: &str) {
        let mut ids = self.ids.lock().expect("no holder of the lock panics");
        ids.insert(id.into());
        self.client.shared.post(Command::Follow(id.into(), self.feed.clone(), self.first_view));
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

/// A stream that has joined a follow, whose last view may be old. Its updates wait until a read has caught that view up.
struct Newcomer {
    number: u64,
    feed: Arc<Feed>,
    held: Unread,
}

#[derive(Default)]
struct Audience {
    feeds: Vec<Arc<Feed>>,
    newcomers: Vec<Newcomer>,
    view: Option<Update>,
    /// The follow has been interrupted since that view, so a newcomer may miss emits that come after it.
    is_behind: bool,
}

impl Audience {
    fn all_feeds(&self) -> impl Iterator<Item = &Arc<Feed>> {
        self.feeds.iter().chain(self.newcomers.iter().map(|newcomer| &newcomer.feed))
    }

    fn first_updates(&self) -> impl Iterator<Item = Result<Update, Error>> {
        let missed = self.view.iter().filter(|_| self.is_behind).map(|view| Update::Missed { id: view.id().clone() });
        self.view.clone().into_iter().chain(missed).map(Ok)
    }

    fn add(&mut self, feed: Arc<Feed>) {
        self.first_updates().for_each(|update| feed.push(update));
        self.feeds.push(feed);
    }

    fn tell(&mut self, update: Update) {
        self.feeds.iter().for_each(|feed| feed.push(Ok(update.clone())));
        for Newcomer { feed, held, .. } in &mut self.newcomers {
            held.push(Ok(update.clone()));
            // The read needs the owner too, so word of an outage cannot wait for it.
            if matches!(update, Update::Missed { .. }) {
                feed.push(Ok(update.clone()));
            }
        }
        match update {
            Update::View { .. } => (self.view, self.is_behind) = (Some(update), false),
            Update::Missed { .. } => self.is_behind = true,
            Update::Emit { .. } => {}
        }
    }
}

/// Shares the session's one follow of each object between the streams that want it.
#[derive(Default)]
pub struct Audiences {
    by_id: Map<Name, Audience>,
    newcomers: u64,
}

impl Audiences {
    /// Gives a number for `welcome`, if the stream must wait for a fresh read of the object.
    pub fn join(
        &mut self,
        now: Micros,
        session: &mut Session,
        id: Name,
        feed: Arc<Feed>,
        first: FirstView,
    ) -> Option<u64> {
        session.follow(now, id.clone()).map_err(|error| feed.push(Err(error))).ok()?;
        let audience = self.by_id.entry(id).or_default();
        if audience.all_feeds().any(|other| Arc::ptr_eq(other, &feed)) {
            return None;
        }
        if first == FirstView::Kept || audience.all_feeds().next().is_none() {
            audience.add(feed);
            return None;
        }
        let mut held = Unread::default();
        audience.first_updates().for_each(|update| held.push(update));
        self.newcomers += 1;
        audience.newcomers.push(Newcomer { number: self.newcomers, feed, held });
        Some(self.newcomers)
    }

    /// Takes the outcome of a newcomer's read. The session has shown any view that the read got. False asks for another read.
    pub fn welcome(&mut self, id: &str, number: u64, read: &Outcome) -> bool {
        let Some(audience) = self.by_id.get_mut(id) else { return true };
        let Some(at) = audience.newcomers.iter().position(|newcomer| newcomer.number == number) else { return true };
        let is_caught_up = match read {
            Ok(_) => true,
            Err(error) => {
                error.code == Code::NotFound && matches!(audience.view, Some(Update::View { object: None, .. }))
            }
        };
        if is_caught_up {
            let Newcomer { feed, held, .. } = audience.newcomers.remove(at);
            held.updates.into_values().for_each(|update| feed.push(update));
            audience.feeds.push(feed);
        }
        is_caught_up
    }

    pub fn leave(&mut self, session: &mut Session, id: Name, feed: &Arc<Feed>) {
        if let Entry::Occupied(mut audience) = self.by_id.entry(id) {
            audience.get_mut().feeds.retain(|other| !Arc::ptr_eq(other, feed));
            audience.get_mut().newcomers.retain(|other| !Arc::ptr_eq(&other.feed, feed));
            if audience.get().all_feeds().next().is_none() {
                session.unfollow(&audience.remove_entry().0);
            }
        }
    }

    pub fn tell(&mut self, update: Update) {
        if let Some(audience) = self.by_id.get_mut(update.id()) {
            audience.tell(update);
        }
    }

    pub fn fail(&self, error: &Error) {
        self.by_id.values().flat_map(Audience::all_feeds).for_each(|feed| feed.push(Err(error.clone())));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use lanternfall_model::{NodeInfo, ShardMap, protocol::Reply};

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

    /// Bug 11409.
    #[test]
    fn a_second_stream_begins_with_the_view_that_its_read_has_brought_and_loses_no_emit() {
        let node =
            |id| NodeInfo { id, address: "".into(), http: "".into(), machine: "".into(), zone: "".into(), cell: 0 };
        let map = ShardMap::founding((1..=5).map(node).collect(), 1);
        let (mut session, mut audiences) = (Session::new(1, map.into(), Default::default()), Audiences::default());
        let view = |version| Update::View { id: "a".into(), version, object: None };
        let emit = Update::Emit { id: "a".into(), name: "aim".into(), data: Packed::NIL };
        let [first, second] = [(); 2].map(|()| Arc::<Feed>::default());
        assert_eq!(audiences.join(0, &mut session, "a".into(), first, FirstView::Fresh), None);
        audiences.tell(view(1));
        let number = audiences.join(0, &mut session, "a".into(), second.clone(), FirstView::Fresh).unwrap();
        audiences.tell(emit.clone());
        assert!(!audiences.welcome("a", number, &Err(Error::in_doubt())) && second.unread().pop().is_none());
        audiences.tell(view(2));
        assert!(audiences.welcome("a", number, &Ok(Reply::Version(2))));
        assert_eq!(Vec::from_iter(std::iter::from_fn(|| second.unread().pop()).flatten()), [view(2), emit]);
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
