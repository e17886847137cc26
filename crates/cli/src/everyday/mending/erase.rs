//! `lanternfall erase`: leaves only an empty avatar of a player, and lists what else mentions the name.

use super::erased::{self, Erased, Erasure, Erasures};
use super::export::{line_of_object, lines_of_store, mentions};
use super::live::{Live, Stores, World, entries_to, in_writes, patch_to, persistently};
use super::saved::Saved;
use crate::everyday::Common;
use crate::everyday::archive::{check_operator, folder::Folder};
use crate::everyday::backup::progress;
use crate::terminal::{json, warn};
use anyhow::{Context, Result, bail, ensure};
use futures_util::{StreamExt, TryStreamExt, stream};
use lanternfall_client::Client;
use lanternfall_model::backup::Object;
use lanternfall_model::deliveries::FailedOp;
use lanternfall_model::limits::LIST_PAGE;
use lanternfall_model::mending::Mend;
use lanternfall_model::presence::{Placing, check_bare};
use lanternfall_model::protocol::{Create, Op, RecentTransfers, Reply, Supply, Write};
use lanternfall_model::things::{Packing, is_thing, owner_of};
use lanternfall_model::{
    ATTACHMENT_MARK, Code, Error, Items, Map, Name, OPERATOR, Set, format_name, is_of_avatar, region_of,
};
use serde_json::Value as Json;
use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;

const AT_ONCE: usize = 32;
/// Of the players that a restore erases again.
const NAMED: usize = 20;

#[derive(clap::Args)]
#[command(
    after_help = "It is safe to run again. Old bytes stay in the logs and the archive until those are overwritten or pruned.
Example:\n  lanternfall erase ada --from /backups/world"
)]
pub struct Args {
    /// The player's avatar
    avatar: Name,
    /// A recent backup, to search for the name. An archive's folder also gets the name, so that a restore erases it again
    #[arg(long, value_name = "FILE|DIR")]
    from: PathBuf,
}

pub async fn run(Args { avatar, from }: Args, common: &Common) -> Result<()> {
    check_bare("avatar", &avatar)?;
    let client = common.client().await?;
    check_operator(&client, "erase")?;
    let world = World { client: &client, timeout_ms: common.timeout_ms as u32 };
    world.check_guards("erase")?;
    let (own_world, advice) = (client.world().context("the cluster is still starting")?, "Give a backup of this world");
    if from.is_dir() {
        Folder::open(&from)?.check_world(own_world, advice)?;
    }
    let (mut list, mut saved) = (Erasures::read(&from)?, Saved::open(&from, None)?);
    ensure!(saved.world().is_none_or(|it| it == own_world), "{} is of another world. {advice}", from.display());
    let (own, others) = find_mentions(&mut saved, &avatar)?;
    let view = world.view(&avatar).await?;
    if view.is_none() && own.is_empty() && !list.has(&avatar) {
        let ids = BTreeSet::from_iter(others.values().flatten().filter_map(|line| line["id"].as_str()));
        let ids = Vec::from_iter(ids.into_iter().take(NAMED)).join(", ");
        let hint = if ids.is_empty() { ids } else { format!(". These objects mention the name: {ids}") };
        bail!(Code::NotFound.because(format!("neither the world nor the backup has anything of {avatar}{hint}")));
    }
    view.iter().try_for_each(|view| check_avatar(&view.id, &view.creator))?;
    if !from.is_dir() {
        warn("warning: a restore of an earlier backup's file brings the player back, so erase them again after one");
    }
    let mut note = |version| match from.is_dir() {
        true => list.add(&from, Erasure { avatar: avatar.clone(), lives: Vec::new(), version }),
        false => Ok(()),
    };
    let erasure = async {
        // Once it is empty, the avatar can place nothing more, and the erasure cannot be called off.
        note(persistently(async || empty(world, &avatar).await).await?)?;
        let (mut things, is_all) = persistently(async || placed_since(world, &avatar, saved.unix_ms()).await).await?;
        things.extend(own.into_iter().filter(|id| is_thing(id)));
        note(erase(world, &avatar, &Vec::from_iter(things)).await?).map(|()| is_all)
    };
    let has_all_things = erasure.await.with_context(|| format!("{avatar} is not wholly erased; run this again"))?;

    let mut text = format!("erased {avatar}");
    for (creator, lines) in &others {
        text += &format!("\n{} lines of {creator} mention the name, and were not changed:", lines.len());
        text.extend(lines.iter().map(|line| format!("\n  {}", json(line))));
    }
    common.answer(serde_json::json!({ "erased": avatar, "mentions": others }), text);
    let doubt =
        "the history no longer says which things were placed after that backup; run this again with a newer one";
    ensure!(has_all_things, Code::Partial.because(doubt));
    saved.check_all_read()
}

