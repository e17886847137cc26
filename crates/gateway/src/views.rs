//! Turns the node's shared follow of objects into one caller's updates, which start no earlier than the call.
//!
//! The shared view may lag what the caller has written or seen through another node. So an object's views count only
//! once a fresh read has set its floor. Its emits may lag too, so a caller who comes from another stream gets none that
//! arrived before that read's answer.

use crate::caller::{Caller, unexpected};
use crate::objects::read_fresh;
use futures_util::future::BoxFuture;
use futures_util::stream::{FuturesUnordered, StreamExt};
use lanternfall_client::{Following, Update};
use lanternfall_model::protocol::{ObjectView, Op, Reply};
use lanternfall_model::{Code, Error, Map, Name};
use std::{collections::VecDeque, sync::Arc, time::Duration};
use tokio::time::{Instant, sleep_until};

const RETRY_PAUSE: Duration = Duration::from_millis(200);
/// A fresh read waits for the verdict of every trade of its object, which a failure elsewhere can hold up.
const REMINDER_INTERVAL: Duration = Duration::from_secs(3);
/// Emits that may wait for their objects' views, on one stream.
const HELD_EMITS: usize = 64;

struct Watched {
    /// The last version shown, and whether the object existed.
    shown: Option<(u64, bool)>,
    /// There is one until the fresh read is answered.
    check: Option<Check>,
}

/// What has arrived while a fresh read is under way.
#[derive(Default)]
struct Check {
    /// The newest. The read begins with the first.
    view: Option<Update>,
    /// With `Missed` in the place of those that were lost.
    emits: Vec<Update>,
}

impl Check {
    /// `held` counts the stream's waiting emits.
    fn hold(&mut self, update: Update, held: &mut usize) {
        if matches!(update, Update::Emit { .. }) && *held < HELD_EMITS {
            *held += 1;
            self.emits.push(update);
        } else if !matches!(self.emits.last(), Some(Update::Missed { .. })) {
            let (Update::View { id, .. } | Update::Emit { id, .. } | Update::Missed { id }) = update;
            self.emits.push(Update::Missed { id });
        }
    }
}

pub struct Views {
    caller: Arc<Caller>,
    following: Following,
    objects: Map<Name, Watched>,
    reads: FuturesUnordered<BoxFuture<'static, Update>>,
    /// When to say that the objects which are still being read may be out of date.
    reminds_at: Instant,
    held_emits: usize,
    is_resumed: bool,
    ready: VecDeque<Update>,
    errors: VecDeque<Error>,
}

impl Views {
    /// `is_resumed` says that the caller had an earlier stream, and so may have missed emits.
    pub fn follow(caller: Arc<Caller>, ids: &[Name], is_resumed: bool) -> Result<Views, Error> {
        let following = caller.client_for_stream()?.follow_from_kept_views();
        ids.iter().for_each(|id| following.add(id));
        let missed = |id: &Name| is_resumed.then(|| Update::Missed { id: id.clone() });
        let check = |id| Check { emits: Vec::from_iter(missed(id)), ..Check::default() };
        let objects = ids.iter().map(|id| (id.clone(), Watched { shown: None, check: Some(check(id)) }));
        let (reads, ready, errors) = Default::default();
        Ok(Views {
            caller,
            following,
            objects: objects.collect(),
            reads,
            reminds_at: Instant::now(),
            held_emits: 0,
            is_resumed,
            ready,
            errors,
        })
    }

    pub async fn next(&mut self) -> Result<Update, Error> {
        loop {
            if let Some(update) = self.ready.pop_front().map(Ok).or_else(|| self.errors.pop_front().map(Err)) {
                return update;
            }
            tokio::select! {
                Some(fresh) = self.reads.next() => {
                    while let Some(earlier) = self.following.try_next() {
                        self.take(earlier);
                    }
                    self.settle(fresh);
                }
                update = self.following.next() => self.take(update),
                () = async { sleep_until(self.reminds_at).await }, if !self.reads.is_empty() => self.remind(),
            }
        }
    }

