//! Whether a filter's handler exists. A script may compute its handlers' names, so only loading it tells.

use super::{Common, scripts};
use crate::terminal::warn;
use lanternfall_client::Client;
use lanternfall_model::protocol::{Op, Reply};
use lanternfall_model::{Code, Error, OPERATOR, Principal, Role, script_object_id};
use lanternfall_script::{Compiler, Purpose};
use serde::Deserialize;
use std::collections::BTreeSet;

/// Each takes a request and a compile.
const LOADED_MAX: usize = 500;

/// A script as a creator's objects name it. They run the operator's of that name if their creator has none.
#[derive(Deserialize, PartialEq, Eq, PartialOrd, Ord)]
pub struct Used {
    pub creator: String,
    pub script: String,
}

#[derive(Deserialize)]
struct Usage {
    scripts: Vec<Used>,
}

/// The scripts that are listed or have run, unless a shard has not answered. A creator's list lacks the operator's.
pub fn known_scripts(common: &Common) -> anyhow::Result<Option<BTreeSet<Used>>> {
    let http = common.http()?;
    let (listed, is_complete) = scripts::listed(None, &http)?;
    let listed = listed.into_iter().map(|script| Used { creator: script.creator, script: script.name });
    let usage: Usage = http.get("/v1/usage", &[])?;
    Ok(is_complete.then(|| listed.chain(usage.scripts).collect()))
}

/// Fails only if all of `scripts` are known to lack the handler.
pub async fn check(handler: &str, scripts: &[Used], common: &Common) -> anyhow::Result<()> {
    let (client, mut compiler) = (common.client().await?, Compiler::new(crate::operator::node::compiler));
    let mut is_certain = scripts.len() <= LOADED_MAX;
    for used in scripts.iter().take(LOADED_MAX) {
        let source = match source_of(&used.creator, &used.script, &client, common).await {
            Err(error) if error.code == Code::NotFound => source_of(OPERATOR, &used.script, &client, common).await,
            own => own,
        };
        match source.and_then(|source| compiler.compile_for(Purpose::Restore, &used.script, &source)) {
            Ok(script) if script.has_handler(handler) => return Ok(()),
            Ok(_) => {}
            Err(error) => is_certain &= error.code == Code::NotFound,
        }
    }
    if is_certain {
        Err(Code::NotFound.because(format!("no script that fits the filter has a handler named {handler}")))?;
    }
    warn(format_args!("warning: {handler} may be mistyped, since not every script that fits the filter could be read"));
    Ok(())
}

/// With its modules.
async fn source_of(creator: &str, script: &str, client: &Client, common: &Common) -> Result<String, Error> {
    let mut call = common.call(script_object_id(creator, script), Op::Source);
    if client.holder().role == Role::Operator && creator != OPERATOR {
        call.extra.get_or_insert_default().acting_for = Some(Principal::new(Role::Creator, creator.into()));
    }
    let Reply::Result { result, .. } = client.request(call).await? else { return Ok(String::new()) };
    Ok(result.to_json()["source"].as_str().unwrap_or_default().to_owned())
}
