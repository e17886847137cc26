//! A creator's feed of kept emits.

use crate::caller::{Caller, unexpected};
use crate::failure::Answer;
use axum::Json;
use axum::extract::Query;
use lanternfall_api::page_size;
use lanternfall_model::messages::{KeyedPage, feed_id};
use lanternfall_model::{Name, limits};
use serde::Deserialize;

#[derive(Deserialize)]
pub struct Wanted {
    after: Option<u64>,
    limit: Option<u32>,
    creator: Option<Name>,
}

pub async fn page(caller: Caller, Query(Wanted { after, limit, creator }): Query<Wanted>) -> Answer<Json<KeyedPage>> {
    let creator = creator.as_deref().or(caller.holder.creator()).unwrap_or(&caller.holder.name);
    let limit = page_size(limit, limits::LIST_PAGE as u32)?;
    let reply = caller.read(&feed_id(creator), KeyedPage::request(after, limit)).await?;
    Ok(Json(KeyedPage::of(reply).ok_or_else(unexpected)?))
}
