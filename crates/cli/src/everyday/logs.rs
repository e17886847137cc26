//! `lanternfall logs`.

use super::Common;
use super::gathered::{check_complete, check_names};
use crate::terminal::{escaped, is_output_lost, json, time, warn};
use console::style;
use lanternfall_model::NodeId;
use lanternfall_model::diagnosis::TraceQuery;
use lanternfall_model::limits::LIST_PAGE;
use lanternfall_world::LogLine;
use serde::{Deserialize, Serialize};
use std::time::Duration;

const POLL_INTERVAL: Duration = Duration::from_millis(250);

#[derive(clap::Args)]
#[command(after_help = "Examples:\n  lanternfall logs --follow\n  lanternfall logs door --object hall:door")]
pub struct Args {
    /// Only this script's lines
    script: Option<String>,
    /// Only this object's lines
    #[arg(long, value_name = "ID")]
    object: Option<String>,
    /// How many past lines to print
    #[arg(long, short = 'n', value_name = "N", default_value_t = 100, value_parser = clap::value_parser!(u16).range(1..=LIST_PAGE as i64))]
    lines: u16,
    // Shows lines as they come. Off so that the command ends. Turn it on to watch a script at work. Not measured, and
    // no journal entry.
    /// Keep printing new lines
    #[arg(long, short)]
    follow: bool,
}

#[derive(Deserialize)]
struct Page {
    lines: Vec<Line>,
    cursor: String,
    unreachable: Vec<NodeId>,
    missed: bool,
}

#[derive(Serialize, Deserialize)]
struct Line {
    node: NodeId,
    seq: u64,
    #[serde(flatten)]
    logged: LogLine,
}

pub async fn run(args: Args, common: &Common) -> anyhow::Result<()> {
    let http = common.http()?;
    let [script, object] = [&args.script, &args.object].map(|name| name.as_deref().map(Into::into));
    let filters = [("script", args.script), ("object", args.object)];
    let filter: Vec<_> = filters.into_iter().filter_map(|(name, value)| Some((name, value?))).collect();
    let read = |more: &[(&str, String)]| {
        http.get_best("/v1/logs", &[&filter[..], more].concat(), |page: &Page| http.is_half(page.unreachable.len()))
    };
    let mut page = read(&[("limit", args.lines.to_string())])?;
    if page.lines.is_empty() && page.unreachable.is_empty() {
        match check_names(&TraceQuery { script, object, ..TraceQuery::default() }, common).await {
            // It may be about to be made.
            Err(failure) if args.follow => warn(format_args!("warning: {}", escaped(&failure.to_string()))),
            checked => checked?,
        }
    }
    if !args.follow {
        page.lines.iter().for_each(|line| show(line, common));
        return Ok(check_complete(page.unreachable)?);
    }
    // Any node can go on from the cursor, so nothing here compares the nodes' clocks.
    let mut named = Vec::new();
    loop {
        let Page { lines, cursor, unreachable, missed } = page;
        if missed {
            warn("lines may have been missed: a node has restarted, or scripts print faster than this can follow");
        }
        if unreachable.iter().any(|node| !named.contains(node)) {
            warn(format_args!(
                "lines may have been missed, or be late, from nodes that do not answer: {}",
                json(&unreachable)
            ));
        }
        named = unreachable;
        lines.iter().for_each(|line| show(line, common));
        if is_output_lost() {
            return Ok(());
        }
        if lines.len() < LIST_PAGE {
            std::thread::sleep(POLL_INTERVAL);
        }
        page = read(&[("limit", LIST_PAGE.to_string()), ("after", cursor)])?;
    }
}

fn show(line: &Line, common: &Common) {
    let LogLine { unix_ms, object, is_error, text, handler, stack, .. } = &line.logged;
    let text = escaped(&text.replace('\t', " "));
    let text = if *is_error { style(format!("error: {text}")).red() } else { style(text) };
    let places =
        stack.iter().map(|frame| format!("at {frame}")).chain(handler.iter().map(|it| format!("handling {it}")));
    let places = String::from_iter(places.map(|place| format!("\n    {}", style(escaped(&place)).dim())));
    common
        .answer(line, format_args!("{} {} {text}{places}", style(time(*unix_ms)).dim(), style(escaped(object)).cyan()));
}
