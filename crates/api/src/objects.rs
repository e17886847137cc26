//! Reads, changes and lists of objects.

use crate::{Order, Parsed, Parts, page_size, require};
use lanternfall_client::Peek;
use lanternfall_model::mending::{Mend, UniqueMint, entries_in};
use lanternfall_model::protocol::{Create, ObjectView, Op, RecentTransfers, Reply, Supply, Transfer, Write};
use lanternfall_model::{Cause, Code, Error, Items, Name, Offer, Packed, Principal, check_id, limits, whole};
use lanternfall_model::{NodeId, Role, ShardMap};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

/// The view as `holder` may see it. A gateway peeks and follows as the operator, so they come with private fields.
pub fn visible_to(holder: &Principal, mut view: ObjectView) -> ObjectView {
    if !holder.controls(&view.creator) {
        view.state = view.state.public();
    }
    for table in [&mut view.state, &mut view.items.0].into_iter().filter(|table| table.is_nil()) {
        *table = Packed::EMPTY_MAP;
    }
    view
}

/// How old a view the reader of an object allows.
#[derive(Deserialize)]
pub struct Bound {
    max_age_ms: Option<u64>,
    min_version: Option<u64>,
}

impl Bound {
    /// The read through a replica, unless the owner must be asked. The reader may have seen a newer version through
    /// another node, and only the reader can say which.
    pub fn peek(&self, holder: &Principal, id: &str, timeout_ms: u32) -> Option<Peek> {
        let (Some(max_age_ms @ 1..), Some(min_version)) = (self.max_age_ms, self.min_version) else { return None };
        let peek = Peek::new(id, max_age_ms.try_into().unwrap_or(u32::MAX));
        holder.check_follow(id).is_ok().then_some(Peek { min_version, timeout_ms, ..peek })
    }

