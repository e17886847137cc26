//! The routes that each become one request to an object's owner.

use crate::caller::{Caller, unexpected};
use crate::failure::Answer;
use crate::keys;
use axum::Json;
use axum::body::Body;
use axum::extract::{Path, Query};
use lanternfall_client::Peek;
use lanternfall_model::protocol::{Create, ObjectView, Op, Reply, Supply, Transfer, Write};
use lanternfall_model::{
    Cause, Code, Error, Items, Name, Offer, Packed, Principal, Role, check_id, check_name, limits, whole,
};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

/// A well-formed object id. The runtime's own objects have ids that are not, so they stay out of reach.
#[derive(Deserialize)]
pub struct Id(pub Name);

impl Id {
    pub fn checked(&self) -> Result<&str, Error> {
        check_id(&self.0).map(|()| &*self.0)
    }
}

/// The view as `holder` may see it. Peeks and follows are made as the operator, so they come with private fields.
pub fn visible_to(holder: &Principal, mut view: ObjectView) -> ObjectView {
    if !holder.controls(&view.creator) {
        view.state = view.state.public();
    }
    for table in [&mut view.state, &mut view.items.0].into_iter().filter(|table| table.is_nil()) {
        *table = Packed::EMPTY_MAP;
    }
    view
}

pub async fn read_fresh(caller: &Caller, id: &str) -> Result<ObjectView, Error> {
    match caller.read(id, Op::Get { items: true }).await? {
        Reply::Object(view) => Ok(*view),
        _ => Err(unexpected()),
    }
}

#[derive(Deserialize)]
pub struct Bound {
    max_age_ms: Option<u64>,
    min_version: Option<u64>,
}

pub async fn get(caller: Caller, Path(id): Path<Id>, Query(bound): Query<Bound>) -> Answer<Json<ObjectView>> {
    let id = id.checked()?;
    let view = match (bound.max_age_ms, bound.min_version) {
        (Some(max_age_ms @ 1..), Some(min_version)) if caller.holder.check_follow(id).is_ok() => {
            let peek = Peek::new(id, max_age_ms.try_into().unwrap_or(u32::MAX));
            caller.client().peek(Peek { min_version, timeout_ms: caller.timeout_ms(), ..peek }).await?
        }
        // The caller may have seen a newer version through another node, and only it can say which.
        _ => read_fresh(&caller, id).await?,
    };
    if Some(view.version) < bound.min_version {
        Err(Code::Stale.because(format!("{id} is at version {}, which is below min_version", view.version)))?;
    }
    Ok(Json(visible_to(&caller.holder, view)))
}

/// The body of a `PUT`, or a line of a bulk load.
#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct NewObject {
    pub id: Option<Name>,
    script: Option<Name>,
    state: Packed,
    items: Items,
    creator: Option<Name>,
}

impl NewObject {
    pub fn into_create(self) -> Create {
        let NewObject { script, state, items, creator, .. } = self;
        Create { script, state, items, creator }
    }

    pub fn into_op(self) -> Op {
        Op::Create(Box::new(self.into_create()))
    }
}

fn version_of(reply: Reply) -> Option<u64> {
    if let Reply::Version(version) = reply { Some(version) } else { None }
}

pub async fn create(caller: Caller, Path(id): Path<Id>, body: Body) -> Answer {
    let (id, new) = (id.checked()?, caller.json::<NewObject>(body).await?);
    if let Some(other) = new.id.as_ref().filter(|other| *other != id) {
        Err(Code::Invalid.because(format!("the body's id {other:?} is not the path's, {id:?}")))?;
    }
    caller.change(id, new.into_op(), |reply| Some(json!({ "id": id, "version": version_of(reply)? }))).await
}

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct Patch {
    set: Packed,
    add: Packed,
    #[serde(deserialize_with = "whole::optional")]
    if_version: Option<u64>,
    mint: Option<Items>,
    burn: Option<Items>,
    #[serde(deserialize_with = "whole::optional")]
    stay: Option<u64>,
}

