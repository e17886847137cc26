//! The routes that suspend and resume creators, and list their objects.

use crate::caller::{Caller, unexpected};
use crate::failure::Answer;
use axum::Json;
use axum::body::Body;
use axum::extract::{Path, Query};
use lanternfall_model::creators::{Cursor, ObjectQuery, check_bannable};
use lanternfall_model::protocol::{Admin, Op, Reply};
use lanternfall_model::{MAP_OBJECT, Name, Role, check_name, limits};
use serde::Deserialize;
use serde_json::{Value, json};
use std::time::{Duration, Instant};

/// A page goes on to further shards for this long, so that a creator with few objects needs few requests.
const PAGE_TIME: Duration = Duration::from_millis(200);

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Order {
    suspended: bool,
}

#[derive(Deserialize)]
pub struct After {
    #[serde(default)]
    after: Name,
}

pub async fn set(caller: Caller, Path(name): Path<Name>, body: Body) -> Answer {
    caller.require(Role::Operator, "suspend or resume creators")?;
    check_bannable(&name)?;
    let Order { suspended } = caller.json(body).await?;
    let order = Op::Admin(Box::new(Admin::Ban { creator: name.clone(), is_banned: suspended }));
    caller.change(MAP_OBJECT, order, |_| Some(json!({ "name": name, "suspended": suspended }))).await
}

pub async fn suspended(caller: Caller, Query(After { after }): Query<After>) -> Answer<Json<Value>> {
    caller.require(Role::Operator, "list suspended creators")?;
    match caller.read(MAP_OBJECT, Op::Admin(Box::new(Admin::Bans { after }))).await? {
        Reply::Ids(names) => Ok(Json(json!({ "next": names.get(limits::LIST_PAGE - 1), "suspended": names }))),
        _ => Err(unexpected().into()),
    }
}

pub async fn objects(
    caller: Caller,
    Path(creator): Path<Name>,
    Query(After { after }): Query<After>,
) -> Answer<Json<Value>> {
    caller.require(Role::Creator, "list a creator's objects")?;
    check_name("creator", &creator)?;
    let mut next = Some(if after.is_empty() { Cursor::default() } else { after.parse()? });
    let (mut ids, began) = (Vec::new(), Instant::now());
    while let Some(after) = next {
        let address = after.address(&*caller.gateway.map().await?);
        let query = Op::Objects(Box::new(ObjectQuery { creator: creator.clone(), after }));
        let Reply::Objects(page) = caller.read(&address, query).await? else { return Err(unexpected().into()) };
        ids.extend(page.ids);
        next = page.next;
        if ids.len() >= limits::LIST_PAGE || began.elapsed() >= PAGE_TIME {
            break;
        }
    }
    Ok(Json(json!({ "ids": ids, "next": next.map(|next| next.to_string()) })))
}
