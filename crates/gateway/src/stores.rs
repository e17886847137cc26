//! The routes that read an object's stores. Only its script changes them.

use crate::caller::{Caller, unexpected};
use crate::failure::Answer;
use crate::objects::{Id, page_size};
use axum::Json;
use axum::extract::{Path, Query};
use lanternfall_model::protocol::{Op, Reply};
use lanternfall_model::stores::{Found, StoreQuery};
use lanternfall_model::{Code, Name, Packed, limits::STORE_PAGE};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Listing {
    after: Option<Name>,
    limit: Option<u32>,
    top: Option<u32>,
    /// Any request may have it, and `Caller` reads it.
    #[serde(rename = "timeout_ms")]
    _timeout_ms: Option<u64>,
}

#[derive(Serialize)]
struct Entry {
    key: Name,
    value: Packed,
}

#[derive(Serialize)]
pub struct Entries {
    entries: Vec<Entry>,
    next: Option<Name>,
    count: u64,
    version: u64,
}

#[derive(Serialize)]
pub struct Stored {
    value: Packed,
    version: u64,
}

/// With the count and the version.
async fn read(caller: &Caller, id: &Id, op: Op) -> Answer<(Found, u64, u64)> {
    let Reply::Stored { found, count, version } = caller.read(id.checked()?, op).await? else { Err(unexpected())? };
    Ok((*found, count, version))
}

pub async fn names(caller: Caller, Path(id): Path<Id>) -> Answer<Json<Value>> {
    let (Found::Entries(sizes), ..) = read(&caller, &id, Op::Stores).await? else { Err(unexpected())? };
    let stores: Vec<_> = sizes.iter().map(|(name, count)| json!({ "name": name, "count": count })).collect();
    Ok(Json(json!({ "stores": stores })))
}

pub async fn list(
    caller: Caller,
    Path((id, store)): Path<(Id, Name)>,
    Query(Listing { after, limit, top, .. }): Query<Listing>,
) -> Answer<Json<Entries>> {
    if top.is_some() && (after.is_some() || limit.is_some()) {
        Err(Code::Invalid.because("top cannot go with after or limit"))?;
    }
    let limit = page_size(top.or(limit), STORE_PAGE as u32)? as usize;
    let query = top.map_or(StoreQuery::Page { after: after.unwrap_or_default(), limit }, |_| StoreQuery::Top(limit));
    let answer = read(&caller, &id, Op::Store(Box::new((store, query)))).await?;
    let (Found::Entries(entries), count, version) = answer else { Err(unexpected())? };
    let next = entries.last().filter(|_| top.is_none() && entries.len() == limit).map(|(key, _)| key.clone());
    let entries = entries.into_iter().map(|(key, value)| Entry { key, value }).collect();
    Ok(Json(Entries { entries, next, count, version }))
}

pub async fn get(caller: Caller, Path((id, store, key)): Path<(Id, Name, Name)>) -> Answer<Json<Stored>> {
    match read(&caller, &id, Op::Store(Box::new((store, StoreQuery::Get(key))))).await? {
        (Found::Value(value), _, version) => Ok(Json(Stored { value, version })),
        _ => Err(unexpected().into()),
    }
}
