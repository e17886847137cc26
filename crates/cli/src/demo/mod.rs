//! `lanternfall demo`: a cluster, a small world, and a show in which every answer is checked.
//!
//! The world lasts between runs, and people play with it. So the show takes its expectations from what the objects
//! hold now, and restocks what it needs.

mod plaza;

use crate::everyday::creators::has_objects;
use crate::everyday::http::Http;
use crate::everyday::objects::show_items;
use crate::everyday::{DEFAULT_CLUSTER_FILE, load, runtime};
use crate::operator::up;
use crate::terminal::{json, say, say_table};
use anyhow::{Context, Result, ensure};
use console::style;
use lanternfall_client::{Call, Client, Event, Following, Update};
use lanternfall_model::protocol::{Op, Supply};
use lanternfall_model::{Code, Error, Items, OPERATOR, Offer};
use serde_json::Value as Json;
use std::path::Path;
use std::time::{Duration, Instant};

const SCRIPTS: [(&str, &str); 4] = [
    ("demo-door", include_str!("../../demo/door.luau")),
    ("demo-stall", include_str!("../../demo/stall.luau")),
    ("demo-light", include_str!("../../demo/light.luau")),
    ("demo-performer", include_str!("../../demo/performer.luau")),
];
const OBJECTS: &str = include_str!("../../demo/world.jsonl");
const DOOR: &str = "gate:door";
const STALL: &str = "market:stall";
const LIGHT: &str = "left-rig:light";
const PERFORMER: &str = "stage:performer";
const BUYER: &str = "ada";
const LIGHT_AGE_MS_MAX: u64 = 200;
const PATIENCE: Duration = Duration::from_secs(30);

#[derive(clap::Args)]
#[group(skip)]
pub struct Args {
    // Lets the demo end by itself. Off so that its world stays up to be explored. Turn it on in scripts. Not measured,
    // and no journal entry.
    /// Stop the cluster after the show
    #[arg(long)]
    exit: bool,
    #[command(flatten)]
    up: up::Args,
}

pub fn run(args: Args) -> Result<()> {
    let running = up::start(&args.up)?;
    say(format_args!(
        "{} nodes are serving, with their data in {}.",
        running.cluster.nodes.len(),
        args.up.dir.display()
    ));
    let runtime = runtime();
    let plaza = runtime.block_on(async {
        let client = Client::connect(&running.cluster).await?.with_timeout(PATIENCE);
        let http = Http::new(running.cluster.clone(), PATIENCE)?;
        ensure!(
            is_free_to_use(&client, &http).await?,
            "{} holds a world that `demo` did not make: choose another --dir",
            args.up.dir.display()
        );
        let ids = load_world(&client, &SCRIPTS, OBJECTS).await.context("cannot load the demo world")?;
        show_owners(&http, &ids)?;
        show_door(&client).await.context("the door failed")?;
        show_stall(&client).await.context("the stall failed")?;
        show_light(&client).await.context("the light failed")?;
        plaza::show(client).await.context("the plaza failed")
    })?;
    if !args.exit {
        // It ends with the program.
        std::thread::spawn(move || runtime.block_on(plaza.run()));
        invite(&running);
        running.wait_for_interrupt();
    }
    Ok(())
}

/// Whether the world is an earlier demo's, or has no script or avatar. In any other, `ada` may be a real player.
async fn is_free_to_use(client: &Client, http: &Http) -> Result<bool> {
    for (name, _) in SCRIPTS {
        match http.get::<Json>(&format!("/v1/scripts/{name}"), &[]) {
            Err(failure) if failure.downcast_ref::<Error>().is_some_and(|error| error.code == Code::NotFound) => {}
            found => return found.map(|_| true),
        }
    }
    let page: Json = http.get("/v1/scripts", &[])?;
    Ok(page["scripts"][0].is_null() && !has_objects(client, OPERATOR).await?)
}

fn heading(text: &str) {
    say(format_args!("\n{}", style(text).bold()));
}

fn confirm(holds: bool, what: String) -> Result<()> {
    ensure!(holds, "this is not what should happen: {what}");
    say(format_args!("  {} {what}", style("ok").green()));
    Ok(())
}

async fn load_world(client: &Client, scripts: &[(&str, &str)], objects: &str) -> Result<Vec<String>> {
    for (name, source) in scripts {
        client.deploy(name, source).await?;
    }
    let lines = || load::parse(objects.as_bytes());
    let ids = Vec::from_iter(lines().flatten().map(|line| line.id.to_string()));
    let loaded = load::create_all(client, lines(), ids.len(), true, PATIENCE.as_millis() as u64).await;
    loaded.failure.map_or(Ok(ids), |error| Err(error.into()))
}

fn show_owners(http: &Http, ids: &[String]) -> Result<()> {
    let row = |id: &String| {
        let place: Json = http.get(&format!("/v1/objects/{id}/owner"), &[])?;
        let followers = place["followers"].as_array().into_iter().flatten().map(Json::to_string);
        Ok([id.clone(), format!("node {}", place["node"]), followers.collect::<Vec<_>>().join(", ")])
    };
    say("");
    say_table(["OBJECT", "OWNER", "COPIES ON"], ids.iter().map(row).collect::<Result<Vec<_>>>()?);
    Ok(())
}

