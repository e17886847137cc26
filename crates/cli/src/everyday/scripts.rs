//! `lanternfall scripts`.

use super::Common;
use super::doubt::{self, Once};
use super::http::Http;
use crate::terminal::{note_only_reads, say_json, say_table};
use lanternfall_model::{Code, check_name};
use serde::{Deserialize, Serialize};
use serde_json::{Value as Json, json};

#[derive(clap::Args)]
#[command(after_help = "Examples:\n  lanternfall scripts\n  lanternfall scripts --delete door")]
pub struct Args {
    /// Delete this script for good. Its objects keep their state and items, and answer events with `not_found`
    #[arg(long, value_name = "NAME")]
    delete: Option<String>,
    /// Print the versions that this script can be rolled back to, last deployed first
    #[arg(long, value_name = "NAME", conflicts_with = "delete")]
    versions: Option<String>,
    /// Work on this creator's scripts (operators only)
    #[arg(long)]
    creator: Option<String>,
    #[command(flatten)]
    pub(super) once: Once,
}

#[derive(Serialize, Deserialize)]
pub struct Script {
    pub creator: String,
    pub name: String,
}

#[derive(Deserialize)]
struct Page {
    scripts: Vec<Script>,
    next: Option<String>,
    complete: bool,
}

/// A script's hashes.
#[derive(Deserialize)]
pub struct Versions {
    #[serde(rename = "hash")]
    current: String,
    #[serde(rename = "versions")]
    pub all: Vec<String>,
    state_versions: Vec<u32>,
    fallback: Option<String>,
}

impl Versions {
    /// Whether the older version that ran last has a lower `state_version` than the current one.
    pub fn has_lower_fallback(&self) -> bool {
        let of = |hash: &String| self.all.iter().zip(&self.state_versions).find(|it| it.0 == hash).map(|it| it.1);
        self.fallback.as_ref().is_some_and(|fallback| of(fallback) < of(&self.current))
    }
}

pub fn versions_of(name: &str, creator: Option<String>, http: &Http) -> anyhow::Result<Versions> {
    check_name("script", name)?;
    http.get(&format!("/v1/scripts/{name}"), &Vec::from_iter(creator.map(|creator| ("creator", creator))))
}

/// With whether every shard has answered.
pub fn listed(creator: Option<&str>, http: &Http) -> anyhow::Result<(Vec<Script>, bool)> {
    let (mut scripts, mut after, mut is_complete) = (Vec::new(), Some(String::new()), true);
    while let Some(from) = after {
        let query = Vec::from_iter(creator.map(|it| ("creator", it.into())).into_iter().chain([("after", from)]));
        let page = http.get_best("/v1/scripts", &query, |page: &Page| !page.complete)?;
        scripts.extend(page.scripts);
        (after, is_complete) = (page.next, is_complete && page.complete);
    }
    Ok((scripts, is_complete))
}

pub async fn run(Args { delete, versions, creator, once }: Args, common: &Common) -> anyhow::Result<()> {
    creator.iter().try_for_each(|creator| check_name("creator", creator))?;
    let http = common.http()?;
    if delete.is_none() {
        note_only_reads();
    }
    if let Some(name) = versions {
        let Versions { current, all, .. } = versions_of(&name, creator, &http)?;
        for hash in all {
            let is_current = current == hash;
            let mark = if is_current { " (current)" } else { "" };
            common.answer(json!({ "hash": hash, "current": is_current }), format_args!("{hash}{mark}"));
        }
        return Ok(());
    }
    if let Some(name) = delete {
        check_name("script", &name)?;
        let whose = creator.map(|creator| format!("?creator={creator}")).unwrap_or_default();
        let (path, key) = (format!("/v1/scripts/{name}{whose}"), once.lasting());
        let answer: Json = http.delete(&path, &key).map_err(|failure| doubt::naming_in(&key, failure))?;
        common.answer(answer, format_args!("deleted {name}"));
        return Ok(());
    }
    let (scripts, is_complete) = listed(creator.as_deref(), &http)?;
    if scripts.is_empty() {
        super::gathered::check_creator(creator.as_deref(), common).await?;
    }
    match common.json {
        true => scripts.iter().for_each(say_json),
        false => say_table(["SCRIPT", "CREATOR"], scripts.into_iter().map(|script| [script.name, script.creator])),
    }
    if !is_complete {
        Err(Code::Refused.because("some shards did not answer, so scripts may be missing"))?;
    }
    Ok(())
}
