//! The stored scripts with a handler that a deploy would refuse. Such a handler fails once the upgrade from version 0.3.0 is finished.

use crate::caller::{Caller, unexpected};
use crate::failure::Answer;
use crate::scripts::{self, Listed};
use axum::Json;
use axum::extract::Query;
use futures_util::{StreamExt, TryStreamExt, stream};
use lanternfall_model::{Code, Error, Name, Role, script_object_id};
use serde::{Deserialize, Serialize};

/// How many scripts are fetched and checked side by side.
const AT_ONCE: usize = 8;

#[derive(Serialize, Deserialize)]
pub struct BarredScript {
    pub creator: Name,
    pub name: Name,
    /// Each begins with its file and line.
    pub problems: Vec<String>,
}

/// Those among one page of the world's scripts.
#[derive(Serialize, Deserialize)]
pub struct BarredPage {
    pub scripts: Vec<BarredScript>,
    pub next: Option<Name>,
}

async fn check(caller: &Caller, Listed { creator, name }: Listed) -> Result<BarredScript, Error> {
    let findings = match scripts::describe(&caller.as_creator(&creator), &script_object_id(&creator, &name)).await {
        Ok(script) => {
            let search = move || lanternfall_script::barred_handlers(&script.source);
            tokio::task::spawn_blocking(search).await.map_err(|_| unexpected())?
        }
        // It has been deleted since it was listed.
        Err(error) if error.code == Code::NotFound => Vec::new(),
        Err(error) => return Err(error),
    };
    let problems = findings.iter().map(|finding| finding.to_error(&name).message.into()).collect();
    Ok(BarredScript { creator, name, problems })
}

pub(crate) async fn page(caller: &Caller, after: &str) -> Result<BarredPage, Error> {
    let scripts::Page { scripts, next, complete } = scripts::page(caller, None, after).await?;
    if !complete {
        return Err(Code::Refused.because("a shard did not answer, so its scripts could not be checked"));
    }
    let checked = stream::iter(scripts).map(|script| check(caller, script)).buffered(AT_ONCE);
    let mut scripts: Vec<_> = checked.try_collect().await?;
    scripts.retain(|script| !script.problems.is_empty());
    Ok(BarredPage { scripts, next })
}

#[derive(Deserialize)]
pub(crate) struct Paging {
    #[serde(default)]
    after: Name,
}

pub(crate) async fn list(caller: Caller, Query(Paging { after }): Query<Paging>) -> Answer<Json<BarredPage>> {
    caller.require(Role::Operator, "see an upgrade")?;
    Ok(Json(page(&caller, &after).await?))
}

/// Fails at the first such script.
pub(crate) async fn require_none(caller: &Caller) -> Result<(), Error> {
    let mut next = Some(Name::default());
    while let Some(after) = next {
        let found = page(caller, &after).await?;
        if let Some(BarredScript { creator, name, .. }) = found.scripts.first() {
            return Err(Code::Conflict.because(format!(
                "after the finish, handlers of some scripts would fail, such as {creator}'s {name}. GET \
                 /v1/cluster/upgrade/scripts lists them. Have them mended and deployed, or finish with force"
            )));
        }
        next = found.next;
    }
    Ok(())
}