    fn remind(&mut self) {
        self.reminds_at = Instant::now() + REMINDER_INTERVAL;
        let is_being_read = |watched: &Watched| watched.check.as_ref().is_some_and(|check| check.view.is_some());
        let late = self.objects.iter().filter(|(_, watched)| is_being_read(watched));
        self.ready.extend(late.map(|(id, _)| Update::Missed { id: id.clone() }));
    }

    /// Takes the outcome of a fresh read.
    fn settle(&mut self, fresh: Update) {
        let Update::View { id, .. } = &fresh else { unreachable!("a read gives a view") };
        let Some(watched) = self.objects.get_mut(id) else { return };
        let check = watched.check.take().unwrap_or_default();
        watched.show(fresh, &mut self.ready);
        self.held_emits -= check.emits.iter().filter(|it| matches!(it, Update::Emit { .. })).count();
        self.ready.extend(check.emits);
        check.view.into_iter().for_each(|view| watched.show(view, &mut self.ready));
    }

    fn take(&mut self, update: Result<Update, Error>) {
        let update = match update {
            Ok(update) => update,
            Err(error) => return self.errors.push_back(error),
        };
        let (Update::View { id, .. } | Update::Emit { id, .. } | Update::Missed { id }) = &update;
        let Some(watched) = self.objects.get_mut(id) else { return };
        match (&update, &mut watched.check) {
            (Update::View { .. }, None) => watched.show(update, &mut self.ready),
            (Update::View { .. }, Some(check)) => {
                if check.view.is_none() {
                    if self.reads.is_empty() {
                        self.reminds_at = Instant::now() + REMINDER_INTERVAL;
                    }
                    self.reads.push(Box::pin(read_until_answered(self.caller.clone(), id.clone(), self.is_resumed)));
                }
                check.view = Some(update);
            }
            (_, None) => self.ready.push_back(update),
            (Update::Emit { .. }, Some(_)) if self.is_resumed => {}
            (_, Some(check)) => {
                // The read needs the owner too, so word of an outage cannot wait for it.
                self.ready.extend(matches!(update, Update::Missed { .. }).then(|| update.clone()));
                check.hold(update, &mut self.held_emits)
            }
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

fn update_of(view: ObjectView) -> Update {
    Update::View { id: view.id.clone(), version: view.version, object: Some(view.into()) }
}

/// It is an error if the object is made between the two questions.
async fn read_view_or_absence(caller: &Caller, id: &Name) -> Result<Update, Error> {
    match read_fresh(caller, id).await {
        Err(error) if error.code == Code::NotFound => match caller.read(id, Op::Absence).await? {
            Reply::Version(version) => Ok(Update::View { id: id.clone(), version, object: None }),
            _ => Err(unexpected()),
        },
        read => read.map(update_of),
    }
}

async fn read_until_answered(caller: Arc<Caller>, id: Name, is_resumed: bool) -> Update {
    // The read may end in another session than the follow's, and so ahead of old emits.
    if is_resumed {
        caller.gateway.sessions.catch_up(caller.holder.role, &id).await;
    }
    loop {
        match read_view_or_absence(&caller, &id).await {
            Ok(fresh) => return fresh,
            Err(_) => tokio::time::sleep(RETRY_PAUSE).await,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn word_of_dropped_emits_comes_after_those_that_were_held() {
        let emit = Update::Emit { id: "a".into(), name: "aim".into(), data: lanternfall_model::Packed::NIL };
        let (mut check, mut held) = (Check::default(), 0);
        (0..2 * HELD_EMITS).for_each(|_| check.hold(emit.clone(), &mut held));
        assert_eq!(check.emits, [vec![emit; HELD_EMITS], vec![Update::Missed { id: "a".into() }]].concat());
    }
}
