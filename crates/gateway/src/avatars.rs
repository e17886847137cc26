//! Where an avatar is: logins, handovers and logouts.

use crate::caller::{Caller, unexpected};
use crate::failure::Answer;
use crate::objects::Id;
use axum::Json;
use axum::body::Body;
use axum::extract::Path;
use lanternfall_model::presence::{Placing, given};
use lanternfall_model::protocol::{Op, Reply};
use lanternfall_model::{Code, Name, whole};
use serde::Deserialize;
use serde_json::{Value, json};

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct PlacingBody {
    #[serde(deserialize_with = "given")]
    region: Option<Option<Name>>,
    #[serde(deserialize_with = "given")]
    from: Option<Option<Name>>,
    #[serde(deserialize_with = "whole::optional")]
    stay: Option<u64>,
}

fn show(reply: Reply) -> Option<Value> {
    let Reply::Stay(stay) = reply else { return None };
    let (region, number) = stay.map(|stay| (stay.region, stay.number)).unzip();
    Some(json!({ "region": region, "stay": number }))
}

pub async fn place(caller: Caller, Path(id): Path<Id>, body: Body) -> Answer {
    let (id, PlacingBody { region, from, stay }) = (id.checked()?, caller.json(body).await?);
    let region = region.ok_or_else(|| Code::Invalid.because("give a region, or null to log the avatar out"))?;
    caller.in_stay(stay).change(id, Op::Place(Box::new(Placing { region, from })), show).await
}

pub async fn stay(caller: Caller, Path(id): Path<Id>) -> Answer<Json<Value>> {
    Ok(Json(show(caller.read(id.checked()?, Op::Stay).await?).ok_or_else(unexpected)?))
}
