//! `lanternfall erase`: leaves only an empty avatar of a player, and lists what else mentions the name.

use super::emptying::{AT_ONCE, Player, placed_since};
use super::erased::{self, Erased, Erasure, Erasures};
use super::export::{line_of_object, lines_of_store, mentions};
use super::live::{World, persistently};
use super::saved::Saved;
use crate::everyday::Common;
use crate::everyday::archive::{check_operator, folder::Folder, searching::newest_record};
use crate::everyday::backup::progress;
use crate::terminal::{json, warn};
use anyhow::{Context, Result, bail, ensure};
use futures_util::{StreamExt, stream};
use lanternfall_client::Client;
use lanternfall_model::backup::Object;
use lanternfall_model::presence::check_bare;
use lanternfall_model::things::{is_thing, owner_of};
use lanternfall_model::{Code, Map, Name, OPERATOR, is_of_avatar, region_of};
use serde_json::Value as Json;
use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;

/// How many ids a message lists.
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
    let player = Player::find(world, &avatar).await?;
    let mut lives = BTreeSet::from_iter(player.life);
    // An avatar that is gone, or that was erased without this archive, stands for the last player who had the name.
    if from.is_dir() && player.life.is_none_or(|life| player.was_erased && !list.knows_life(&avatar, life)) {
        let is_player = |it: &Object| it.creator == OPERATOR && it.state != erased::mark();
        lives.extend(newest_record(&Folder::open(&from)?, &avatar, is_player)?.and_then(|it| Some(it.life? as u32)));
    }
    if lives.is_empty() && own.is_empty() && !list.has(&avatar) {
        let ids = BTreeSet::from_iter(others.values().flatten().filter_map(|line| line["id"].as_str()));
        let ids = Vec::from_iter(ids.into_iter().take(NAMED)).join(", ");
        let hint = if ids.is_empty() { ids } else { format!(". These objects mention the name: {ids}") };
        bail!(Code::NotFound.because(format!("neither the world nor the backup has anything of {avatar}{hint}")));
    }
    let saved_life = own.get(&avatar).copied().flatten();
    let lives = list.lives_with(&avatar, lives);
    if !lives.is_empty() && saved_life.is_some_and(|life| !lives.contains(&life)) {
        warn(format_args!(
            "warning: the backup has an earlier avatar {avatar}, since deleted, which a restore would bring back"
        ));
    }
    if !from.is_dir() {
        warn("warning: a restore of an earlier backup's file brings the player back, so erase them again after one");
    }
    let mut note = |version, lives: &BTreeSet<u32>| match from.is_dir() {
        true => list.add(&from, Erasure { avatar: avatar.clone(), lives: lives.clone(), version }),
        false => Ok(()),
    };
    // If this run dies, the next must know whom it was erasing.
    note(0, &lives)?;
    let erasure = async {
        // From here on, the erasure cannot be called off.
        note(player.stop().await?, &lives)?;
        let (mut things, is_all) = persistently(async || placed_since(world, &avatar, saved.unix_ms()).await).await?;
        things.extend(own.into_keys().filter(|id| is_thing(id)));
        let (version, last_life) = player.finish(&Vec::from_iter(things)).await?;
        let all_lives = lives.iter().copied().chain((!lives.is_empty()).then_some(last_life)).collect();
        note(version, &all_lives).map(|()| is_all)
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

/// For a restore from an archive.
pub async fn erase_again(
    client: &Client,
    Erased { avatars, namesakes, things }: &Erased,
    timeout_ms: u32,
) -> Result<()> {
    for avatar in namesakes {
        warn(format_args!(
            "warning: {avatar} was erased, but this backup has an earlier avatar of that name, which is restored. If that is the \
             same player, erase them again"
        ));
    }
    if avatars.is_empty() {
        return Ok(());
    }
    let names = Vec::from_iter(avatars.iter().take(NAMED).map(Name::as_str)).join(", ");
    let others = if avatars.len() > NAMED { format!(" and {} others", avatars.len() - NAMED) } else { String::new() };
    warn(format_args!("erasing again: {names}{others}"));
    let (world, progress) = (World { client, timeout_ms }, progress(avatars.len() as u64));
    let erase = async |avatar| {
        let erased = async {
            let player = Player::find(world, avatar).await?;
            player.stop().await?;
            player.finish(things.get(avatar).map_or(&[], Vec::as_slice)).await
        };
        erased.await.with_context(|| format!("back this world up, and run `lanternfall erase {avatar}`"))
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

/// The player's own objects in the backup, each with its life.
type Own = Map<Name, Option<u32>>;

/// Also gives the lines of other objects that mention the player, by their creator.
fn find_mentions(saved: &mut Saved, avatar: &Name) -> Result<(Own, BTreeMap<Name, Vec<Json>>)> {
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
    let (mut own, mut others) = (Own::default(), BTreeMap::<Name, Vec<Json>>::new());
    let pick = |id: Name, object: Object| {
        let life = object.life.map(|life| life as u32);
        let (creator, line) = (object.creator.clone(), Some(line_of_object(id.clone(), object)));
        let entries = in_stores.get(&id).into_iter().flatten().cloned();
        let lines = Vec::from_iter(line.filter(|line| mentions(line, avatar)).into_iter().chain(entries));
        (!lines.is_empty() || is_own(&id)).then_some((id, life, creator, lines))
    };
    saved.objects(pick, |(id, life, creator, lines)| {
        match is_own(&id) {
            true => _ = own.insert(id, life),
            false => others.entry(creator).or_default().extend(lines),
        }
        true
    })?;
    Ok((own, others))
}