/// The things that the avatar's recent transfers name, and whether those go back to `since_ms`.
async fn placed_since(world: World<'_>, avatar: &Name, since_ms: u64) -> Result<(Set<Name>, bool), Error> {
    let reply = world.ask(avatar, RecentTransfers::request(LIST_PAGE as u32, false)).await?;
    let Reply::RecentTransfers(recent) = reply else { return Err(crate::everyday::backup::unexpected()) };
    let oldest = recent.transfers.last().filter(|_| recent.transfers.len() == LIST_PAGE);
    let is_all = oldest.map_or(recent.since_ms, |oldest| oldest.unix_ms) <= since_ms;
    let parties = recent.transfers.into_iter().map(|transfer| transfer.with);
    Ok((parties.filter(|id| owner_of(id) == Some(avatar)).collect(), is_all))
}

/// For a restore from an archive.
pub async fn erase_again(client: &Client, Erased { avatars, things }: &Erased, timeout_ms: u32) -> Result<()> {
    if avatars.is_empty() {
        return Ok(());
    }
    let names = Vec::from_iter(avatars.iter().take(NAMED).map(Name::as_str)).join(", ");
    let others = if avatars.len() > NAMED { format!(" and {} others", avatars.len() - NAMED) } else { String::new() };
    warn(format_args!("erasing again: {names}{others}"));
    let (world, progress) = (World { client, timeout_ms }, progress(avatars.len() as u64));
    let erase = async |avatar| {
        let erased = erase(world, avatar, things.get(avatar).map_or(&[], Vec::as_slice)).await;
        erased.with_context(|| format!("back this world up, and run `lanternfall erase {avatar}`"))
    };
    let outcomes = stream::iter(avatars).map(erase).buffer_unordered(AT_ONCE).inspect(|_| progress.inc(1));
    let failures = Vec::from_iter(outcomes.collect::<Vec<_>>().await.into_iter().filter_map(Result::err));
    progress.finish_and_clear();
    failures.iter().for_each(|failure| warn(format_args!("{failure:#}")));
    let count = failures.len();
    ensure!(
        count == 0,
        Code::Partial.because(format!("the world is restored, but {count} players are not erased again"))
    );
    Ok(())
}

fn check_avatar(id: &Name, creator: &Name) -> Result<(), Error> {
    if creator == OPERATOR {
        Ok(())
    } else {
        Err(Code::Invalid.because(format!("{id} is an object of {creator}, and no avatar")))
    }
}

/// Gives the ids of the player's own objects in the backup, and the lines of others by their creator.
fn find_mentions(saved: &mut Saved, avatar: &Name) -> Result<(Vec<Name>, BTreeMap<Name, Vec<Json>>)> {
    let is_own = |id: &Name| (is_of_avatar(id) && region_of(id) == avatar.as_str()) || owner_of(id) == Some(avatar);
    let mut in_stores = Map::<Name, Vec<Json>>::default();
    let pick = |id: Name, part| {
        let lines = lines_of_store(&id, part).filter(|line| !is_own(&id) && mentions(line, avatar));
        lines.map(|line| (id.clone(), line)).collect()
    };
    saved.stores(pick, |(id, line)| {
        in_stores.entry(id).or_default().push(line);
        true
    })?;
    let (mut own, mut others) = (Vec::new(), BTreeMap::<Name, Vec<Json>>::new());
    let pick = |id: Name, object: Object| {
        let (creator, line) = (object.creator.clone(), Some(line_of_object(id.clone(), object)));
        let entries = in_stores.get(&id).into_iter().flatten().cloned();
        let lines = Vec::from_iter(line.filter(|line| mentions(line, avatar)).into_iter().chain(entries));
        (!lines.is_empty() || is_own(&id)).then_some((id, creator, lines))
    };
    saved.objects(pick, |(id, creator, lines)| {
        match is_own(&id) {
            true => own.push(id),
            false => others.entry(creator).or_default().extend(lines),
        }
        true
    })?;
    Ok((own, others))
}

async fn pack(world: World<'_>, id: &Name) -> Result<(), Error> {
    match world.ask(id, Packing::request(None)).await {
        Err(error) if error.code != Code::NotFound => Err(error),
        _ => Ok(()),
    }
}

/// The avatar goes first, so that it is logged out and its script stops, and then once more for what its attachments have sent it.
/// Returns its version at the end.
async fn erase(world: World<'_>, avatar: &Name, things: &[Name]) -> Result<u64, Error> {
    persistently(async || empty(world, avatar).await).await?;
    let placed = stream::iter(things).map(Ok);
    placed.try_for_each_concurrent(AT_ONCE, |id| persistently(async move || pack(world, id).await)).await?;
    persistently(async || {
        if delete_attachments(world, avatar).await? {
            return Err(Error::conflict_at(avatar, "keeps getting new attachments"));
        }
        empty(world, avatar).await
    })
    .await
}