async fn show_door(client: &Client) -> Result<()> {
    heading("The door reads an avatar's items, wherever the avatar lives");
    for avatar in ["bo", "ada"] {
        let has_key = client.get(avatar).await?.items.count(b"brass-key") > 0;
        let started = Instant::now();
        let answer =
            client.event(DOOR, "touch", Event { avatar: Some(avatar.into()), ..Event::default() }).await?.result;
        let (expected, holding) = if has_key { ("welcome", "with the key") } else { ("locked", "with no key") };
        let what = format!("{avatar} touches it {holding}: {} in {:.1?}", json(&answer), started.elapsed());
        confirm(answer.to_json() == expected, what)?;
    }
    Ok(())
}

async fn show_stall(client: &Client) -> Result<()> {
    heading("The stall trades with an avatar, all or nothing");
    let price = client.get(STALL).await?.state.to_json()["price"].as_u64().context("its price is not a count")?;
    let (coins, apple) = (Items::of([("coins", price)]), Items::of([("apple", 1)]));
    let (buyer, stall) = (restock(client, BUYER, &coins).await?, restock(client, STALL, &apple).await?);

    let offer = Offer::new(coins.clone(), apple.clone());
    let started = Instant::now();
    let event = Event { avatar: Some(BUYER.into()), offer: Some(offer), ..Event::default() };
    let answer = client.event(STALL, "buy", event).await?.result;
    let what = format!("{BUYER} offers {price} coins for an apple: {} in {:.1?}", json(&answer), started.elapsed());
    confirm(answer.to_json() == "enjoy", what)?;

    for (id, before, gave, got) in [(BUYER, buyer, &coins, &apple), (STALL, stall, &apple, &coins)] {
        let after = client.get(id).await?.items;
        let what = format!("{id} had {}; now {}", show_items(&before), show_items(&after));
        confirm(after == before.minus(gave).plus(got), what)?;
    }
    Ok(())
}

/// Mints what the object lacks of `needed`, and returns its items.
async fn restock(client: &Client, id: &str, needed: &Items) -> Result<Items> {
    let items = client.get(id).await?.items;
    let mint = needed.minus(&items);
    if !mint.is_empty() {
        let op = Op::Supply(Box::new(Supply { mint: mint.clone(), ..Supply::default() }));
        client.request(Call::new(id, op).timeout_ms(PATIENCE.as_millis() as u32)).await?;
    }
    Ok(items.plus(&mint))
}

async fn show_light(client: &Client) -> Result<()> {
    heading("A light follows the performer through a replica");
    let following = client.follow(PERFORMER);
    following.add(LIGHT);
    tokio::time::timeout(PATIENCE, check_aims(following)).await.context("it did not follow the performer")?
}

/// Compares the light's aims with the performer's own views of the same versions.
async fn check_aims(mut following: Following) -> Result<()> {
    let (mut positions, mut aims, mut checked) = (Vec::new(), Vec::<Json>::new(), 0);
    while checked < 3 {
        match following.next().await? {
            Update::View { id, version, object: Some(object) } if id == PERFORMER => {
                positions.push((version, object.state.to_json()["position"].take()));
            }
            Update::Emit { id, name, data } if id == LIGHT && name == "aim" => aims.push(data.to_json()),
            _ => {}
        }
        let position_at = |aim: &Json| positions.iter().find(|(version, _)| aim["version"] == *version);
        if let Some((at, (version, position))) =
            aims.iter().enumerate().find_map(|(at, aim)| Some((at, position_at(aim)?)))
        {
            let aim = aims.remove(at);
            let age_ms = aim["age_ms"].as_u64().context("an aim has no age")?;
            let what = format!("it aims at {}, read at version {version}, {age_ms} ms old", json(&aim["position"]));
            confirm(aim["position"] == *position && age_ms <= LIGHT_AGE_MS_MAX, what)?;
            checked += 1;
        }
    }
    Ok(())
}

fn invite(running: &up::Running) {
    heading("See it live");
    say(format_args!("  {}/#token={}", running.cluster.nodes[0].http, running.cluster.token));
    heading("Or try these in another terminal, in this folder");
    if running.path != Path::new(DEFAULT_CLUSTER_FILE) {
        let quoted = running.path.to_string_lossy().replace('\'', r"'\''");
        say(format_args!("  export LANTERNFALL_CLUSTER='{quoted}'"));
    }
    // Under `cargo run` the program is not on the PATH.
    let program = std::env::args().next().unwrap_or_default();
    say(format_args!("  {program} send {DOOR} touch --avatar bo"));
    say(format_args!("  {program} send {STALL} buy --avatar bo --give coins=10"));
    say(format_args!("  {program} watch {LIGHT}"));
    say(format_args!("  {program} status"));
    say("\nCtrl-C stops the cluster. The same command brings this world back.");
}

#[cfg(test)]
mod tests {
    use super::*;
    use lanternfall_model::ShardMap;
    use lanternfall_server::hosts::DEFAULT_SHARDS_PER_NODE;
    use lanternfall_sim::cluster::node_info;

    #[test]
    fn every_script_uses_an_object_of_another_node() {
        let map = ShardMap::founding((1..=5).map(node_info).collect(), DEFAULT_SHARDS_PER_NODE.into());
        let lights = load::parse(OBJECTS.as_bytes()).map(Result::unwrap).filter(|line| line.id.ends_with(":light"));
        let trades = [DOOR, STALL].into_iter().flat_map(|user| ["ada", "bo"].map(|used| (user.into(), used)));
        for (user, used) in lights.map(|light| (light.id, PERFORMER)).chain(trades) {
            assert_ne!(map.shard_of(&user).members[0], map.shard_of(used).members[0], "{user} and {used}");
        }
    }
}