pub async fn write(caller: Caller, Path(id): Path<Id>, body: Body) -> Answer {
    let (id, Patch { set, add, if_version, mint, burn, stay }) = (id.checked()?, caller.json(body).await?);
    let caller = caller.in_stay(stay);
    let write = Write { set, add, if_version };
    let op = match (mint, burn) {
        (None, None) => Op::Write(write),
        (mint, burn) => {
            Op::Supply(Box::new(Supply { write, mint: mint.unwrap_or_default(), burn: burn.unwrap_or_default() }))
        }
    };
    caller.change(id, op, |reply| Some(json!({ "version": version_of(reply)? }))).await
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct NewScript {
    script: Name,
    #[serde(default)]
    init: bool,
}

pub async fn set_script(caller: Caller, Path(id): Path<Id>, body: Body) -> Answer {
    let (id, NewScript { script, init }) = (id.checked()?, caller.json(body).await?);
    caller.change(id, Op::SetScript { script, init }, |reply| Some(json!({ "version": version_of(reply)? }))).await
}

pub async fn delete(caller: Caller, Path(id): Path<Id>) -> Answer {
    caller.change(id.checked()?, Op::Delete, |_| Some(json!({}))).await
}

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct EventBody {
    avatar: Option<Name>,
    args: Packed,
    offer: Option<Offer>,
    #[serde(deserialize_with = "whole::optional")]
    stay: Option<u64>,
}

#[derive(Serialize)]
struct Handled {
    result: Packed,
    version: u64,
}

pub async fn event(caller: Caller, Path((id, name)): Path<(Id, Name)>, body: Body) -> Answer {
    let (id, EventBody { avatar, args, offer, stay }) = (id.checked()?, caller.json(body).await?);
    let caller = caller.in_stay(stay);
    let show = |reply| match reply {
        Reply::Result { result, version } | Reply::Unchanged { result, version } => Some(Handled { result, version }),
        _ => None,
    };
    caller.change(id, Op::Event { name, args, avatar, offer }, show).await
}

pub async fn withdraw(caller: Caller, Path((id, avatar)): Path<(Id, Id)>) -> Answer {
    let op = Op::Withdraw { avatar: avatar.checked()?.into() };
    caller.change(id.checked()?, op, |reply| Some(json!({ "withdrawn": reply.count()? > 0 }))).await
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct TransferBody {
    from: Id,
    to: Id,
    #[serde(default)]
    give: Items,
    #[serde(default)]
    take: Items,
}

pub async fn transfer(caller: Caller, body: Body) -> Answer {
    let TransferBody { from, to, give, take } = caller.json(body).await?;
    let op = Op::Transfer(Box::new(Transfer { to: to.checked()?.into(), give, take }));
    let show = |reply| {
        let Reply::Transferred { from_version, to_version } = reply else { return None };
        Some(json!({ "from_version": from_version, "to_version": to_version }))
    };
    caller.change(from.checked()?, op, show).await
}

/// A key for a later change. The read is only the way to learn the time on the object's shard.
pub async fn key(caller: Caller, Path(id): Path<Id>) -> Answer<Json<Value>> {
    let read = caller.call(id.checked()?, Op::Get { items: false });
    // A token with regions may not read the id that is its region's name, and needs a key there for frames.
    let is_answer =
        |error: &Error| matches!(error.code, Code::NotFound | Code::Denied) && *error.cause() != Cause::Revoked;
    // A key bears the time of its session's last answer from that shard, so one must have just come.
    let began = std::time::Instant::now();
    caller.ask(read.clone()).await.err().filter(|error| !is_answer(error)).map_or(Ok(()), Err)?;
    match caller.gateway.sessions.ask(caller.holder.role, read.timeout_ms(caller.left_ms(began)), true).await {
        (Err(error), _) if !is_answer(&error) => Err(error.into()),
        (_, key) => Ok(Json(json!({ "key": keys::format(&key.ok_or_else(unexpected)?) }))),
    }
}

pub async fn owner(caller: Caller, Path(id): Path<Id>) -> Answer<Json<Value>> {
    let (id, client) = (id.checked()?, caller.client().with_timeout(caller.timeout()));
    let node = client.owner(id).await?;
    let mut followers = caller.gateway.map().await?.shard_of(id).members.clone();
    followers.retain(|member| *member != node);
    Ok(Json(json!({ "node": node, "followers": followers })))
}

#[derive(Deserialize)]
pub struct Page {
    #[serde(default)]
    after: Name,
    limit: Option<u32>,
}

pub fn page_size(limit: Option<u32>, default: u32) -> Result<u32, Error> {
    match limit.unwrap_or(default) {
        0 => Err(Code::Invalid.because("limit must be at least 1")),
        limit if limit as usize > limits::LIST_PAGE => {
            Err(Code::Limit.because(format!("limit can be at most {}", limits::LIST_PAGE)))
        }
        limit => Ok(limit),
    }
}

#[derive(Deserialize)]
pub struct Rows {
    limit: Option<u32>,
    // Adds mints and burns. Off because programs written for a release take each row's `with` for an id. Turn it on to
    // audit an inventory. Not measured. See journal/goods.md.
    #[serde(default)]
    supply: bool,
}

pub async fn transfers(caller: Caller, Path(id): Path<Id>, Query(rows): Query<Rows>) -> Answer<Json<Value>> {
    match caller.read(id.checked()?, Op::Transfers { limit: page_size(rows.limit, 100)?, supply: rows.supply }).await? {
        Reply::Transfers(transfers) => Ok(Json(json!({ "transfers": transfers }))),
        _ => Err(unexpected().into()),
    }
}

pub fn checked_region(region: &Id) -> Result<&str, Error> {
    if region.0.contains(':') {
        check_name("region", &region.0)?;
    }
    region.checked()
}

pub async fn list(caller: Caller, Path(region): Path<Id>, Query(page): Query<Page>) -> Answer<Json<Value>> {
    let limit = page_size(page.limit, limits::LIST_PAGE as u32)?;
    match caller.read(checked_region(&region)?, Op::List { after: page.after, limit }).await? {
        Reply::Ids(ids) => Ok(Json(json!({ "next": ids.last().filter(|_| ids.len() == limit as usize), "ids": ids }))),
        _ => Err(unexpected().into()),
    }
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Ids {
    pub ids: Vec<Name>,
}

pub fn check_ids(ids: &[Name]) -> Result<(), Error> {
    if ids.len() > limits::READ_ALL_IDS {
        return Err(Code::Limit.because(format!("a request can name at most {} ids", limits::READ_ALL_IDS)));
    }
    ids.iter().try_for_each(|id| check_id(id))
}

pub async fn announce(caller: Caller, Path(region): Path<Id>, body: Body) -> Answer<Json<Value>> {
    caller.require(Role::Game, "announce avatars")?;
    caller.holder.check_region(&region.0)?;
    let Ids { ids } = caller.json(body).await?;
    check_ids(&ids)?;
    caller.client().announce(checked_region(&region)?, ids);
    Ok(Json(json!({})))
}
