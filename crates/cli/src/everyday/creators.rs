//! `lanternfall creator`.

use super::http::Http;
use super::{Common, tokens};
use crate::terminal::{note_only_reads, warn};
use lanternfall_client::Client;
use lanternfall_model::creators::{Cursor, ObjectPage};
use lanternfall_model::{Code, Error, Name, OPERATOR, check_name};
use serde_json::json;
use std::time::{Duration, Instant};

const PAUSE_BETWEEN_TRIES: Duration = Duration::from_millis(100);
/// How long each search for a sign that a name is right may take. A suspension must not wait for a shard that is down.
const SEARCH_TIME: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Refuse a creator's tokens and new handlers, and pause its timers, watches and sends
    Suspend { name: Name },
    /// End a suspension, and run what has waited
    Resume { name: Name },
    /// Print the creators who are suspended
    Suspended,
    /// Print the ids of a creator's objects, region by region
    Objects { name: Name },
}

pub async fn run(Args { action }: Args, common: &Common) -> anyhow::Result<()> {
    let client = common.client().await?;
    match action {
        Action::Suspend { name } => {
            let has_objects = check_known(&client, &name, common).await?;
            client.set_suspended(&name, true).await?;
            common.answer(json!({ "name": name, "suspended": true }), format_args!("suspended {name}"));
            if has_objects == Some(false) {
                warn(format_args!("warning: {name} has no objects; if the name is wrong, resume it"));
            }
        }
        Action::Resume { name } => {
            check_known(&client, &name, common).await?;
            client.set_suspended(&name, false).await?;
            common.answer(json!({ "name": name, "suspended": false }), format_args!("resumed {name}"));
        }
        Action::Suspended => {
            note_only_reads();
            client.suspended().await?.iter().for_each(|name| common.answer(name, name));
        }
        Action::Objects { name } => {
            check_name("creator", &name)?;
            note_only_reads();
            let (mut next, mut is_empty) = (Some(Cursor::default()), true);
            while let Some(after) = next {
                let page = patient_page(&client, &name, after, common.timeout()).await?;
                page.ids.iter().for_each(|id| common.answer(id, id));
                (next, is_empty) = (page.next, is_empty && page.ids.is_empty());
            }
            if is_empty && name != client.holder().name && name != OPERATOR {
                check_known(&client, &name, common).await?;
            }
        }
    }
    Ok(())
}

/// Fails for a name that has no object, token, script or suspension. Says whether it has objects, if that was found in time.
pub async fn check_known(client: &Client, name: &Name, common: &Common) -> anyhow::Result<Option<bool>> {
    check_name("creator", name)?;
    let has_objects = tokio::time::timeout(SEARCH_TIME, has_objects(client, name)).await.ok().and_then(Result::ok);
    if has_objects == Some(true) || client.suspended().await.is_ok_and(|names| names.contains(name)) {
        return Ok(has_objects);
    }
    let has_more = Http::new(common.cluster_file()?, SEARCH_TIME).and_then(|http| has_token_or_script(&http, name));
    match (has_more.ok(), has_objects) {
        (Some(true), _) => {}
        (Some(false), Some(false)) => {
            let why = format!("no creator named {name} has a token, an object, a script or a suspension");
            return Err(Code::NotFound.because(why).into());
        }
        _ => warn(format_args!("warning: no token or object of {name} was found in time; check the name")),
    }
    Ok(has_objects)
}

fn has_token_or_script(http: &Http, name: &str) -> anyhow::Result<bool> {
    if tokens::listed(http)?.iter().any(|it| it["role"] == "creator" && it["name"] == name) {
        return Ok(true);
    }
    let page: serde_json::Value = http.get("/v1/scripts", &[("creator", name.into())])?;
    anyhow::ensure!(page["complete"] == true, "some shards did not answer");
    Ok(page["scripts"].as_array().into_iter().flatten().any(|it| it["creator"] == name))
}

/// A long listing must outlast a shard that splits, or is busy for a moment.
async fn patient_page(client: &Client, creator: &str, after: Cursor, patience: Duration) -> Result<ObjectPage, Error> {
    let began = Instant::now();
    loop {
        match client.objects_of(creator, after.clone()).await {
            Err(error) if error.code.is_turned_away() && began.elapsed() < patience => {
                tokio::time::sleep(PAUSE_BETWEEN_TRIES).await
            }
            outcome => return outcome,
        }
    }
}

pub async fn has_objects(client: &Client, creator: &str) -> Result<bool, Error> {
    let mut page = client.objects_of(creator, Cursor::default()).await?;
    while let Some(next) = page.next.filter(|_| page.ids.is_empty()) {
        page = client.objects_of(creator, next).await?;
    }
    Ok(!page.ids.is_empty())
}
