//! Where an avatar is: logins, handovers and logouts.

use crate::{Order, Parsed, Parts};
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

pub fn place(parts: Parts) -> Parsed {
    let (id, PlacingBody { region, from, stay }) = (parts.id()?, parts.json()?);
    let region = region.ok_or_else(|| Code::Invalid.because("give a region, or null to log the avatar out"))?;
    Ok(Order::change(id, Op::Place(Box::new(Placing { region, from })), show).in_stay(stay))
}

pub fn stay(parts: Parts) -> Parsed {
    Ok(Order::read(parts.id()?, Op::Stay, show))
}
