//! The routes for an object's list of failed sends, timers and watches.

use crate::caller::{Caller, unexpected};
use crate::failure::Answer;
use crate::objects::Id;
use axum::Json;
use axum::extract::{Path, Query};
use lanternfall_model::deliveries::{FailedOp, Failures};
use lanternfall_model::protocol::{Op, Reply};
use serde::Deserialize;
use serde_json::json;

#[derive(Deserialize)]
pub struct Picked {
    id: Id,
    number: Option<u64>,
}

#[derive(Deserialize)]
pub struct Span {
    before: Option<u64>,
    through: Option<u64>,
}

pub async fn list(caller: Caller, Path(id): Path<Id>, Query(span): Query<Span>) -> Answer<Json<Failures>> {
    match caller.read(id.checked()?, Op::Failed(span.before.map_or(FailedOp::List, FailedOp::ListBefore))).await? {
        Reply::Failed(failures) => Ok(Json(*failures)),
        _ => Err(unexpected().into()),
    }
}

pub async fn retry(caller: Caller, Path(Picked { id, number }): Path<Picked>, Query(span): Query<Span>) -> Answer {
    let all = FailedOp::RetryThrough(span.through.unwrap_or(u64::MAX));
    change(caller, id, if number.is_some() { FailedOp::Retry(number) } else { all }).await
}

pub async fn clear(caller: Caller, Path(Picked { id, number }): Path<Picked>, Query(span): Query<Span>) -> Answer {
    let all = FailedOp::ClearThrough(span.through.unwrap_or(u64::MAX));
    change(caller, id, if number.is_some() { FailedOp::Clear(number) } else { all }).await
}

async fn change(caller: Caller, id: Id, op: FailedOp) -> Answer {
    let show = |reply| match reply {
        Reply::CountOfAll { count, last } => Some(json!({ "count": count, "last": last })),
        reply => Some(json!({ "count": reply.count()? })),
    };
    caller.change(id.checked()?, Op::Failed(op), show).await
}
