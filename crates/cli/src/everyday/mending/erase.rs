//! `lanternfall erase`: leaves only an empty avatar of a player, and lists what else mentions the name.

use super::erased;
use super::export::{line_of_object, lines_of_store, mentions};
use super::live::{Stores, World, entries_to, in_writes, patch_to, persistently};
use super::saved::Saved;
use crate::everyday::Common;
use crate::everyday::archive::check_operator;
use crate::everyday::backup::progress;
use crate::terminal::{json, warn};
use anyhow::{Context, Result, ensure};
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
use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

const AT_ONCE: usize = 32;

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
    let (is_listed, mut saved) = (erased::read(&from)?.contains(&avatar), Saved::open(&from, None)?);
    let (was_saved, others) = find_mentions(&mut saved, &avatar)?;
    let view = world.view(&avatar).await?;
    let is_known = is_listed || was_saved || !others.is_empty() || view.is_some();
    ensure!(is_known, Code::NotFound.because(format!("neither the world nor the backup has anything of {avatar}")));
    view.iter().try_for_each(|view| check_avatar(&view.id, &view.creator))?;
    match from.is_dir() {
        true => erased::add(&from, &avatar)?,
        false => {
            warn("warning: a restore of an earlier backup's file brings the player back, so erase them again after one")
        }
    }
    let mut things = things_of(&mut saved, std::slice::from_ref(&avatar))?;
    let erasure = async {
        // Once it is empty, the avatar can place nothing more.
        persistently(async || empty(world, &avatar).await).await?;
        let (placed, is_all) = persistently(async || placed_since(world, &avatar, saved.unix_ms()).await).await?;
        things.entry(avatar.clone()).or_default().extend(placed);
        erase(world, &avatar, &things).await.map(|()| is_all)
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
pub async fn erase_again(
    client: &Client,
    avatars: &[Name],
    (from, at_ms): (&Path, Option<u64>),
    timeout_ms: u32,
) -> Result<()> {
    if avatars.is_empty() {
        return Ok(());
    }
    let things = things_of(&mut Saved::open(from, at_ms)?, avatars)?;
    let (world, progress) = (World { client, timeout_ms }, progress(avatars.len() as u64));
    let erase =
        async |avatar| erase(world, avatar, &things).await.with_context(|| format!("run `lanternfall erase {avatar}`"));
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

/// Says whether the backup has the avatar, and gives the lines of others by their creator.
fn find_mentions(saved: &mut Saved, avatar: &Name) -> Result<(bool, BTreeMap<Name, Vec<Json>>)> {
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
    let (mut was_saved, mut others) = (false, BTreeMap::<Name, Vec<Json>>::new());
    let pick = |id: Name, object: Object| {
        let (creator, line) = (object.creator.clone(), Some(line_of_object(id.clone(), object)));
        let entries = in_stores.get(&id).into_iter().flatten().cloned();
        let lines = Vec::from_iter(line.filter(|line| mentions(line, avatar)).into_iter().chain(entries));
        (!lines.is_empty()).then_some((id, creator, lines))
    };
    saved.objects(pick, |(id, creator, lines)| {
        match is_own(&id) {
            true => was_saved = true,
            false => others.entry(creator).or_default().extend(lines),
        }
        true
    })?;
    Ok((was_saved, others))
}

/// The things that these avatars had placed as of the backup, by their owner.
fn things_of(saved: &mut Saved, avatars: &[Name]) -> Result<Map<Name, Vec<Name>>> {
    let (owners, mut things) = (Set::from_iter(avatars.iter().cloned()), Map::<Name, Vec<Name>>::default());
    let pick = |id: Name, _| Some((owner_of(&id).map(Name::from).filter(|owner| owners.contains(owner))?, id));
    saved.objects(pick, |(owner, id)| {
        things.entry(owner).or_default().push(id);
        true
    })?;
    Ok(things)
}

async fn pack(world: World<'_>, id: &Name) -> Result<(), Error> {
    match world.ask(id, Packing::request(None)).await {
        Err(error) if error.code != Code::NotFound => Err(error),
        _ => Ok(()),
    }
}

/// The avatar goes first, so that it is logged out and its script stops, and then once more for what its attachments have sent it.
async fn erase(world: World<'_>, avatar: &Name, things: &Map<Name, Vec<Name>>) -> Result<(), Error> {
    persistently(async || empty(world, avatar).await).await?;
    let placed = stream::iter(things.get(avatar).into_iter().flatten()).map(Ok);
    placed.try_for_each_concurrent(AT_ONCE, |id| persistently(async move || pack(world, id).await)).await?;
    persistently(async || {
        if delete_attachments(world, avatar).await? {
            return Err(Error::conflict_at(avatar, "keeps getting new attachments"));
        }
        empty(world, avatar).await
    })
    .await
}

async fn empty(world: World<'_>, avatar: &Name) -> Result<(), Error> {
    let Some(view) = world.view(avatar).await? else {
        let create = Create { state: erased::mark(), creator: Some(OPERATOR.into()), ..Create::default() };
        return world.ask(avatar, Op::Create(Box::new(create))).await.map(drop);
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
    world.ask(avatar, Op::Failed(FailedOp::Clear(None))).await.map(drop)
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
    for op in
        (!view.items.is_empty()).then_some(burn).into_iter().chain([Op::Delete, Op::Failed(FailedOp::Clear(None))])
    {
        match world.ask(id, op).await {
            Err(error) if error.code == Code::NotFound => break,
            // Its script has moved some items meanwhile.
            Err(error) if error.code == Code::Insufficient => return Err(Error::conflict_at(id, "keeps trading")),
            outcome => drop(outcome?),
        }
    }
    Ok(())
}
