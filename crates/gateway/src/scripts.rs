//! Deploying, reading, listing, rolling back and deleting scripts.

use crate::caller::{Caller, unexpected};
use crate::failure::Answer;
use axum::Json;
use axum::body::Body;
use axum::extract::{Path, Query};
use futures_util::future::join_all;
use lanternfall_model::archive::{Part, Slots, overlap};
use lanternfall_model::backup::shard_addresses;
use lanternfall_model::protocol::{NO_SCRIPT, Op, Reply, Revision, ScriptQuery, Wanted};
use lanternfall_model::source::{Bundler, DELETED_SOURCE, digest, modules, own_text, tidy};
use lanternfall_model::{Code, Error, Name, Principal, Role, check_name, limits, script_object_id};
use lanternfall_model::{SCRIPT_PREFIX, Slot, format_name};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

/// A listing asks every shard, so it counts as this many watches while it runs.
const LISTING_WEIGHT: usize = 500;

#[derive(Deserialize)]
pub struct Whose {
    /// Lets an operator work on a creator's script.
    creator: Option<Name>,
}

#[derive(Deserialize)]
pub struct Versions {
    replaces: Option<Name>,
    /// Only for a rollback.
    to: Option<Name>,
    #[serde(default)]
    force: bool,
}

/// Which text a deploy takes for a live module that has not come from the creator's script of its name.
#[derive(Clone, Copy, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Choice {
    Keep,
    Replace,
}

#[derive(Deserialize)]
pub struct Modules {
    modules: Option<Choice>,
}

/// Also makes an operator act as the creator that the request names.
fn script_id(caller: &mut Caller, name: &str, whose: Whose) -> Result<Name, Error> {
    caller.require(Role::Creator, "work on scripts")?;
    check_name("script", name)?;
    if let Some(other) = whose.creator.filter(|named| Some(named.as_str()) != caller.holder.creator()) {
        caller.require(Role::Operator, "work on another creator's scripts")?;
        check_name("creator", &other)?;
        caller.holder = Principal::new(Role::Creator, other);
    }
    Ok(script_object_id(caller.holder.creator().unwrap_or_default(), name))
}

fn show(name: &str, reply: Reply) -> Option<Value> {
    let Reply::Deployed { hash } = reply else { return None };
    Some(json!({ "name": name, "hash": hash }))
}

pub async fn deploy(
    mut caller: Caller,
    Path(name): Path<String>,
    Query(whose): Query<Whose>,
    Query(Versions { replaces, force, .. }): Query<Versions>,
    Query(Modules { modules: choice }): Query<Modules>,
    body: Body,
) -> Answer {
    let id = script_id(&mut caller, &name, whose)?;
    let body = caller.body(body).await?;
    let source = str::from_utf8(&body)
        .map(tidy)
        .map_err(|cause| Code::Invalid.because(format!("the script must be saved as UTF-8: {cause}")))?;
    let modules = match gather(&caller, &id, Bundler::new(&name, &source)?, choice).await {
        Ok(bundle) => Ok(bundle[source.len()..].to_owned()),
        // Its owner answers that too, since this may be the resend of a deploy that applied.
        Err(error) if matches!(error.code, Code::Invalid | Code::Limit | Code::Conflict) => Err(error),
        Err(error) => Err(error)?,
    };
    let revision = Revision { to: Wanted::Gathered { text: source, modules }, replaces }.forced(force);
    caller.change(&id, revision.into_op(), |reply| show(&name, reply)).await
}

/// A module is the creator's script of its name, or the one that the script was last deployed with.
async fn gather(caller: &Caller, script: &Name, mut bundler: Bundler, choice: Option<Choice>) -> Result<String, Error> {
    if bundler.wanted().is_none() {
        return Ok(bundler.finish());
    }
    let (live, earlier_modules) = match describe(caller, script).await {
        Err(error) if error.code == Code::NotFound => Default::default(),
        found => found.map(|it| (it.source, it.module_digests))?,
    };
    while let Some(module) = bundler.wanted() {
        let id = script_object_id(caller.holder.creator().unwrap_or_default(), &module);
        let namesake = match module.contains('/') {
            true => Err(Code::NotFound.because("it lies in another folder, so deploy once with the command line")),
            false => describe(caller, &id).await,
        };
        let kept = modules(&live).find(|(name, _)| *name == module).map(|(_, text)| text);
        bundler.add(match (&namesake, kept) {
            (Ok(namesake), Some(kept)) => choose(kept, namesake, &earlier_modules, choice),
            (Ok(namesake), None) => Ok(own_text(&namesake.source)),
            (Err(absent), Some(kept)) if absent.code == Code::NotFound => Ok(kept),
            (Err(error), _) => Err(error.clone()),
        })?;
    }
    Ok(bundler.finish())
}

/// A module follows the script that it has come from. Any other script of its name may be an old copy, or unrelated.
/// Nor does it follow that script to a later text from which the script that needs it has gone back.
fn choose<'a>(
    kept: &'a str,
    namesake: &'a Description,
    earlier_modules: &[String],
    choice: Option<Choice>,
) -> Result<&'a str, Error> {
    let offered = own_text(&namesake.source);
    let [kept_at, offered_at] = [kept, offered].map(|text| namesake.digests.iter().position(|it| *it == digest(text)));
    let was_undone = offered_at < kept_at && earlier_modules.contains(&digest(offered));
    let trouble = match choice {
        _ if kept == offered || (kept_at.is_some() && !was_undone) => return Ok(offered),
        Some(Choice::Replace) => return Ok(offered),
        Some(Choice::Keep) => return Ok(kept),
        None if was_undone => "this script has been rolled back from your script of that name",
        None => "the live module is none of the versions of your script of that name",
    };
    let advice = "add ?modules=keep to keep the module, or ?modules=replace to take that script";
    Err(Code::Conflict.because(format!("{trouble}; {advice}")))
}

