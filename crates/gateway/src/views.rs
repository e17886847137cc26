//! Turns the node's shared follow of objects into one caller's updates, which start no earlier than the call.
//!
//! The shared view may lag what the caller has written or seen through another node. So an object's views count only
//! once a fresh read has set its floor. A read that finds nothing gives no version, so the next view is checked too.

use crate::caller::Caller;
use crate::objects::read_fresh;
use futures_util::future::BoxFuture;
use futures_util::stream::{FuturesUnordered, StreamExt};
use lanternfall_client::{Following, Update};
use lanternfall_model::protocol::ObjectView;
use lanternfall_model::{Code, Error, Map, Name};
use std::{collections::VecDeque, sync::Arc, time::Duration};

const RETRY_PAUSE: Duration = Duration::from_millis(200);
/// Emits that may wait for their objects' views, on one stream.
const HELD_EMITS: usize = 64;

#[derive(Default)]
struct Watched {
    /// The last version shown, and whether the object existed.
    shown: Option<(u64, bool)>,
    /// Whether a fresh read has found it.
    has_floor: bool,
    check: Option<Check>,
}

/// What has arrived while a fresh read is under way.
#[derive(Default)]
struct Check {
    /// The view that the read was made for, and the newest since.
    cause: Option<Update>,
    later: Option<Update>,
    emits: Vec<Update>,
    has_missed: bool,
}

pub struct Views {
    caller: Arc<Caller>,
    following: Following,
    objects: Map<Name, Watched>,
    reads: FuturesUnordered<BoxFuture<'static, (Name, Option<ObjectView>)>>,
    held_emits: usize,
    ready: VecDeque<Update>,
}

impl Views {
    /// `is_resumed` says that the caller had an earlier stream, and so may have missed emits.
    pub fn follow(caller: Arc<Caller>, ids: &[Name], is_resumed: bool) -> Views {
        let following = caller.client().follow(&ids[0]);
        ids.iter().for_each(|id| following.add(id));
        let check = || Check { has_missed: is_resumed, ..Check::default() };
        let objects = ids.iter().map(|id| (id.clone(), Watched { check: Some(check()), ..Watched::default() }));
        let (reads, ready) = Default::default();
        Views { caller, following, objects: objects.collect(), reads, held_emits: 0, ready }
    }

    pub async fn next(&mut self) -> Result<Update, Error> {
        loop {
            if let Some(update) = self.ready.pop_front() {
                return Ok(update);
            }
            tokio::select! {
                Some((id, fresh)) = self.reads.next() => self.settle(id, fresh),
                update = self.following.next() => self.take(update?),
            }
        }
    }

    /// Takes the outcome of a fresh read.
    pub fn settle(&mut self, id: Name, fresh: Option<ObjectView>) {
        let Some(watched) = self.objects.get_mut(&id) else { return };
        let mut check = watched.check.take().unwrap_or_default();
        watched.has_floor |= fresh.is_some();
        let (cause, later) = (check.cause.take(), check.later.take());
        let fresh = fresh.map(|view| Update::View { id: id.clone(), version: view.version, object: Some(view.into()) });
        match fresh.or(cause.filter(|view| matches!(view, Update::View { object: None, .. }))) {
            Some(view) => {
                watched.show(view, &mut self.ready);
                self.held_emits -= check.emits.len();
                self.ready.extend(check.has_missed.then_some(Update::Missed { id }).into_iter().chain(check.emits));
            }
            // The follow has yet to hear of the deletion.
            None => watched.check = Some(check),
        }
        later.into_iter().for_each(|view| self.take(view));
    }

    fn take(&mut self, update: Update) {
        let (Update::View { id, .. } | Update::Emit { id, .. } | Update::Missed { id }) = &update;
        let Some(watched) = self.objects.get_mut(id) else { return };
        match (&update, &mut watched.check) {
            (Update::View { .. }, None) if watched.has_floor => watched.show(update, &mut self.ready),
            (Update::View { .. }, check) => {
                let check = check.get_or_insert_default();
                if check.cause.is_some() {
                    return check.later = Some(update);
                }
                self.reads.push(Box::pin(read_until_answered(self.caller.clone(), id.clone())));
                check.cause = Some(update);
            }
            (_, None) => self.ready.push_back(update),
            (Update::Emit { .. }, Some(check)) if self.held_emits < HELD_EMITS => {
                self.held_emits += 1;
                check.emits.push(update);
            }
            (_, Some(check)) => check.has_missed = true,
        }
    }
}

impl Watched {
    fn show(&mut self, view: Update, ready: &mut VecDeque<Update>) {
        let Update::View { version, object, .. } = &view else { unreachable!("only views are shown") };
        if self.shown.is_none_or(|(shown, existed)| *version > shown && (existed || object.is_some())) {
            self.shown = Some((*version, object.is_some()));
            ready.push_back(view);
        }
    }
}

async fn read_until_answered(caller: Arc<Caller>, id: Name) -> (Name, Option<ObjectView>) {
    loop {
        match read_fresh(&caller, &id).await {
            Ok(view) => return (id, Some(view)),
            Err(error) if error.code == Code::NotFound => return (id, None),
            Err(_) => tokio::time::sleep(RETRY_PAUSE).await,
        }
    }
}
