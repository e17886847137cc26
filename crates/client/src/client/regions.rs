//! A region's stream, as a program reads it.
//!
//! While the reader is behind, the owners keep their views. Emits still come, so a reader that falls far behind has its stream
//! suspended. The first lasts until it has read what had come by then, and the second until it has read all.

use super::Client;
use super::driver::Command;
use super::unread::UnreadBytes;
use crate::session::{Progress, RegionUpdate};
use lanternfall_model::streams::Cursor;
use lanternfall_model::{Error, Principal};
use std::collections::VecDeque;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard};
use tokio::sync::Notify;

/// The memory that one stream's unread updates may take. Views may fill twice as much, since all that an owner sends before
/// it pauses must fit, however tiny its objects.
const UNREAD_BYTES: usize = 8 << 20;
const BEHIND_BYTES: usize = 1 << 20;
/// What a stream may have unread, however full its share is.
const ASSURED_BYTES: usize = 32 << 10;

static LAST_TAG: AtomicU64 = AtomicU64::new(0);

#[derive(Clone, Copy, Default, PartialEq, PartialOrd)]
pub enum Lag {
    #[default]
    None,
    Behind,
    Far,
}

/// All that a stream from `resume_region` says.
#[derive(Clone, Debug, PartialEq)]
pub enum RegionNews {
    Update(RegionUpdate),
    Progress(Progress),
}

pub enum Start {
    Plain,
    Resumable(Option<Cursor>),
}

#[derive(Default)]
struct Unread {
    updates: VecDeque<RegionNews>,
    /// One for each `Spawn` among them.
    lives: VecDeque<u32>,
    bytes: UnreadBytes,
    lag: Lag,
    /// How many of the updates the reader must take to have caught up.
    backlog: usize,
    end: Option<Error>,
}

#[derive(Default)]
pub struct Inbox {
    unread: Mutex<Unread>,
    arrived: Notify,
}

fn weight(news: &RegionNews) -> usize {
    256 + match news {
        RegionNews::Update(RegionUpdate::Spawn(view) | RegionUpdate::View(view)) => {
            view.state.bytes().len() + view.items.0.bytes().len()
        }
        RegionNews::Update(RegionUpdate::Emit(emit)) => emit.data.bytes().len(),
        RegionNews::Progress(Progress::Unchanged(ids)) => size_of_val(&ids[..]),
        _ => 0,
    }
}

impl Inbox {
    fn unread(&self) -> MutexGuard<'_, Unread> {
        self.unread.lock().expect("no holder of the lock panics")
    }

    pub(super) fn lag(&self) -> Lag {
        self.unread().lag
    }

    /// Returns the reader's lag, if this makes it worse.
    pub(super) fn push(&self, update: RegionNews) -> Option<Lag> {
        let mut unread = self.unread();
        let most =
            if matches!(update, RegionNews::Update(RegionUpdate::Emit(_))) { UNREAD_BYTES } else { 2 * UNREAD_BYTES };
        let has_room = unread.bytes.has_room(weight(&update));
        unread.bytes.add(weight(&update));
        unread.updates.push_back(update);
        self.arrived.notify_one();
        unread.lag = match unread.lag {
            Lag::None | Lag::Behind if !has_room && unread.bytes.get() > ASSURED_BYTES => Lag::Far,
            Lag::None if unread.bytes.get() > BEHIND_BYTES => Lag::Behind,
            Lag::Behind if unread.bytes.get() > most => Lag::Far,
            _ => return None,
        };
        unread.backlog = if unread.lag == Lag::Far { usize::MAX } else { unread.updates.len() };
        Some(unread.lag)
    }

    pub(super) fn push_life(&self, life: u32) {
        self.unread().lives.push_back(life);
    }

    pub(super) fn end(&self, error: Error) {
        self.unread().end = Some(error);
        self.arrived.notify_one();
    }
}

/// All that happens in one region. Dropping it ends the stream.
pub struct RegionStream {
    client: Client,
    tag: u64,
    inbox: Arc<Inbox>,
    life: Option<u32>,
}

impl RegionStream {
    /// An error means that the stream has ended. Safe to cancel.
    pub async fn next(&mut self) -> Result<RegionUpdate, Error> {
        loop {
            if let RegionNews::Update(update) = self.next_news().await? {
                return Ok(update);
            }
        }
    }

