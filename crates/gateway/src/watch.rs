//! Views and emits as server-sent events. A node follows each object once, however many callers watch it.

use crate::caller::Caller;
use crate::failure::Answer;
use crate::objects::{Id, Ids, check_ids, read_fresh, visible_to};
use crate::views::Views;
use axum::body::Body;
use axum::extract::{Path, Query};
use axum::http::HeaderMap;
use axum::response::sse::{Event, KeepAlive, Sse};
use axum::response::{IntoResponse, Response};
use futures_util::{Stream, StreamExt, stream};
use lanternfall_client::Update;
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
/// Lets both ends notice soon that the other has gone.
const KEEP_ALIVE: Duration = Duration::from_secs(1);

/// Counts what open streams follow, so that one creator cannot use up the node's room.
#[derive(Default)]
pub struct Streams(Arc<Mutex<Map<Principal, usize>>>);

pub struct Place {
    streams: Streams,
    holder: Principal,
    objects: usize,
}

impl Streams {
    pub fn objects(&self) -> usize {
        self.0.lock().expect("no holder of the lock panics").values().sum()
    }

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
    Sse::new(events.map(Ok::<_, Infallible>)).keep_alive(KeepAlive::new().interval(KEEP_ALIVE)).into_response()
}

async fn until_false(is_valid: impl Fn() -> bool) {
    while is_valid() {
        tokio::time::sleep(IDLE_TOKEN_CHECK).await;
    }
}

fn to_event(update: Result<Update, Error>, holder: &Principal) -> Event {
    match update {
        Ok(Update::View { object: Some(view), .. }) => event("view", &visible_to(holder, Arc::unwrap_or_clone(view))),
        Ok(Update::View { id, version, .. }) => {
            event("view", &json!({ "id": id, "version": version, "deleted": true }))
        }
        Ok(Update::Emit { id, name, data }) => event("emit", &json!({ "id": id, "name": name, "data": data })),
        Ok(Update::Missed { id }) => event("missed", &json!({ "id": id })),
        Err(error) => event("error", &json!({ "error": error })),
    }
}

fn start(caller: &Arc<Caller>, ids: &[Name], headers: &HeaderMap) -> Result<(Place, Views), Error> {
    check_ids(ids)?;
    if ids.is_empty() {
        return Err(Code::Invalid.because("a watch needs at least one id"));
    }
    let place = caller.gateway.streams.enter(&caller.holder, ids.len())?;
    Ok((place, Views::follow(caller.clone(), ids, headers.contains_key("last-event-id"))))
}

fn respond_with_views(caller: &Caller, (place, views): (Place, Views)) -> Response {
    let holder = caller.holder.clone();
    let updates = stream::unfold(views, async |mut views| Some((views.next().await, views)));
    // With an id, an `EventSource` says by itself when it is reconnecting.
    let with_id = |(at, event): (usize, Event)| if at == 0 { event.id("1") } else { event };
    respond(caller, place, updates.map(move |update| to_event(update, &holder)).enumerate().map(with_id))
}

pub async fn one(caller: Caller, Path(id): Path<Id>, headers: HeaderMap) -> Answer {
    let (caller, id) = (Arc::new(caller), Name::from(id.checked()?));
    let (place, mut views) = start(&caller, std::slice::from_ref(&id), &headers)?;
    match read_fresh(&caller, &id).await {
        Ok(view) => views.settle(id, Some(view)),
        // It was deleted while the caller was away, and the stream will say so.
        Err(error) if error.code == Code::NotFound && headers.contains_key("last-event-id") => {}
        Err(error) => Err(error)?,
    }
    Ok(respond_with_views(&caller, (place, views)))
}

#[derive(Deserialize)]
pub struct IdsInQuery {
    ids: String,
}

pub async fn many(caller: Caller, Query(IdsInQuery { ids }): Query<IdsInQuery>, headers: HeaderMap) -> Answer {
    let (caller, ids) = (Arc::new(caller), Vec::from_iter(ids.split(',').map(Name::from)));
    Ok(respond_with_views(&caller, start(&caller, &ids, &headers)?))
}

/// For more ids than a URL can hold.
pub async fn many_in_body(caller: Caller, headers: HeaderMap, body: Body) -> Answer {
    let Ids { ids } = caller.json(body).await?;
    let caller = Arc::new(caller.without_body());
    Ok(respond_with_views(&caller, start(&caller, &ids, &headers)?))
}