/// Returns the avatar's version, from a reading that has found it empty.
async fn empty(world: World<'_>, avatar: &Name) -> Result<u64, Error> {
    let Some(view) = world.view(avatar).await? else {
        let create = Create { state: erased::mark(), creator: Some(OPERATOR.into()), ..Create::default() };
        world.ask(avatar, Op::Create(Box::new(create))).await?;
        return check_empty(world, avatar).await;
    };
    check_avatar(avatar, &view.creator)?;
    world.ask(avatar, Op::Place(Box::new(Placing::LOGOUT))).await?;
    if view.script.is_some() {
        world.ask(avatar, Mend { removes_script: true, ..Mend::default() }.into_op()).await?;
    }
    let live = world.read(avatar).await?.ok_or_else(|| Error::conflict_at(avatar, "has just been deleted"))?;
    let write = Write { set: patch_to(&live.view.state, &erased::mark()), ..Write::default() };
    let supply = Supply { write, mint: Items::NONE, burn: live.view.items.counts() };
    let mend = Mend { supply, entries: entries_to(&live.stores, &Stores::new()), ..Mend::default() };
    world.write(avatar, live.view.version, in_writes(mend)).await?;
    clear_failures(world, avatar).await?;
    check_empty(world, avatar).await
}

async fn check_empty(world: World<'_>, avatar: &Name) -> Result<u64, Error> {
    let is_empty = |Live { view, stores, .. }: &Live| {
        view.state == erased::mark() && view.items.is_empty() && view.script.is_none() && stores.is_empty()
    };
    let live = world.read(avatar).await?.filter(is_empty);
    live.map(|live| live.view.version).ok_or_else(|| Error::conflict_at(avatar, "keeps changing"))
}

/// Also drops what waits for another try, since each would become a failure. It ends only once the list is empty.
async fn clear_failures(world: World<'_>, id: &Name) -> Result<(), Error> {
    loop {
        let list = match world.ask(id, Op::Failed(FailedOp::List)).await {
            Err(error) if error.code == Code::NotFound => return Ok(()),
            Ok(Reply::Failed(list)) => list,
            outcome => return outcome.and(Err(crate::everyday::backup::unexpected())),
        };
        if list.failed.is_empty() && list.waiting == 0 {
            return Ok(());
        }
        let mut cleared = world.ask(id, Op::Failed(FailedOp::Clear(None))).await?.count().unwrap_or(0);
        for delivery in &list.retrying {
            match world.ask(id, Op::Failed(FailedOp::Clear(Some(delivery.number)))).await {
                Err(error) if error.code == Code::NotFound => {}
                outcome => cleared += outcome.map(|_| 1)?,
            }
        }
        if cleared == 0 {
            return Err(Error::conflict_at(id, "still has deliveries that wait"));
        }
    }
}

/// Says whether it has found any, since those may have spawned others.
async fn delete_attachments(world: World<'_>, avatar: &Name) -> Result<bool, Error> {
    let (prefix, mut has_found) = (format_name!("{avatar}{ATTACHMENT_MARK}"), false);
    // The bare prefix is an attachment's id too.
    let mut after = Name::from(&prefix[..prefix.len() - 1]);
    loop {
        let page = world.ask(avatar, Op::List { after, limit: LIST_PAGE as u32 }).await?;
        let Reply::Ids(ids) = page else { return Err(crate::everyday::backup::unexpected()) };
        let attachments = Vec::from_iter(ids.iter().filter(|id| id.starts_with(prefix.as_str())));
        has_found |= !attachments.is_empty();
        stream::iter(attachments).map(Ok).try_for_each_concurrent(AT_ONCE, |id| delete(world, id)).await?;
        let has_more = |last: &&Name| ids.len() == LIST_PAGE && (**last < prefix || last.starts_with(prefix.as_str()));
        let Some(last) = ids.last().filter(has_more) else { return Ok(has_found) };
        after = last.clone();
    }
}

async fn delete(world: World<'_>, id: &Name) -> Result<(), Error> {
    if is_thing(id) {
        return pack(world, id).await;
    }
    let Some(view) = world.view(id).await? else { return Ok(()) };
    let burn = Op::Supply(Box::new(Supply { burn: view.items.counts(), ..Supply::default() }));
    for op in (!view.items.is_empty()).then_some(burn).into_iter().chain([Op::Delete]) {
        match world.ask(id, op).await {
            Err(error) if error.code == Code::NotFound => break,
            // Its script has moved some items meanwhile.
            Err(error) if error.code == Code::Insufficient => return Err(Error::conflict_at(id, "keeps trading")),
            outcome => drop(outcome?),
        }
    }
    clear_failures(world, id).await
}
