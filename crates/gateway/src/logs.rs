//! What creators can learn of their scripts, from all nodes: log lines and usage.

use crate::Gateway;
use crate::caller::Caller;
use crate::failure::Answer;
use crate::gather::{Gathered, Question};
use crate::log_ring::{Cursor, Entry, Filter};
use crate::streams::{event, respond};
use axum::Json;
use axum::body::Bytes;
use axum::extract::Query;
use futures_util::{StreamExt, stream};
use lanternfall_api::page_size;
use lanternfall_model::{Code, Error, Name, Principal, Role, limits};
use serde::Deserialize;
use serde_json::{Value, json};
use std::time::Duration;

const LINES: u32 = 200;
const POLL_INTERVAL: Duration = Duration::from_millis(250);
/// A log stream asks every node several times a second, so it counts as this many watches.
const STREAM_WEIGHT: usize = 1_000;

/// The creator whose data the caller gets. Only an operator can have everyone's.
pub fn creator_for(holder: &Principal, asked: Option<Name>) -> Result<Option<Name>, Error> {
    match asked {
        _ if !matches!(holder.role, Role::Creator | Role::Operator) => {
            Err(Code::Denied.because("only creators and operators can see logs, costs and traces"))
        }
        Some(other) if !holder.controls(&other) => {
            Err(Code::Denied.because("a creator can see only their own logs, costs and traces"))
        }
        None if holder.role == Role::Creator => Ok(Some(holder.name.clone())),
        asked => Ok(asked),
    }
}

fn checked(caller: &Caller, filter: Filter) -> Result<Filter, Error> {
    Ok(Filter {
        creator: creator_for(&caller.holder, filter.creator)?,
        limit: Some(page_size(filter.limit, LINES)?),
        ..filter
    })
}

#[derive(Deserialize)]
pub struct After {
    after: Option<String>,
}

fn format_cursor(cursor: &Cursor) -> String {
    let parts = cursor.iter().filter(|(_, seq)| **seq > 0).map(|(node, seq)| format!("_{node:x}-{seq:x}"));
    format!("c{}", parts.collect::<String>())
}

fn parse_cursor(text: &str) -> Result<Cursor, Error> {
    let parse_part = |part: &str| {
        let (node, seq) = part.split_once('-')?;
        Some((u32::from_str_radix(node, 16).ok()?, u64::from_str_radix(seq, 16).ok()?))
    };
    let mut parts = text.split('_');
    let cursor = (parts.next() == Some("c")).then(|| parts.map(parse_part).collect()).flatten();
    cursor.ok_or_else(|| Code::Invalid.because("after must be the cursor of an earlier answer"))
}

/// One page of lines, and the cursor that gives the next.
async fn page(gateway: &Gateway, filter: &Filter, after: Option<Cursor>) -> Result<(Gathered, Cursor), Error> {
    let gathered = gateway.gather(&Question::Logs { filter: filter.clone(), after: after.clone() }).await?;
    let mut cursor = after.clone().unwrap_or_else(|| gathered.ends.clone());
    if after.is_some() {
        cursor.extend(gathered.lines.iter().map(|entry| (entry.node, entry.seq)));
    }
    // Lines that the filter passed over are not missed when they are dropped.
    if Some(gathered.lines.len() as u32) < filter.limit {
        cursor.extend(&gathered.ends);
    }
    Ok((gathered, cursor))
}

pub async fn recent(
    caller: Caller,
    Query(filter): Query<Filter>,
    Query(After { after }): Query<After>,
) -> Answer<Json<Value>> {
    let (filter, after) = (checked(&caller, filter)?, after.as_deref().map(parse_cursor).transpose()?);
    let (Gathered { lines, unreachable, has_gap, .. }, cursor) = page(&caller.gateway, &filter, after).await?;
    Ok(Json(json!({ "lines": lines, "cursor": format_cursor(&cursor), "unreachable": unreachable, "missed": has_gap })))
}

pub async fn follow(caller: Caller, Query(filter): Query<Filter>) -> Answer {
    let filter = checked(&caller, filter)?;
    caller.gateway.reach.check()?;
    let place = caller.gateway.streams.enter(&caller.holder, STREAM_WEIGHT)?;
    let (backlog, cursor) = page(&caller.gateway, &filter, None).await?;
    // The backlog is the newest lines, so a full one may not reach back to `since_ms`.
    let is_cut = filter.since_ms.is_some() && Some(backlog.lines.len() as u32) == filter.limit;
    let opening = is_cut.then(|| event("missed", &json!({}))).into_iter().chain(backlog.lines.into_iter().map(show));
    let filter = Filter { limit: Some(limits::LIST_PAGE as u32), ..filter };
    let start = (caller.gateway.clone(), filter, cursor, Vec::new());
    let later = stream::unfold(start, async |(gateway, filter, cursor, named)| {
        tokio::time::sleep(POLL_INTERVAL).await;
        let next = page(&gateway, &filter, Some(cursor.clone())).await;
        let (Gathered { lines, has_gap, unreachable, .. }, cursor) = next.unwrap_or((Gathered::default(), cursor));
        let missed = has_gap.then(|| event("missed", &json!({})));
        let is_news = unreachable.iter().any(|node| !named.contains(node));
        let silence = is_news.then(|| event("unreachable", &json!({ "nodes": unreachable })));
        let events = missed.into_iter().chain(silence).chain(lines.into_iter().map(show));
        Some((stream::iter(events), (gateway, filter, cursor, unreachable)))
    });
    Ok(respond(&caller, place, stream::iter(opening).chain(later.flatten())))
}

fn show(entry: Entry) -> Bytes {
    event("line", &entry)
}

pub async fn usage(caller: Caller, Query(filter): Query<Filter>) -> Answer<Json<Value>> {
    let gathered =
        caller.gateway.gather(&Question::Usage { creator: creator_for(&caller.holder, filter.creator)? }).await?;
    Ok(Json(json!({ "scripts": gathered.scripts, "unreachable": gathered.unreachable })))
}
