//! Views and emits as server-sent events. A node follows each object once, however many callers watch it.

use crate::caller::Caller;
use crate::failure::Answer;
use crate::objects::{Id, read_fresh};
use crate::streams::{Place, Streams, event, respond};
use crate::views::Views;
use axum::body::{Body, Bytes};
use axum::extract::{Path, Query};
use axum::http::HeaderMap;
use axum::response::Response;
use futures_util::{StreamExt, stream};
use lanternfall_api::watch::{Form, IdsInQuery, Narrator, Writer, check_watch};
use lanternfall_api::{checked_region, objects::Ids};
use lanternfall_model::protocol::ObjectView;
use lanternfall_model::{Code, Error, Name, Principal};
use serde::Serialize;
use serde_json::json;
use std::sync::Arc;

/// A region's stream takes as much of a node's room as this many watched objects.
const REGION_OBJECTS: usize = 100;

impl Writer for Streams {
    type Text = Bytes;

    fn event(&self, name: &str, data: &impl Serialize) -> Bytes {
        event(name, data)
    }

    fn cursor(&self, cursor: &str) -> Bytes {
        with_id(&event("cursor", &json!({ "cursor": cursor })), cursor)
    }

    fn whole_view(&self, holder: &Principal, view: &ObjectView) -> Bytes {
        self.view_event(holder, view)
    }
}

/// The id goes before the event's blank line.
fn with_id(event: &[u8], id: &str) -> Bytes {
    [&event[..event.len() - 1], b"id: ", id.as_bytes(), b"\n\n"].concat().into()
}

fn narrator(caller: &Caller, form: Form) -> Narrator<Streams> {
    Narrator::new(caller.gateway.streams.clone(), caller.holder.clone(), &form)
}

fn error_event(error: Error) -> Bytes {
    event("error", &json!({ "error": error }))
}

fn start(caller: &Arc<Caller>, ids: &[Name], headers: &HeaderMap) -> Result<(Place, Views), Error> {
    check_watch(&caller.holder, ids)?;
    caller.gateway.reach.check()?;
    let place = caller.gateway.streams.enter(&caller.holder, ids.len())?;
    Ok((place, Views::follow(caller.clone(), ids, headers.contains_key("last-event-id"))?))
}

fn respond_with_views(caller: &Caller, (place, views): (Place, Views), form: Form) -> Response {
    let mut narrator = narrator(caller, form);
    let updates = stream::unfold(views, async |mut views| Some((views.next().await, views)));
    // With an id, an `EventSource` says by itself when it is reconnecting.
    let with_id = |(at, text): (usize, Bytes)| if at == 0 { with_id(&text, "1") } else { text };
    let events = updates.map(move |update| update.map_or_else(error_event, |update| narrator.of_object(update)));
    respond(caller, place, events.enumerate().map(with_id))
}

pub async fn one(caller: Caller, Path(id): Path<Id>, Query(form): Query<Form>, headers: HeaderMap) -> Answer {
    let (caller, id) = (Arc::new(caller), Name::from(id.checked()?));
    let (place, views) = start(&caller, std::slice::from_ref(&id), &headers)?;
    // This read only decides the status. It may pass the follow, so emits could be lost after its view.
    match read_fresh(&caller, &id).await {
        Ok(_) => {}
        // It was deleted while the caller was away, and the stream will say so.
        Err(error) if error.code == Code::NotFound && headers.contains_key("last-event-id") => {}
        Err(error) => Err(error)?,
    }
    Ok(respond_with_views(&caller, (place, views), form))
}

pub async fn many(
    caller: Caller,
    Query(ids): Query<IdsInQuery>,
    Query(form): Query<Form>,
    headers: HeaderMap,
) -> Answer {
    let (caller, ids) = (Arc::new(caller), ids.split());
    Ok(respond_with_views(&caller, start(&caller, &ids, &headers)?, form))
}

/// For more ids than a URL can hold.
pub async fn many_in_body(caller: Caller, Query(form): Query<Form>, headers: HeaderMap, body: Body) -> Answer {
    let Ids { ids } = caller.json(body).await?;
    let caller = Arc::new(caller.without_body());
    Ok(respond_with_views(&caller, start(&caller, &ids, &headers)?, form))
}

/// Each caller has a stream of its own from the owner, which leaves out what that caller may not see.
pub async fn region(caller: Caller, Path(region): Path<Name>, Query(form): Query<Form>, headers: HeaderMap) -> Answer {
    let region = checked_region(&region)?;
    caller.gateway.reach.check()?;
    let place = caller.gateway.streams.enter(&caller.holder, REGION_OBJECTS)?;
    let last_event = headers.get("last-event-id").and_then(|id| id.to_str().ok());
    let mut updates =
        form.follow_region(&caller.client_for_stream()?, region, Some(caller.holder.clone()), last_event)?;
    // A refusal is the first news, and should be the answer's status.
    let first = tokio::time::timeout(caller.timeout(), updates.next_news()).await;
    let first = first.map_err(|_| Code::Refused.because(format!("the owner of {region} could not be reached")))??;
    let first = (Ok(first), updates.life());
    let rest = stream::unfold(Some(updates), async |updates| {
        let mut updates = updates?;
        let update = updates.next_news().await;
        let goes_on = update.is_ok();
        Some(((update, updates.life()), goes_on.then_some(updates)))
    });
    let mut narrator = narrator(&caller, form);
    let events = stream::iter([first]).chain(rest);
    let events = events.map(move |(update, life)| update.map_or_else(error_event, |it| narrator.of_region(it, life)));
    Ok(respond(&caller, place, events))
}
