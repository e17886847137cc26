//! What `logs`, `top` and `trace` share: an answer may lack some nodes, or be empty only because a name is mistyped.

use super::handlers::{self, Used};
use super::http::Http;
use super::{Common, creators};
use lanternfall_model::diagnosis::TraceQuery;
use lanternfall_model::{Code, NodeId, OPERATOR, check_id};
use serde_json::Value as Json;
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
    filter.avatar.iter().try_for_each(|id| read_object(id, &http).map(drop))?;
    let object = filter.object.as_ref().map(|id| read_object(id, &http)).transpose()?;
    if filter.script.is_none() && filter.handler.is_none() {
        return Ok(());
    }
    let Some(mut scripts) = handlers::known_scripts(common)? else { return Ok(()) };
    if let Some(name) = &filter.script {
        scripts.retain(|used| used.script == **name);
        let why = format!("no script named {name} is listed or has run");
        anyhow::ensure!(!scripts.is_empty(), Code::NotFound.because(why));
    }
    let Some(handler) = &filter.handler else { return Ok(()) };
    let may_run = |used: &Used| filter.creator.as_ref().is_none_or(|it| [it, OPERATOR].contains(&&*used.creator));
    let scripts = match object {
        Some(object) => Vec::from_iter(serde_json::from_value(object).ok()),
        None => Vec::from_iter(scripts.into_iter().filter(may_run)),
    };
    handlers::check(handler, &scripts, common).await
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
