//! `lanternfall failed`.

use super::Common;
use super::doubt::{self, Once};
use crate::terminal::{self, say, say_json, say_table};
use lanternfall_client::{Client, keys};
use lanternfall_model::deliveries::{Delivery, FailedOp, Failures, Kind, Stage};
use lanternfall_model::protocol::{Op, Reply};
use lanternfall_model::{Code, Error};
use serde_json::json;
use std::time::{Duration, Instant};

const OVERLOAD_PAUSE: Duration = Duration::from_millis(50);
const PATIENCE: Duration = Duration::from_secs(60);

#[derive(clap::Args)]
#[command(after_help = "Examples:
  lanternfall failed depot:warehouse
  lanternfall failed depot:warehouse --retry
  lanternfall failed depot:warehouse --clear 1042")]
pub struct Args {
    /// The object: `region:name`, or a bare `name`
    id: String,
    /// Run again all that had no effect, or the one with this number whatever it did
    #[arg(long, value_name = "NUMBER", conflicts_with = "clear")]
    retry: Option<Option<u64>>,
    /// Forget all that have failed, or the one with this number even if it is still retried
    #[arg(long, value_name = "NUMBER")]
    clear: Option<Option<u64>>,
    #[command(flatten)]
    pub(super) once: Once,
}

pub async fn run(Args { id, retry, clear, once }: Args, common: &Common) -> anyhow::Result<()> {
    let client = common.client().await?;
    if retry.is_none() && clear.is_none() {
        terminal::note_only_reads();
    }
    let change_one = async |op| once.request(&client, common.call(&id, Op::Failed(op))).await.and_then(count_in);
    if let Some(number) = retry {
        let count = match number {
            None => change_all(&client, &id, FailedOp::RetryThrough, &once, common).await?,
            _ => change_one(FailedOp::Retry(number)).await?,
        };
        let scope = if number.is_none() { " that had no effect" } else { "" };
        common.answer(json!({ "count": count }), format!("retrying {count}{scope}"));
    } else if let Some(number) = clear {
        let count = match number {
            None => change_all(&client, &id, FailedOp::ClearThrough, &once, common).await?,
            _ => change_one(FailedOp::Clear(number)).await?,
        };
        common.answer(json!({ "count": count }), format!("cleared {count}"));
    } else if common.json {
        say_json(&client.failed(&id).await?);
    } else {
        show(&id, &client.failed(&id).await?);
    }
    Ok(())
}

fn count_in(reply: Reply) -> Result<u64, Error> {
    reply.count().ok_or_else(|| Code::Invalid.because("the key was used for another kind of change"))
}

/// One request does only so many. Those that fail again meanwhile have later numbers, and are left alone. The first
/// request counts as the same as over HTTP, and its key keeps the last number that the run covers. Later ones go under `KEY#N`.
async fn change_all(
    client: &Client,
    id: &str,
    through: fn(u64) -> FailedOp,
    once: &Once,
    common: &Common,
) -> Result<u64, Error> {
    let key = once.lasting();
    let (mut done, last) = match doubt::request(client, common.call(id, Op::Failed(through(u64::MAX))), &key).await? {
        Reply::CountOfAll { count: count @ 1.., last } => (count, last),
        reply => return count_in(reply),
    };
    let (mut answered, mut last_progress) = (1, Instant::now());
    loop {
        let part = keys::part(&key, answered);
        match client.request(common.call(id, Op::Failed(through(last))).key(part)).await.and_then(count_in) {
            Ok(0) => return Ok(done),
            // A destroyed object's id is known only while it has a list, and may since be another creator's.
            Err(error) if matches!(error.code, Code::NotFound | Code::Denied) && error.is_final() => return Ok(done),
            Ok(count) => (done, answered, last_progress) = (done + count, answered + 1, Instant::now()),
            // What has been retried so far is in the same queue.
            Err(error) if error.code == Code::Overloaded && last_progress.elapsed() < PATIENCE => {
                tokio::time::sleep(OVERLOAD_PAUSE).await;
            }
            Err(error) if error.code == Code::Timeout => return Err(doubt::naming(&key, error)),
            Err(error) => return Err(Code::Partial.because(format!("{done} were done, and then: {error}"))),
        }
    }
}

fn show(id: &str, Failures { failed, earlier, retrying, waiting, destroyed }: &Failures) {
    if failed.is_empty() && retrying.is_empty() {
        say(format_args!("{id} has no failed sends, timers or watches"));
    } else {
        let heads = ["NUMBER", "TIME", "STATE", "TRIES", "WHAT", "HANDLER", "ARGS", "ERROR"];
        say_table(heads, failed.iter().chain(retrying).map(row));
    }
    if *earlier > 0 {
        say(format_args!("{earlier} more failed before these"));
    }
    if let more @ 1.. = waiting - retrying.len() as u64 {
        say(format_args!("{more} more are waiting"));
    }
    for gone in destroyed.iter().filter(|gone| gone.as_str() != id) {
        say(format_args!("{gone} is gone, and has failures too"));
    }
}

fn row(delivery: &Delivery) -> [String; 8] {
    let Delivery { number, unix_ms, tries, source, handler, args, error, .. } = delivery;
    let state = match delivery.stage {
        Stage::Failed if delivery.had_effect => "failed after an effect",
        Stage::Failed => "failed",
        Stage::Retrying | Stage::Queued => "retrying",
    };
    let what = match delivery.kind {
        Kind::Send => "send from",
        Kind::RefusedSend => "send to",
        Kind::Timer => "timer",
        Kind::Watch => "watch on",
        Kind::Event if source.is_empty() => "event",
        Kind::Event => "event of",
        Kind::Call => "call from",
    };
    let error = error.as_ref().map(ToString::to_string).unwrap_or_default();
    let (time, what) = (terminal::time(*unix_ms), format!("{what} {source}").trim_end().to_owned());
    [
        number.to_string(),
        time,
        state.into(),
        tries.to_string(),
        what,
        handler.to_string(),
        args.to_json().to_string(),
        error,
    ]
}
