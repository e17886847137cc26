//! What `logs`, `top` and `trace` share: an answer may lack some nodes, or be empty only because a name is mistyped.

use super::http::{Http, query_of};
use super::{Common, creators, scripts};
use lanternfall_model::diagnosis::TraceQuery;
use lanternfall_model::{Code, NodeId, OPERATOR, check_id};
use serde_json::{Value as Json, json};
use std::fmt;

/// The answer has been printed, without these nodes.
#[derive(Debug)]
pub struct Incomplete(Vec<NodeId>);

impl fmt::Display for Incomplete {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "this leaves out the nodes that did not answer: {:?}", self.0)
    }
}

impl std::error::Error for Incomplete {}

pub fn check_complete(unreachable: Vec<NodeId>) -> Result<(), Incomplete> {
    if unreachable.is_empty() { Ok(()) } else { Err(Incomplete(unreachable)) }
}

/// Only for a filter that has found nothing, since lines and traces outlast what they name.
pub async fn check_names(filter: &TraceQuery, common: &Common) -> anyhow::Result<()> {
    check_creator(filter.creator.as_deref(), common).await?;
    let http = common.http()?;
    let (mut creator, mut script) = (json!(filter.creator), json!(filter.script));
    filter.script.iter().try_for_each(|name| check_script(name, &http))?;
    filter.avatar.iter().try_for_each(|id| read_object(id, &http).map(drop))?;
    if let Some(id) = &filter.object {
        let mut object = read_object(id, &http)?;
        (creator, script) = (object["creator"].take(), object["script"].take());
    }
    // Several creators may have a script of one name.
    if let (Some(handler), Some(script), false) = (&filter.handler, script.as_str(), creator.is_null())
        && let Ok(code) = http.get::<Json>(&format!("/v1/scripts/{script}"), &query_of(&json!({ "creator": creator })))
        && code["source"].as_str().is_some_and(|source| !source.contains(handler.as_str()))
    {
        Err(Code::NotFound.because(format!("the script {script} names no handler {handler}")))?;
    }
    Ok(())
}

pub async fn check_creator(name: Option<&str>, common: &Common) -> anyhow::Result<()> {
    let Some(name) = name.filter(|name| *name != OPERATOR) else { return Ok(()) };
    let client = common.client().await?;
    if name != client.holder().name {
        creators::check_known(&client, &name.into(), common).await?;
    }
    Ok(())
}

fn read_object(id: &str, http: &Http) -> anyhow::Result<Json> {
    check_id(id)?;
    http.get(&format!("/v1/objects/{id}"), &[])
}

fn check_script(name: &str, http: &Http) -> anyhow::Result<()> {
    let (scripts, is_complete) = scripts::listed(None, http)?;
    if !is_complete || scripts.iter().any(|script| script.name == name) {
        return Ok(());
    }
    // A creator's list lacks the operator's scripts, which its objects may run.
    let usage: Json = http.get("/v1/usage", &[])?;
    let has_run = usage["scripts"].as_array().into_iter().flatten().any(|row| row["script"] == name);
    anyhow::ensure!(has_run, Code::NotFound.because(format!("no script named {name} is listed or has run")));
    Ok(())
}