pub async fn rollback(
    mut caller: Caller,
    Path(name): Path<String>,
    Query(whose): Query<Whose>,
    Query(Versions { replaces, to, force }): Query<Versions>,
) -> Answer {
    let id = script_id(&mut caller, &name, whose)?;
    let revision = Revision { to: to.map_or(Wanted::Previous, Wanted::Version), replaces }.forced(force);
    caller.change(&id, revision.into_op(), |reply| show(&name, reply)).await
}

pub async fn source(mut caller: Caller, Path(name): Path<String>, Query(whose): Query<Whose>) -> Answer<Json<Value>> {
    let id = script_id(&mut caller, &name, whose)?;
    let Description { source, hash, versions, state_versions, fallback, .. } = describe(&caller, &id).await?;
    Ok(Json(json!({ "name": name, "source": own_text(&source), "hash": hash, "versions": versions,
        "state_versions": state_versions, "fallback": fallback })))
}

#[derive(Deserialize)]
pub(crate) struct Description {
    /// With the modules that were deployed with it.
    pub source: String,
    hash: String,
    versions: Vec<String>,
    state_versions: Vec<u32>,
    fallback: Option<String>,
    /// Of each version's own text, the last deployed first.
    digests: Vec<String>,
    /// Of all versions' modules. An owner of version 0.4.0 gives none.
    #[serde(default)]
    module_digests: Vec<String>,
}

pub(crate) async fn describe(caller: &Caller, id: &Name) -> Result<Description, Error> {
    let Reply::Result { result, .. } = caller.read(id, Op::Source).await? else { return Err(unexpected()) };
    Description::deserialize(result.to_json()).map_err(|_| unexpected())
}

pub async fn delete(
    mut caller: Caller,
    Path(name): Path<String>,
    Query(whose): Query<Whose>,
    Query(Versions { replaces, .. }): Query<Versions>,
) -> Answer {
    let id = script_id(&mut caller, &name, whose)?;
    let op = match replaces.as_deref() {
        None => Op::Delete,
        Some(NO_SCRIPT) => Err(Code::Invalid.because("there is no version of this script to delete"))?,
        Some(_) => Revision { to: Wanted::Source(DELETED_SOURCE.into()), replaces }.into_op(),
    };
    caller.change(&id, op, |_| Some(json!({}))).await
}

#[derive(Deserialize)]
pub struct Listing {
    creator: Option<Name>,
    #[serde(default)]
    after: Name,
}

#[derive(Serialize)]
pub struct Listed {
    pub creator: Name,
    pub name: Name,
}

#[derive(Serialize)]
pub struct Page {
    pub scripts: Vec<Listed>,
    pub next: Option<Name>,
    pub complete: bool,
}

pub async fn list(caller: Caller, Query(Listing { creator, after }): Query<Listing>) -> Answer<Json<Page>> {
    caller.require(Role::Creator, "work on scripts")?;
    let creator = creator.or_else(|| caller.holder.as_creator().cloned());
    Ok(Json(page(&caller, creator, &after, Part::WHOLE.slots()).await?))
}

/// Lists the scripts of the shards that have any of the `wanted` slots. Those of a shard that does not answer are left out,
/// and the page says so.
pub(crate) async fn page(caller: &Caller, creator: Option<Name>, after: &str, wanted: Slots) -> Result<Page, Error> {
    creator.iter().try_for_each(|creator| check_name("creator", creator))?;
    if after.len() > 2 * limits::NAME_BYTES + 1 {
        Err(Code::Invalid.because("after must be the `next` of an earlier answer"))?;
    }
    let op = Op::Scripts(Box::new(ScriptQuery { creator, after: format_name!("{SCRIPT_PREFIX}{after}") }));
    let _place = caller.gateway.streams.enter(&caller.holder, LISTING_WEIGHT)?;
    let map = caller.gateway.map().await?;
    let shards = shard_addresses(&map).into_iter().zip(map.slot_ranges());
    let shards = Vec::from_iter(shards.filter_map(|(address, slots)| overlap(slots, wanted).map(|_| address)));
    let (mut ids, mut ranges) = (Vec::new(), Vec::new());
    for outcome in join_all(shards.iter().map(|shard| caller.read(shard, op.clone()))).await {
        match outcome {
            Ok(Reply::Scripts { ids: more, slots }) => {
                ids.extend(more);
                ranges.push(slots);
            }
            Err(error) if error.code.is_transient() => {}
            other => Err(other.err().unwrap_or_else(unexpected))?,
        }
    }
    if ranges.is_empty() {
        Err(Code::Refused.because("no shard answered this node; ask another"))?;
    }
    ids.sort_unstable();
    ids.dedup();
    ids.truncate(limits::LIST_PAGE);
    ranges.sort_unstable();
    // A shard that splits meanwhile leaves a gap too.
    let reach = |end: u64, (first, last): &(Slot, Slot)| {
        if u64::from(*first) <= end { end.max(u64::from(*last) + 1) } else { end }
    };
    let is_complete = ranges.iter().fold(wanted.0.into(), reach) > u64::from(wanted.1);
    let paths = Vec::from_iter(ids.iter().filter_map(|id| id.strip_prefix(SCRIPT_PREFIX)));
    let scripts = paths.iter().filter_map(|path| path.split_once('/'));
    let scripts = Vec::from_iter(scripts.map(|(creator, name)| Listed { creator: creator.into(), name: name.into() }));
    Ok(Page { scripts, next: paths.get(limits::LIST_PAGE - 1).map(Name::new), complete: is_complete })
}
