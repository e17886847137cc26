//! The routes for objects. `lanternfall_api` reads their bodies, and shapes their answers.

use crate::caller::{Caller, unexpected};
use crate::failure::Answer;
use crate::keys;
use axum::Json;
use axum::body::Body;
use axum::extract::{Path, Query};
use axum::http::Uri;
use axum::response::IntoResponse;
use lanternfall_api::objects::{self, Bound, is_owners_answer};
use lanternfall_api::routes::Parse;
use lanternfall_api::{Order, Parts, Repetition};
use lanternfall_model::protocol::{ObjectView, Op, Reply};
use lanternfall_model::{Error, Name, check_id};
use serde::Deserialize;
use serde_json::{Value, json};

/// A well-formed object id. The runtime's own objects have ids that are not, so they stay out of reach.
#[derive(Deserialize)]
pub struct Id(pub Name);

impl Id {
    pub fn checked(&self) -> Result<&str, Error> {
        check_id(&self.0).map(|()| &*self.0)
    }
}

/// Serves a route that becomes one request to an owner.
pub async fn plain(parse: Parse, caller: Caller, names: &[Name], uri: &Uri, body: Body) -> Answer {
    let Order { object, op, stay, repetition, show } = parse(Parts { names, uri, body: &caller.body(body).await? })?;
    let caller = caller.in_stay(stay);
    match repetition {
        Repetition::Keyed => caller.change(&object, op, show).await,
        Repetition::Harmless => Ok(Json(show(caller.read(&object, op).await?).ok_or_else(unexpected)?).into_response()),
    }
}

pub async fn read_fresh(caller: &Caller, id: &str) -> Result<ObjectView, Error> {
    match caller.read(id, Op::Get { items: true }).await? {
        Reply::Object(view) => Ok(*view),
        _ => Err(unexpected()),
    }
}

pub async fn get(caller: Caller, Path(id): Path<Id>, Query(bound): Query<Bound>) -> Answer<Json<ObjectView>> {
    Ok(Json(view(&caller, id.checked()?, bound).await?))
}

pub async fn view(caller: &Caller, id: &str, bound: Bound) -> Result<ObjectView, Error> {
    let view = match bound.peek(&caller.holder, id, caller.timeout_ms()) {
        Some(peek) => caller.client().peek(peek).await?,
        None => read_fresh(caller, id).await?,
    };
    bound.show(&caller.holder, view)
}

pub async fn key(caller: Caller, Path(id): Path<Id>) -> Answer<Json<Value>> {
    Ok(Json(brief_key(&caller, id.checked()?).await?))
}

/// A key for a later change. The read is only the way to learn the time on the object's shard.
pub async fn brief_key(caller: &Caller, id: &str) -> Result<Value, Error> {
    let read = caller.call(id, Op::Get { items: false });
    // A key bears the time of its session's last answer from that shard, so one must have just come.
    let began = std::time::Instant::now();
    caller.ask(read.clone()).await.err().filter(|error| !is_owners_answer(error)).map_or(Ok(()), Err)?;
    match caller.gateway.sessions.ask(caller.holder.role, read.timeout_ms(caller.left_ms(began)), true).await {
        (Err(error), _) if !is_owners_answer(&error) => Err(error),
        (_, key) => Ok(json!({ "key": keys::format(&key.ok_or_else(unexpected)?) })),
    }
}

pub async fn owner(caller: Caller, Path(id): Path<Id>) -> Answer<Json<Value>> {
    let (id, client) = (id.checked()?, caller.client().with_timeout(caller.timeout()));
    let node = client.owner(id).await?;
    Ok(Json(objects::show_owner(&*caller.gateway.map().await?, id, node)))
}

pub async fn announce(caller: Caller, Path(names): Path<Vec<Name>>, uri: Uri, body: Body) -> Answer<Json<Value>> {
    let body = caller.body(body).await?;
    let (region, ids) = objects::announcement(&caller.holder, Parts { names: &names, uri: &uri, body: &body })?;
    caller.client().announce(region, ids);
    Ok(Json(json!({})))
}
