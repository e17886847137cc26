//! `lanternfall trace`.

use super::Common;
use super::gathered::{check_complete, check_names};
use super::http::query_of;
use crate::terminal::{escaped, say, say_json, time};
use lanternfall_model::diagnosis::{Omission, TRACES_PER_ANSWER, TimedWait, Trace, TraceQuery, Traces, WaitKind};
use serde_json::json;

#[derive(clap::Args)]
#[command(after_help = "Examples:\n  lanternfall trace hall:door\n  lanternfall trace --avatar ada --only failed")]
pub struct Args {
    /// Only this object's events
    id: Option<String>,
    /// Only this creator's
    #[arg(long, value_name = "NAME")]
    creator: Option<String>,
    /// Only this script's
    #[arg(long, value_name = "NAME")]
    script: Option<String>,
    /// Only this handler's
    #[arg(long, value_name = "NAME")]
    handler: Option<String>,
    /// Only this avatar's
    #[arg(long, value_name = "ID")]
    avatar: Option<String>,
    /// Only those that failed, or only those that were slow and did not
    #[arg(long, value_parser = ["failed", "slow"])]
    only: Option<String>,
    /// Only those that had ended by this Unix time
    #[arg(long, value_name = "MS")]
    until_ms: Option<u64>,
    /// How many of the newest to print
    #[arg(long, short = 'n', value_name = "N", default_value_t = TraceQuery::default().limit, value_parser = clap::value_parser!(u32).range(1..=i64::from(TRACES_PER_ANSWER)))]
    limit: u32,
}

pub async fn run(args: Args, common: &Common) -> anyhow::Result<()> {
    let Args { id, creator, script, handler, avatar, only, until_ms, limit } = args;
    let [object, creator, script, handler, avatar] =
        [id, creator, script, handler, avatar].map(|it| it.map(Into::into));
    let failed = only.map(|only| only == "failed");
    let filter = TraceQuery { creator, object, script, handler, avatar, failed, until_ms, limit };
    let (http, query) = (common.http()?, json!(filter));
    let found =
        http.get_best("/v1/traces", &query_of(&query), |found: &Traces| http.is_half(found.unreachable.len()))?;
    if found.traces.is_empty() && found.unreachable.is_empty() {
        check_names(&filter, common).await?;
    }
    if common.json {
        say_json(&found);
    } else if found.traces.is_empty() {
        say("no failed or slow events");
    } else {
        say(Vec::from_iter(found.traces.iter().rev().map(describe)).join("\n\n"));
    }
    Ok(check_complete(found.unreachable)?)
}

fn describe(trace: &Trace) -> String {
    let Trace { object, handler, creator, script, node, took_ms, script_ms, waits_omitted, skipped, .. } = trace;
    let verb = if trace.error.is_some() { "failed after" } else { "took" };
    let heading = format!("{} {object} {handler} {verb} {took_ms:.1} ms", time(trace.unix_ms));
    let mut rows = vec![("script", format!("{creator}/{script}, for {script_ms:.3} ms on node {node}"))];
    rows.extend(trace.error.iter().map(|error| ("error", error.to_string())));
    rows.extend(trace.avatar.iter().map(|avatar| ("avatar", avatar.to_string())));
    rows.extend(trace.sender.iter().map(|sender| ("sender", sender.to_string())));
    match trace.args_omitted {
        Some(Omission::Large) => rows.push(("args", "(too large to keep)".into())),
        Some(Omission::Private) => rows.push(("args", "(another creator's)".into())),
        None if trace.args.is_null() => {}
        None => rows.push(("args", trace.args.to_string())),
    }
    rows.extend(trace.stack.iter().map(|frame| ("at", frame.clone())));
    rows.extend(trace.waits.iter().map(|wait| ("waited", describe_wait(wait))));
    let notes = [
        (*waits_omitted > 0, format!("{waits_omitted} more waits are left out")),
        (trace.error.as_ref().is_some_and(|it| it.had_effect), "what it did before it failed stands".into()),
        (trace.inherited, "it began under an earlier owner, and the times count from the takeover".into()),
        (*skipped > 0, format!("{skipped} of this handler's events before it came too fast to be traced")),
    ];
    rows.extend(notes.into_iter().filter(|(applies, _)| *applies).map(|(_, note)| ("note", note)));
    let rows = rows.iter().map(|(label, text)| format!("\n  {label:7}{}", escaped(text)));
    format!("{}{}", console::style(escaped(&heading)).bold(), String::from_iter(rows))
}

fn describe_wait(TimedWait { kind, target, handler, other_targets, start_ms, took_ms }: &TimedWait) -> String {
    if *kind == WaitKind::Rivals {
        let behind = handler.as_ref().map(|rival| format!(", behind `{rival}`")).unwrap_or_default();
        return format!("{took_ms:.1} ms from {start_ms:.1}: rivals in the object's queue{behind}");
    }
    let (kind, others) = (json!(kind), (*other_targets > 0).then(|| format!("and {other_targets} more")));
    let words = [kind.as_str(), target.as_deref(), handler.as_deref(), others.as_deref()];
    format!("{took_ms:.1} ms from {start_ms:.1}: {}", Vec::from_iter(words.into_iter().flatten()).join(" "))
}
