//! Views and emits as server-sent events. A node follows each object once, however many callers watch it.

use crate::caller::Caller;
use crate::failure::Answer;
use crate::objects::{Id, Ids, check_ids, read_fresh};
use crate::streams::{Place, Streams, event, respond};
use crate::views::{Views, update_of};
use axum::body::{Body, Bytes};
use axum::extract::{Path, Query};
use axum::http::HeaderMap;
use axum::response::Response;
use futures_util::{StreamExt, stream};
use lanternfall_client::Update;
use lanternfall_model::{Code, Error, Name, Principal};
use serde::Deserialize;
use serde_json::json;
use std::sync::Arc;

fn to_event(update: Result<Update, Error>, holder: &Principal, streams: &Streams) -> Bytes {
    match update {
        Ok(Update::View { object: Some(view), .. }) => streams.view_event(holder, &view),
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
    caller.gateway.reach.check()?;
    let place = caller.gateway.streams.enter(&caller.holder, ids.len())?;
    Ok((place, Views::follow(caller.clone(), ids, headers.contains_key("last-event-id"))))
}

fn respond_with_views(caller: &Caller, (place, views): (Place, Views)) -> Response {
    let (holder, streams) = (caller.holder.clone(), caller.gateway.streams.clone());
    let updates = stream::unfold(views, async |mut views| Some((views.next().await, views)));
    // With an id, an `EventSource` says by itself when it is reconnecting. It goes in the first event, before the blank line.
    let with_id = |(at, text): (usize, Bytes)| match at {
        0 => [&text[..text.len() - 1], b"id: 1\n\n"].concat().into(),
        _ => text,
    };
    respond(caller, place, updates.map(move |update| to_event(update, &holder, &streams)).enumerate().map(with_id))
}

pub async fn one(caller: Caller, Path(id): Path<Id>, headers: HeaderMap) -> Answer {
    let (caller, id) = (Arc::new(caller), Name::from(id.checked()?));
    let (place, mut views) = start(&caller, std::slice::from_ref(&id), &headers)?;
    match read_fresh(&caller, &id).await {
        Ok(view) => views.settle(update_of(view)),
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
