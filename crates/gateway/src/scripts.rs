//! Deploying, reading and rolling back scripts.

use crate::caller::{Caller, unexpected, without_bom};
use crate::failure::Answer;
use axum::Json;
use axum::body::Body;
use axum::extract::{Path, Query};
use lanternfall_model::protocol::{Op, Reply};
use lanternfall_model::source::{Bundler, own_text};
use lanternfall_model::{Code, Error, Name, Principal, Role, check_name, script_object_id};
use serde::Deserialize;
use serde_json::{Value, json};

#[derive(Deserialize)]
pub struct Whose {
    /// Lets an operator work on a creator's script.
    creator: Option<Name>,
}

/// Also makes an operator act as the creator that the request names.
fn script_id(caller: &mut Caller, name: &str, whose: Whose) -> Result<Name, Error> {
    caller.require(Role::Creator, "work on scripts")?;
    check_name("script", name)?;
    if let Some(other) = whose.creator.filter(|named| Some(named.as_str()) != caller.holder.creator()) {
        caller.require(Role::Operator, "work on another creator's scripts")?;
        check_name("creator", &other)?;
        caller.holder = Principal { role: Role::Creator, name: other };
    }
    Ok(script_object_id(caller.holder.creator().unwrap_or_default(), name))
}

fn show(name: &str, reply: Reply) -> Option<Value> {
    let Reply::Deployed { hash } = reply else { return None };
    Some(json!({ "name": name, "hash": hash }))
}

pub async fn deploy(mut caller: Caller, Path(name): Path<String>, Query(whose): Query<Whose>, body: Body) -> Answer {
    let id = script_id(&mut caller, &name, whose)?;
    let body = caller.body(body).await?;
    let source = str::from_utf8(without_bom(&body))
        .map_err(|cause| Code::Invalid.because(format!("the script must be saved as UTF-8: {cause}")))?
        .replace("\r\n", "\n");
    let mut bundler = Bundler::new(&name, &source)?;
    while let Some(module) = bundler.wanted() {
        let id = script_object_id(caller.holder.creator().unwrap_or_default(), &module);
        bundler.add(own_source(&caller, &id).await.as_deref().map_err(Error::clone))?;
    }
    let source = bundler.finish();
    caller.change(&id, Op::Deploy { source }, |reply| show(&name, reply)).await
}

pub async fn rollback(mut caller: Caller, Path(name): Path<String>, Query(whose): Query<Whose>) -> Answer {
    let id = script_id(&mut caller, &name, whose)?;
    caller.change(&id, Op::Rollback, |reply| show(&name, reply)).await
}

pub async fn source(mut caller: Caller, Path(name): Path<String>, Query(whose): Query<Whose>) -> Answer<Json<Value>> {
    let id = script_id(&mut caller, &name, whose)?;
    Ok(Json(json!({ "name": name, "source": own_source(&caller, &id).await? })))
}

/// Without the modules that were deployed with it.
async fn own_source(caller: &Caller, id: &Name) -> Result<String, Error> {
    match caller.read(id, Op::Source).await? {
        Reply::Result { result, .. } => result.to_json().as_str().map(|bundle| own_text(bundle).into()),
        _ => None,
    }
    .ok_or_else(unexpected)
}
