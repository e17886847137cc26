//! Views and emits as server-sent events. A node follows each object once, however many callers watch it.

use crate::caller::Caller;
use crate::failure::Answer;
use crate::objects::{Id, Ids, check_ids, checked_region, read_fresh, visible_to};
use crate::streams::{Place, Streams, event, respond};
use crate::views::Views;
use axum::body::{Body, Bytes};
use axum::extract::{Path, Query};
use axum::http::HeaderMap;
use axum::response::Response;
use futures_util::{StreamExt, stream};
use lanternfall_client::{RegionUpdate, Update};
use lanternfall_model::items::SentInventories;
use lanternfall_model::protocol::ObjectView;
use lanternfall_model::{Code, Error, Name, Principal};
use serde::{Deserialize, Serialize};
use serde_json::json;
use std::sync::Arc;

/// A region's stream takes as much of a node's room as this many watched objects.
const REGION_OBJECTS: usize = 100;

#[derive(Deserialize)]
pub struct Form {
    #[serde(default)]
    items: ItemsForm,
}

/// Programs that were written for a release expect every item in every view, so `Changed` must be asked for. It saves
/// 135 KB a view at 5,000 kinds (journal/changed-items.md), and any reader that keeps the last inventory should use it.
#[derive(Default, Deserialize, PartialEq)]
#[serde(rename_all = "snake_case")]
enum ItemsForm {
    #[default]
    All,
    Changed,
}

impl Form {
    /// The event for a view with `changed_items` in place of `items`, unless the view must go whole.
    fn short_event(&self, sent: &mut SentInventories, holder: &Principal, view: &ObjectView) -> Option<Bytes> {
        let mut items = (self.items == ItemsForm::Changed).then(|| view.items.clone())?;
        sent.shorten(&view.id, view.version, &mut items)?;
        let mut short = json!(visible_to(holder, ObjectView { items, ..view.clone() }));
        short["changed_items"] = short.as_object_mut()?.remove("items")?;
        Some(event("view", &short))
    }
}

fn to_event(
    update: Result<Update, Error>,
    holder: &Principal,
    streams: &Streams,
    (form, sent): (&Form, &mut SentInventories),
) -> Bytes {
    match update {
        Ok(Update::View { object: Some(view), .. }) => {
            form.short_event(sent, holder, &view).unwrap_or_else(|| streams.view_event(holder, &view))
        }
        Ok(Update::View { id, version, .. }) => {
            sent.forget(&id);
            event("view", &json!({ "id": id, "version": version, "deleted": true }))
        }
        Ok(Update::Emit { id, name, data }) => event("emit", &json!({ "id": id, "name": name, "data": data })),
        Ok(Update::Missed { id }) => event("missed", &json!({ "id": id })),
        Err(error) => event("error", &json!({ "error": error })),
    }
}

fn start(caller: &Arc<Caller>, ids: &[Name], headers: &HeaderMap) -> Result<(Place, Views), Error> {
    check_ids(ids)?;
    ids.iter().try_for_each(|id| caller.holder.check_follow(id))?;
    if ids.is_empty() {
        return Err(Code::Invalid.because("a watch needs at least one id"));
    }
    caller.gateway.reach.check()?;
    let place = caller.gateway.streams.enter(&caller.holder, ids.len())?;
    Ok((place, Views::follow(caller.clone(), ids, headers.contains_key("last-event-id"))))
}

fn respond_with_views(caller: &Caller, (place, views): (Place, Views), form: Form) -> Response {
    let mut sent = SentInventories::default();
    let (holder, streams) = (caller.holder.clone(), caller.gateway.streams.clone());
    let updates = stream::unfold(views, async |mut views| Some((views.next().await, views)));
    // With an id, an `EventSource` says by itself when it is reconnecting. It goes in the first event, before the blank line.
    let with_id = |(at, text): (usize, Bytes)| match at {
        0 => [&text[..text.len() - 1], b"id: 1\n\n"].concat().into(),
        _ => text,
    };
    respond(
        caller,
        place,
        updates.map(move |update| to_event(update, &holder, &streams, (&form, &mut sent))).enumerate().map(with_id),
    )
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

#[derive(Deserialize)]
pub struct IdsInQuery {
    ids: String,
}

pub async fn many(
    caller: Caller,
    Query(IdsInQuery { ids }): Query<IdsInQuery>,
    Query(form): Query<Form>,
    headers: HeaderMap,
) -> Answer {
    let (caller, ids) = (Arc::new(caller), Vec::from_iter(ids.split(',').map(Name::from)));
    Ok(respond_with_views(&caller, start(&caller, &ids, &headers)?, form))
}

/// For more ids than a URL can hold.
pub async fn many_in_body(caller: Caller, Query(form): Query<Form>, headers: HeaderMap, body: Body) -> Answer {
    let Ids { ids } = caller.json(body).await?;
    let caller = Arc::new(caller.without_body());
    Ok(respond_with_views(&caller, start(&caller, &ids, &headers)?, form))
}

/// Each caller has a stream of its own from the owner, which leaves out what that caller may not see.
pub async fn region(caller: Caller, Path(region): Path<Id>, Query(form): Query<Form>) -> Answer {
    let region = checked_region(&region)?;
    caller.gateway.reach.check()?;
    let place = caller.gateway.streams.enter(&caller.holder, REGION_OBJECTS)?;
    let mut updates = caller.client().follow_region_for(region, Some(caller.holder.clone()));
    // A refusal is the first news, and should be the answer's status.
    let first = tokio::time::timeout(caller.timeout(), updates.next()).await;
    let first = first.map_err(|_| Code::Refused.because(format!("the owner of {region} could not be reached")))??;
    let first = (Ok(first), updates.life());
    let rest = stream::unfold(Some(updates), async |updates| {
        let mut updates = updates?;
        let update = updates.next().await;
        let goes_on = update.is_ok();
        Some(((update, updates.life()), goes_on.then_some(updates)))
    });
    let (holder, mut sent) = (caller.holder.clone(), SentInventories::default());
    let events = stream::iter([first]).chain(rest).map(move |(update, life)| match update {
        Ok(update) => {
            match &update {
                // A spawn is its object's first view, so it is noted and goes whole.
                RegionUpdate::Spawn(view) | RegionUpdate::View(view) => {
                    if let Some(short) = form.short_event(&mut sent, &holder, view) {
                        return short;
                    }
                }
                RegionUpdate::Delete { id } => sent.forget(id),
                _ => {}
            }
            let (name, data) = update.to_json();
            match life {
                Some(life) => event(name, &Spawned { view: data, life }),
                None => event(name, &data),
            }
        }
        Err(error) => event("error", &json!({ "error": error })),
    });
    Ok(respond(&caller, place, events))
}

#[derive(Serialize)]
struct Spawned<View> {
    #[serde(flatten)]
    view: View,
    life: u32,
}