    /// The same with the stream's `Progress`, which `next` passes over.
    pub async fn next_news(&mut self) -> Result<RegionNews, Error> {
        loop {
            if let Some(news) = self.try_next_news() {
                return news;
            }
            self.inbox.arrived.notified().await;
        }
    }

    /// If the last update was a `Spawn`, a number that tells its object from an earlier one with the same id.
    pub fn life(&self) -> Option<u32> {
        self.life
    }

    /// Like `next`, without waiting.
    pub fn try_next(&mut self) -> Option<Result<RegionUpdate, Error>> {
        std::iter::from_fn(|| self.try_next_news()).find_map(|news| match news {
            Ok(RegionNews::Update(update)) => Some(Ok(update)),
            Ok(RegionNews::Progress(_)) => None,
            Err(error) => Some(Err(error)),
        })
    }

    fn try_next_news(&mut self) -> Option<Result<RegionNews, Error>> {
        let mut unread = self.inbox.unread();
        let Some(update) = unread.updates.pop_front() else { return unread.end.clone().map(Err) };
        unread.bytes.remove(weight(&update));
        self.life = unread.lives.pop_front_if(|_| matches!(update, RegionNews::Update(RegionUpdate::Spawn(_))));
        unread.backlog = unread.backlog.saturating_sub(1);
        if unread.lag > Lag::None && (unread.backlog == 0 || unread.updates.is_empty()) {
            self.client.shared.post(Command::ResumeRegion(self.tag, std::mem::take(&mut unread.lag)));
        }
        Some(Ok(update))
    }
}

impl Drop for RegionStream {
    fn drop(&mut self) {
        self.client.shared.post(Command::UnfollowRegion(self.tag));
    }
}

impl Client {
    /// The region's objects, and then their changes, emits, spawns and deletes.
    pub fn follow_region(&self, region: &str) -> RegionStream {
        self.follow_region_for(region, None)
    }

    /// The same, with only what `holder` may see. It has no effect unless this is an operator's client.
    pub fn follow_region_for(&self, region: &str, holder: Option<Principal>) -> RegionStream {
        self.start_stream(region, holder, Start::Plain)
    }

    /// A stream whose `next_news` also gives cursors. With one of those, it spawns only the objects that have changed since.
    pub fn resume_region(&self, region: &str, cursor: Option<Cursor>) -> RegionStream {
        self.resume_region_for(region, None, cursor)
    }

    /// As `follow_region_for` is to `follow_region`.
    pub fn resume_region_for(&self, region: &str, holder: Option<Principal>, cursor: Option<Cursor>) -> RegionStream {
        self.start_stream(region, holder, Start::Resumable(cursor))
    }

    fn start_stream(&self, region: &str, holder: Option<Principal>, start: Start) -> RegionStream {
        let unread = Unread { bytes: UnreadBytes::within(self.unread.clone()), ..Unread::default() };
        let (tag, inbox) =
            (LAST_TAG.fetch_add(1, Relaxed), Arc::new(Inbox { unread: unread.into(), ..Inbox::default() }));
        self.shared.post(Command::FollowRegion(tag, region.into(), holder, start, inbox.clone()));
        RegionStream { client: self.clone(), tag, inbox, life: None }
    }
}

impl RegionUpdate {
    /// Its name and data as a server-sent event.
    pub fn to_json(&self) -> (&'static str, impl serde::Serialize) {
        #[derive(serde::Serialize)]
        #[serde(untagged)]
        enum Data<'a, V, P> {
            View(&'a V),
            Gone {
                id: &'a str,
            },
            Emit {
                id: &'a str,
                name: &'a str,
                data: &'a P,
                #[serde(skip_serializing_if = "Option::is_none")]
                to: Option<&'a str>,
            },
            Of {
                region: &'a str,
            },
        }
        match self {
            RegionUpdate::Spawn(view) => ("spawn", Data::View(view)),
            RegionUpdate::View(view) => ("view", Data::View(view)),
            RegionUpdate::Delete { id } => ("delete", Data::Gone { id }),
            RegionUpdate::Emit(it) => {
                ("emit", Data::Emit { id: &it.id, name: &it.name, data: &it.data, to: it.to.as_deref() })
            }
            RegionUpdate::Synced { region } => ("synced", Data::Of { region }),
            RegionUpdate::Missed { region } => ("missed", Data::Of { region }),
        }
    }
}
