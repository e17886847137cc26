//! What creators can learn of their scripts, from all nodes: log lines and usage.

use crate::caller::Caller;
use crate::failure::Answer;
use crate::gather::Question;
use crate::log_ring::{Cursor, Filter};
use crate::objects::page_size;
use crate::watch::{event, respond};
use axum::Json;
use axum::extract::Query;
use futures_util::{StreamExt, stream};
use lanternfall_model::{Code, Error, Name, Role, limits};
use serde_json::{Value, json};
use std::time::Duration;

const LINES: u32 = 200;
const POLL_INTERVAL: Duration = Duration::from_millis(250);
/// A log stream asks every node several times a second, so it counts as this many watches.
const STREAM_WEIGHT: usize = 1_000;

/// The creator whose data the caller gets. Only an operator can have everyone's.
fn creator_for(caller: &Caller, asked: Option<Name>) -> Result<Option<Name>, Error> {
    caller.require(Role::Creator, "read scripts' logs or usage")?;
    match asked {
        Some(other) if !caller.holder.controls(&other) => {
            Err(Code::Denied.because("a creator can see only their own scripts' logs and usage"))
        }
        None if caller.holder.role == Role::Creator => Ok(Some(caller.holder.name.clone())),
        asked => Ok(asked),
    }
}

fn checked(caller: &Caller, filter: Filter) -> Result<Filter, Error> {
    Ok(Filter { creator: creator_for(caller, filter.creator)?, limit: Some(page_size(filter.limit, LINES)?), ..filter })
}

pub async fn recent(caller: Caller, Query(filter): Query<Filter>) -> Answer<Json<Value>> {
    let question = Question::Logs { filter: checked(&caller, filter)?, after: Cursor::new() };
    let gathered = caller.gateway.gather(&question).await?;
    Ok(Json(json!({ "lines": gathered.lines, "unreachable": gathered.unreachable })))
}

pub async fn follow(caller: Caller, Query(filter): Query<Filter>) -> Answer {
    let filter = checked(&caller, filter)?;
    let place = caller.gateway.streams.enter(&caller.holder, STREAM_WEIGHT)?;
    // The caller's limit is for the lines from before, which the first round finds.
    let backlog = filter.limit.map(|limit| limit as usize);
    let filter = Filter { limit: Some(limits::LIST_PAGE as u32), ..filter };
    let start = (caller.gateway.clone(), filter, Cursor::new(), backlog);
    let rounds = stream::unfold(start, async |(gateway, mut filter, mut after, backlog)| {
        if backlog.is_none() {
            tokio::time::sleep(POLL_INTERVAL).await;
        }
        let question = Question::Logs { filter: filter.clone(), after: after.clone() };
        let lines = gateway.gather(&question).await.map(|gathered| gathered.lines).unwrap_or_default();
        after.extend(lines.iter().map(|entry| (entry.node, entry.seq)));
        let mut events = Vec::new();
        if lines.len() == limits::LIST_PAGE {
            // Older lines were left out of this round, and must not turn up in the next.
            filter.since_ms = Some(lines[0].line.unix_ms);
            events.extend(backlog.is_none().then(|| event("missed", &json!({}))));
        }
        let skipped = backlog.map_or(0, |backlog| lines.len().saturating_sub(backlog));
        events.extend(lines[skipped..].iter().map(|entry| event("line", entry)));
        Some((stream::iter(events), (gateway, filter, after, None)))
    });
    Ok(respond(&caller, place, rounds.flatten()))
}

pub async fn usage(caller: Caller, Query(filter): Query<Filter>) -> Answer<Json<Value>> {
    let gathered = caller.gateway.gather(&Question::Usage { creator: creator_for(&caller, filter.creator)? }).await?;
    Ok(Json(json!({ "scripts": gathered.scripts, "unreachable": gathered.unreachable })))
}
