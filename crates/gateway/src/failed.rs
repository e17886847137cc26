//! The routes for an object's list of failed sends, timers and watches.

use crate::caller::{Caller, unexpected};
use crate::failure::Answer;
use crate::objects::Id;
use axum::Json;
use axum::extract::Path;
use lanternfall_model::deliveries::{FailedOp, Failures};
use lanternfall_model::protocol::{Op, Reply};
use serde::Deserialize;
use serde_json::json;

#[derive(Deserialize)]
pub struct Picked {
    id: Id,
    number: Option<u64>,
}

pub async fn list(caller: Caller, Path(id): Path<Id>) -> Answer<Json<Failures>> {
    match caller.read(id.checked()?, Op::Failed(FailedOp::List)).await? {
        Reply::Failed(failures) => Ok(Json(*failures)),
        _ => Err(unexpected().into()),
    }
}

pub async fn retry(caller: Caller, Path(Picked { id, number }): Path<Picked>) -> Answer {
    change(caller, id, FailedOp::Retry(number)).await
}

pub async fn clear(caller: Caller, Path(Picked { id, number }): Path<Picked>) -> Answer {
    change(caller, id, FailedOp::Clear(number)).await
}

async fn change(caller: Caller, id: Id, op: FailedOp) -> Answer {
    let show = |reply: Reply| Some(json!({ "count": reply.count()? }));
    caller.change(id.checked()?, Op::Failed(op), show).await
}
