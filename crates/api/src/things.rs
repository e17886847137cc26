//! The routes that place and pack things.

use crate::{Order, Parsed, Parts};
use lanternfall_model::protocol::Reply;
use lanternfall_model::things::{Packing, Placement};
use lanternfall_model::{Name, Packed, whole};
use serde::Deserialize;
use serde_json::json;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct PlaceBody {
    avatar: Name,
    item: Name,
    region: Option<Name>,
    #[serde(default)]
    state: Packed,
    #[serde(default, deserialize_with = "whole::optional")]
    stay: Option<u64>,
}

pub fn place(parts: Parts) -> Parsed {
    let PlaceBody { avatar, item, region, state, stay } = parts.json()?;
    let (id, op) = Placement::request(&avatar, &item, region.as_deref(), state)?;
    let shown_id = id.clone();
    let show = move |reply| {
        let Reply::Version(version) = reply else { return None };
        Some(json!({ "id": shown_id, "version": version }))
    };
    Ok(Order::change(&id, op, show).in_stay(stay))
}

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct PackBody {
    to: Option<Name>,
    #[serde(deserialize_with = "whole::optional")]
    stay: Option<u64>,
}

pub fn pack(parts: Parts) -> Parsed {
    let (id, PackBody { to, stay }) = (parts.id()?, parts.json()?);
    let show = |reply| {
        let Reply::Result { result: item, .. } = reply else { return None };
        Some(json!({ "item": item }))
    };
    Ok(Order::change(id, Packing::request(to), show).in_stay(stay))
}