    pub fn show(&self, holder: &Principal, view: ObjectView) -> Result<ObjectView, Error> {
        let ObjectView { id, version, .. } = &view;
        if Some(*version) < self.min_version {
            return Err(Code::Stale.because(format!("{id} is at version {version}, which is below min_version")));
        }
        Ok(visible_to(holder, view))
    }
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

fn show_version(reply: Reply) -> Option<Value> {
    Some(json!({ "version": version_of(reply)? }))
}

pub(crate) fn create(parts: Parts) -> Parsed {
    let (id, new) = (parts.id()?, parts.json::<NewObject>()?);
    if let Some(other) = new.id.as_ref().filter(|other| *other != id) {
        return Err(Code::Invalid.because(format!("the body's id {other:?} is not the path's, {id:?}")));
    }
    let shown_id = Name::from(id);
    Ok(Order::change(id, new.into_op(), move |reply| Some(json!({ "id": shown_id, "version": version_of(reply)? }))))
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
    stores: Packed,
    #[serde(deserialize_with = "whole::optional")]
    state_version: Option<u64>,
    mint_unique: Option<UniqueMint>,
    #[serde(deserialize_with = "whole::optional")]
    stay: Option<u64>,
}

pub(crate) fn write(parts: Parts) -> Parsed {
    let (id, Patch { set, add, if_version, mint, burn, stores, state_version, mint_unique, stay }) =
        (parts.id()?, parts.json()?);
    let write = Write { set, add, if_version };
    let names_items = mint.is_some() || burn.is_some();
    let supply = Supply { write, mint: mint.unwrap_or_default(), burn: burn.unwrap_or_default() };
    let too_large = |_| Code::Invalid.because(format!("state_version may be {} at most", u32::MAX));
    let (entries, state_version) =
        (entries_in(&stores)?, state_version.map(u32::try_from).transpose().map_err(too_large)?);
    let mend = Mend { supply, entries, state_version, mint_unique, removes_script: false };
    // A `mint` that is empty or malformed is still checked as one.
    let op = if names_items && mend.is_only_supply() { Op::Supply(Box::new(mend.supply)) } else { mend.into_op() };
    let show = |reply| match reply {
        Reply::Result { result: item, version } => Some(json!({ "version": version, "item": item })),
        reply => show_version(reply),
    };
    Ok(Order::change(id, op, show).in_stay(stay))
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct NewScript {
    script: Name,
    #[serde(default)]
    init: bool,
}

pub(crate) fn set_script(parts: Parts) -> Parsed {
    let (id, NewScript { script, init }) = (parts.id()?, parts.json()?);
    Ok(Order::change(id, Op::SetScript { script, init }, show_version))
}

pub(crate) fn delete(parts: Parts) -> Parsed {
    Ok(Order::change(parts.id()?, Op::Delete, |_| Some(json!({}))))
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

pub fn event(parts: Parts) -> Parsed {
    let (id, EventBody { avatar, args, offer, stay }) = (parts.id()?, parts.json()?);
    let show = |reply| match reply {
        Reply::Result { result, version } | Reply::Unchanged { result, version } => Some(Handled { result, version }),
        _ => None,
    };
    Ok(Order::change(id, Op::Event { name: parts.names[1].clone(), args, avatar, offer }, show).in_stay(stay))
}

pub(crate) fn withdraw(parts: Parts) -> Parsed {
    let avatar = parts.names[1].clone();
    check_id(&avatar)?;
    Ok(Order::change(parts.id()?, Op::Withdraw { avatar }, |reply| Some(json!({ "withdrawn": reply.count()? > 0 }))))
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct TransferBody {
    from: Name,
    to: Name,
    #[serde(default)]
    give: Items,
    #[serde(default)]
    take: Items,
}

pub(crate) fn transfer(parts: Parts) -> Parsed {
    let TransferBody { from, to, give, take } = parts.json()?;
    check_id(&to).and(check_id(&from))?;
    let show = |reply| {
        let Reply::Transferred { from_version, to_version } = reply else { return None };
        Some(json!({ "from_version": from_version, "to_version": to_version }))
    };
    Ok(Order::change(&from, Op::Transfer(Box::new(Transfer { to, give, take })), show))
}

/// Whether a read that failed has still had its owner's answer. A token may ask for the key or the owner of an id that
/// it may not read, such as its region's name.
pub fn is_owners_answer(error: &Error) -> bool {
    matches!(error.code, Code::NotFound | Code::Denied) && *error.cause() != Cause::Revoked
}

pub fn show_owner(map: &ShardMap, id: &str, node: NodeId) -> Value {
    let followers = Vec::from_iter(map.shard_of(id).members.iter().filter(|member| **member != node));
    json!({ "node": node, "followers": followers })
}

#[derive(Deserialize)]
struct Rows {
    limit: Option<u32>,
    // Adds mints and burns. Off because programs written for a release take each row's `with` for an id. Turn it on to
    // audit an inventory. Not measured. See journal/goods.md.
    #[serde(default)]
    supply: bool,
}

pub(crate) fn transfers(parts: Parts) -> Parsed {
    let (id, Rows { limit, supply }) = (parts.id()?, parts.query()?);
    let limit = page_size(limit, 100)?;
    let show = |reply| match reply {
        Reply::RecentTransfers(recent) => Some(json!(recent)),
        _ => None,
    };
    Ok(Order::read(id, RecentTransfers::request(limit, supply), show))
}

#[derive(Deserialize)]
struct Page {
    #[serde(default)]
    after: Name,
    limit: Option<u32>,
}

pub(crate) fn list(parts: Parts) -> Parsed {
    let Page { after, limit } = parts.query()?;
    let limit = page_size(limit, limits::LIST_PAGE as u32)?;
    let show = move |reply| {
        let Reply::Ids(ids) = reply else { return None };
        Some(json!({ "next": ids.last().filter(|_| ids.len() == limit as usize), "ids": ids }))
    };
    Ok(Order::read(parts.region()?, Op::List { after, limit }, show))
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

/// The region and the ids of an announcement.
pub fn announcement<'a>(holder: &Principal, parts: Parts<'a>) -> Result<(&'a str, Vec<Name>), Error> {
    require(holder, Role::Game, "announce avatars")?;
    holder.check_region(&parts.names[0])?;
    let Ids { ids } = parts.json()?;
    check_ids(&ids)?;
    Ok((parts.region()?, ids))
}
