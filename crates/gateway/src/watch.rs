//! Views and emits as server-sent events. A node follows each object once, however many callers watch it.

use crate::caller::Caller;
use crate::failure::Answer;
use crate::objects::{Id, check_ids, read_fresh, visible_to};
use axum::extract::{Path, Query};
use axum::response::sse::{Event, KeepAlive, Sse};
use axum::response::{IntoResponse, Response};
use futures_util::{Stream, StreamExt, stream};
use lanternfall_client::{Following, Update};
use lanternfall_model::{Code, Error, Map, Name, Principal};
use serde::{Deserialize, Serialize};
use serde_json::json;
use std::sync::{Arc, Mutex};
use std::{convert::Infallible, future::ready, time::Duration};

/// What one holder's open streams on one node may follow in all, and what all holders' may.
const OBJECTS_PER_CREATOR: usize = 5_000;
const OBJECTS: usize = 100_000;
/// How often a stream with no events checks that its token is still valid.
const IDLE_TOKEN_CHECK: Duration = Duration::from_secs(1);

/// Counts what open streams follow, so that one creator cannot use up the node's room.
#[derive(Default)]
pub struct Streams(Arc<Mutex<Map<Principal, usize>>>);

pub struct Place {
    streams: Streams,
    holder: Principal,
    objects: usize,
}

impl Streams {
    pub fn enter(&self, holder: &Principal, objects: usize) -> Result<Place, Error> {
        let mut counts = self.0.lock().expect("no holder of the lock panics");
        let own = counts.get(holder).unwrap_or(&0) + objects;
        let is_creator = holder.role == lanternfall_model::Role::Creator;
        if (is_creator && own > OBJECTS_PER_CREATOR) || counts.values().sum::<usize>() + objects > OBJECTS {
            return Err(Code::Overloaded.because("too many watches, log streams and bulk loads are open on this node"));
        }
        counts.insert(holder.clone(), own);
        Ok(Place { streams: Streams(self.0.clone()), holder: holder.clone(), objects })
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        let mut counts = self.streams.0.lock().expect("no holder of the lock panics");
        if let Some(own) = counts.remove(&self.holder).filter(|own| *own > self.objects) {
            counts.insert(self.holder.clone(), own - self.objects);
        }
    }
}

pub fn event(name: &str, data: &impl Serialize) -> Event {
    Event::default().event(name).json_data(data).expect("the data has a JSON form")
}

/// Sends `events` until the caller leaves or its token is revoked.
pub fn respond(caller: &Caller, place: Place, events: impl Stream<Item = Event> + Send + 'static) -> Response {
    let (tokens, token_id) = (caller.gateway.config.tokens.clone(), caller.token_id);
    let is_valid = move || !tokens.is_revoked(token_id);
    let events = events.take_until(until_false(is_valid.clone())).take_while(move |_| {
        let _held = &place;
        ready(is_valid())
    });
    Sse::new(events.map(Ok::<_, Infallible>)).keep_alive(KeepAlive::default()).into_response()
}

async fn until_false(is_valid: impl Fn() -> bool) {
    while is_valid() {
        tokio::time::sleep(IDLE_TOKEN_CHECK).await;
    }
}

/// The updates as events, leaving out views up to version `shown`.
fn events(following: Following, holder: Principal, shown: Option<u64>) -> impl Stream<Item = Event> {
    let updates = stream::unfold(following, async |mut following| Some((following.next().await, following)));
    updates.filter_map(move |update| {
        ready(match update {
            Ok(Update::View { version, .. }) if Some(version) <= shown => None,
            Ok(Update::View { object: Some(view), .. }) => Some(event("view", &visible_to(&holder, (*view).clone()))),
            Ok(Update::View { id, version, .. }) => {
                Some(event("view", &json!({ "id": id, "version": version, "deleted": true })))
            }
            Ok(Update::Emit { id, name, data }) => {
                Some(event("emit", &json!({ "id": id, "name": name, "data": data })))
            }
            Ok(Update::Missed { id }) => Some(event("missed", &json!({ "id": id }))),
            Err(error) => Some(event("error", &json!({ "error": error }))),
        })
    })
}

pub async fn one(caller: Caller, Path(id): Path<Id>) -> Answer {
    let id = id.checked()?;
    let place = caller.gateway.streams.enter(&caller.holder, 1)?;
    let following = caller.gateway.client.follow(id);
    // The node's shared view may lag what the caller has just written, so the stream starts with a fresh one.
    let view = visible_to(&caller.holder, read_fresh(&caller, id).await?);
    let later = events(following, caller.holder.clone(), Some(view.version));
    Ok(respond(&caller, place, stream::iter([event("view", &view)]).chain(later)))
}

#[derive(Deserialize)]
pub struct Ids {
    ids: String,
}

pub async fn many(caller: Caller, Query(Ids { ids }): Query<Ids>) -> Answer {
    let ids: Vec<Name> = ids.split(',').map(Name::from).collect();
    check_ids(&ids)?;
    let place = caller.gateway.streams.enter(&caller.holder, ids.len())?;
    let following = caller.gateway.client.follow(&ids[0]);
    ids.iter().for_each(|id| following.add(id));
    Ok(respond(&caller, place, events(following, caller.holder.clone(), None)))
}
