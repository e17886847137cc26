//! `lanternfall logs`.

use super::Common;
use crate::terminal::{escaped, is_output_lost, time};
use console::style;
use lanternfall_model::NodeId;
use lanternfall_model::limits::LIST_PAGE;
use lanternfall_world::LogLine;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::time::Duration;

const RECONNECT_PAUSE: Duration = Duration::from_millis(250);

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
    unreachable: Vec<NodeId>,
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
    let filters = [("script", args.script), ("object", args.object)];
    let filter: Vec<_> = filters.into_iter().filter_map(|(name, value)| Some((name, value?))).collect();
    let mut query = [&filter[..], &[("limit", args.lines.to_string())]].concat();
    if !args.follow {
        let page = http.get_best("/v1/logs", &query, |page: &Page| http.is_half(page.unreachable.len()))?;
        page.lines.iter().for_each(|line| show(line, common));
        if !page.unreachable.is_empty() {
            eprintln!("lines are missing from nodes that did not answer: {:?}", page.unreachable);
        }
        return Ok(());
    }
    let (mut shown, mut newest_ms) = (BTreeMap::<NodeId, u64>::new(), 0);
    loop {
        for (event, data) in http.events("/v1/logs/watch", &query)? {
            if event == "missed" {
                eprintln!(
                    "lines may have been missed: a node has restarted, or scripts print faster than this can follow"
                );
            } else if event == "unreachable" {
                let nodes = &serde_json::from_str::<serde_json::Value>(&data)?["nodes"];
                eprintln!("lines may be late or lost from nodes that do not answer: {nodes}");
            } else if event == "line" {
                let line: Line = serde_json::from_str(&data)?;
                let last_seq = shown.entry(line.node).or_default();
                if line.seq > *last_seq {
                    (*last_seq, newest_ms) = (line.seq, newest_ms.max(line.logged.unix_ms));
                    show(&line, common);
                }
                if is_output_lost() {
                    return Ok(());
                }
            }
        }
        // The next node starts at the newest line's time, so it may pass over another node's slightly older lines.
        eprintln!("lines may have been missed: the node that served them has gone");
        std::thread::sleep(RECONNECT_PAUSE);
        query = [&filter[..], &[("limit", LIST_PAGE.to_string()), ("since_ms", newest_ms.to_string())]].concat();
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
