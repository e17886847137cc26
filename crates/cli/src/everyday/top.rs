//! `lanternfall top`.

use super::Common;
use super::gathered::{check_complete, check_creator};
use super::http::query_of;
use crate::terminal::{say, say_json, say_table};
use lanternfall_model::diagnosis::{By, TOP_SECONDS, Top, TopQuery, TopRow};
use lanternfall_model::limits::LIST_PAGE;

#[derive(Clone, Copy, clap::ValueEnum)]
enum Ranked {
    Object,
    Creator,
    /// Objects, by how many requests wait for their other handlers
    Queue,
}

#[derive(clap::Args)]
#[command(after_help = "Examples:\n  lanternfall top --by creator\n  lanternfall top --creator wren --seconds 5")]
pub struct Args {
    /// What to rank
    #[arg(long, default_value = "object")]
    by: Ranked,
    /// Only this creator's
    #[arg(long, value_name = "NAME")]
    creator: Option<String>,
    /// How far back to look
    #[arg(long, value_name = "S", default_value_t = TOP_SECONDS, value_parser = clap::value_parser!(u32).range(1..=i64::from(TOP_SECONDS)))]
    seconds: u32,
    /// How many rows to print
    #[arg(long, short = 'n', value_name = "N", default_value_t = TopQuery::default().limit, value_parser = clap::value_parser!(u32).range(1..=LIST_PAGE as i64))]
    limit: u32,
}

pub async fn run(Args { by, creator, seconds, limit }: Args, common: &Common) -> anyhow::Result<()> {
    let by = match by {
        Ranked::Object => By::Object,
        Ranked::Creator => By::Creator,
        Ranked::Queue => By::Queue,
    };
    let (http, query) = (common.http()?, TopQuery { by, creator: creator.map(Into::into), seconds, limit });
    let top = http
        .get_best("/v1/top", &query_of(&serde_json::json!(query)), |top: &Top| http.is_half(top.unreachable.len()))?;
    if top.rows.is_empty() {
        check_creator(query.creator.as_deref(), common).await?;
    }
    if common.json {
        say_json(&top);
    } else if top.rows.is_empty() {
        say(format_args!("nothing has run in the last {seconds} s"));
    } else {
        let heading =
            ["OBJECT", "CREATOR", "CORES", "SHARE", "IN LUAU", "TURNS/S", "MESSAGES/S", "LOGGED KB/S", "QUEUED"];
        let rows = top.rows.iter().map(|row| cells(row, &top));
        match by {
            By::Object | By::Queue => say_table(heading, rows),
            By::Creator => say_table(without_first(heading), rows.map(without_first)),
        }
    }
    Ok(check_complete(top.unreachable)?)
}

fn without_first<T>([_, rest @ ..]: [T; 9]) -> [T; 8] {
    rest
}

fn cells(row: &TopRow, top: &Top) -> [String; 9] {
    let seconds = f64::from(top.seconds);
    let rate = |count: f64| format!("{:.*}", if count < 100.0 * seconds { 2 } else { 0 }, count / seconds);
    [
        row.object.as_deref().unwrap_or_default().into(),
        row.creator.to_string(),
        format!("{:.4}", row.cpu_ms / 1e3 / seconds),
        format!("{:.1}%", 100.0 * row.cpu_ms / top.total_cpu_ms.max(f64::MIN_POSITIVE)),
        format!("{:.0}%", 100.0 * row.script_ms / row.cpu_ms.max(f64::MIN_POSITIVE)),
        rate(row.turns as f64),
        rate(row.messages as f64),
        rate(row.logged_bytes as f64 / 1e3),
        rate(row.queued_ms as f64 / 1e3),
    ]
}
