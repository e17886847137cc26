//! `lanternfall failed`.

use super::Common;
use super::doubt::{self, Once};
use crate::terminal::{self, say, say_json, say_table};
use lanternfall_client::{Client, keys};
use lanternfall_model::deliveries::{Delivery, FailedOp, Failures, Kind, Stage};
use lanternfall_model::protocol::{Key, Op, Reply};
use lanternfall_model::{Code, Error};
use serde_json::json;
use std::time::{Duration, Instant};

const THROUGH: &str = "/through-";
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
    once: Once,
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
    if let Reply::Count(count) = reply {
        Ok(count)
    } else {
        Err(Code::Invalid.because("the key was used for another kind of change"))
    }
}

/// One request does only so many. Those that fail again meanwhile have later numbers, and are left alone. So the key that
/// settles a run is `KEY/through-LAST`, with the last number that it covers. Its first request goes under `KEY`, and later ones under `KEY#N`.
async fn change_all(
    client: &Client,
    id: &str,
    through: fn(u64) -> FailedOp,
    once: &Once,
    common: &Common,
) -> Result<u64, Error> {
    let given = keys::format(&once.lasting());
    let (key, last) = match given.rsplit_once(THROUGH).and_then(|(key, last)| Some((key, last.parse().ok()?))) {
        Some(resumed) => resumed,
        None => {
            (&*given, client.failed(id).await.map_err(before_any_change)?.failed.last().map_or(0, |last| last.number))
        }
    };
    let (mut done, mut answered, mut last_progress) = (0, 0, Instant::now());
    loop {
        let part = Key::Caller(if answered == 0 { key.into() } else { format!("{key}#{answered}") });
        match client.request(common.call(id, Op::Failed(through(last))).key(part)).await.and_then(count_in) {
            Ok(0) => return Ok(done),
            // A destroyed object's id is known only while it has a list.
            Err(error) if error.code == Code::NotFound && done > 0 => return Ok(done),
            Ok(count) => (done, answered, last_progress) = (done + count, answered + 1, Instant::now()),
            // What has been retried so far is in the same queue.
            Err(error) if error.code == Code::Overloaded && done > 0 && last_progress.elapsed() < PATIENCE => {
                tokio::time::sleep(OVERLOAD_PAUSE).await;
            }
            Err(error) if done == 0 || error.code == Code::Timeout => {
                return Err(doubt::naming(&Key::Caller(format!("{key}{THROUGH}{last}")), error));
            }
            Err(error) => return Err(Code::Partial.because(format!("{done} were done, and then: {error}"))),
        }
    }
}

fn before_any_change(error: Error) -> Error {
    if error.code == Code::Timeout {
        Code::Refused.because(format!("{}; nothing was changed", error.message))
    } else {
        error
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
        say(format_args!("{gone} is gone, and has refused sends too"));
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
    };
    let error = error.as_ref().map(ToString::to_string).unwrap_or_default();
    let (time, what) = (terminal::time(*unix_ms), format!("{what} {source}"));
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
