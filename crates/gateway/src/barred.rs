//! The stored scripts with a handler that a deploy would refuse. Such a handler fails before it has done anything.

use crate::caller::{Caller, unexpected};
use crate::failure::Answer;
use crate::scripts::{self, Listed};
use axum::Json;
use axum::extract::Query;
use futures_util::{StreamExt, stream};
use lanternfall_model::archive::Part;
use lanternfall_model::{Code, Error, Name, Role, format_name, script_object_id, slot_of};
use serde::{Deserialize, Serialize};
use std::time::Duration;
use tokio::sync::Semaphore;
use tokio::time::{Instant, timeout_at};

const FETCHED_AT_ONCE: usize = 256;
/// The node serves its world meanwhile, so a page takes at most one more core.
const CHECKED_AT_ONCE: usize = 1;
/// The command asks another node as well once one has been silent for two seconds.
const PAGE_TIME: Duration = Duration::from_millis(1_200);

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
    /// How many scripts the page has checked.
    pub checked: u64,
    pub next: Option<Name>,
}

async fn check(caller: &Caller, Listed { creator, name }: Listed, threads: &Semaphore) -> Result<BarredScript, Error> {
    let findings = match scripts::describe(&caller.as_creator(&creator), &script_object_id(&creator, &name)).await {
        Ok(script) => {
            let _thread = threads.acquire().await.map_err(|_| unexpected())?;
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

/// Checks the part's scripts in order, for a bounded time, and at least one.
async fn page(caller: &Caller, after: &str, part: Part) -> Result<BarredPage, Error> {
    let (first, last) = part.slots();
    let scripts::Page { mut scripts, next, complete } = scripts::page(caller, None, after, (first, last)).await?;
    if !complete {
        return Err(Code::Refused.because("a shard did not answer, so its scripts could not be checked"));
    }
    scripts.retain(|it| (first..=last).contains(&slot_of(&script_object_id(&it.creator, &it.name))));
    let (threads, deadline) = (Semaphore::new(CHECKED_AT_ONCE), Instant::now() + PAGE_TIME.min(caller.timeout() / 3));
    let mut checks = stream::iter(scripts).map(|script| check(caller, script, &threads)).buffered(FETCHED_AT_ONCE);
    let mut page = BarredPage { scripts: Vec::new(), checked: 0, next: None };
    loop {
        let outcome =
            if page.checked == 0 { Ok(checks.next().await) } else { timeout_at(deadline, checks.next()).await };
        match outcome {
            Ok(None) => return Ok(BarredPage { next, ..page }),
            Ok(Some(Ok(script))) => {
                page.checked += 1;
                page.next = Some(format_name!("{}/{}", script.creator, script.name));
                page.scripts.extend(Some(script).filter(|script| !script.problems.is_empty()));
            }
            Ok(Some(Err(error))) if page.checked == 0 => return Err(error),
            // The next page begins with the script that has failed or is late.
            Ok(Some(Err(_))) | Err(_) => return Ok(page),
        }
    }
}

#[derive(Deserialize)]
pub(crate) struct Paging {
    #[serde(default)]
    after: Name,
    part: Option<String>,
}

pub(crate) async fn list(caller: Caller, Query(Paging { after, part }): Query<Paging>) -> Answer<Json<BarredPage>> {
    caller.require(Role::Operator, "see an upgrade")?;
    let part = part.map_or(Ok(Part::WHOLE), |text| text.parse()).map_err(|rule| Code::Invalid.because(rule))?;
    Ok(Json(page(&caller, &after, part).await?))
}
