//! `lanternfall failed`.

use super::Common;
use crate::terminal::{self, say, say_json, say_table};
use lanternfall_client::{Call, Client};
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
}

pub async fn run(Args { id, retry, clear }: Args, common: &Common) -> anyhow::Result<()> {
    let client = common.client().await?;
    if retry.is_none() && clear.is_none() {
        terminal::note_only_reads();
    }
    if let Some(number) = retry {
        let count = match number {
            None => change_all(&client, &id, FailedOp::RetryThrough).await?,
            _ => client.retry_failed(&id, number).await?,
        };
        let scope = if number.is_none() { " that had no effect" } else { "" };
        common.answer(json!({ "count": count }), format!("retrying {count}{scope}"));
    } else if let Some(number) = clear {
        let count = match number {
            None => change_all(&client, &id, FailedOp::ClearThrough).await?,
            _ => client.clear_failed(&id, number).await?,
        };
        common.answer(json!({ "count": count }), format!("cleared {count}"));
    } else if common.json {
        say_json(&client.failed(&id).await?);
    } else {
        show(&id, &client.failed(&id).await?);
    }
    Ok(())
}

/// One request does only so many. Those that fail again meanwhile have later numbers, and are left alone.
async fn change_all(client: &Client, id: &str, through: fn(u64) -> FailedOp) -> Result<u64, Error> {
    let last = client.failed(id).await?.failed.last().map_or(0, |last| last.number);
    let (mut done, mut last_progress) = (0, Instant::now());
    loop {
        match client.request(Call::new(id, Op::Failed(through(last)))).await {
            Ok(Reply::Count(count @ 1..)) => (done, last_progress) = (done + count, Instant::now()),
            Ok(_) => return Ok(done),
            // The list of an object that is gone ends with its last entry.
            Err(Error { code: Code::NotFound | Code::Denied, .. }) if done > 0 => return Ok(done),
            // What has been retried so far is in the same queue.
            Err(error) if error.code == Code::Overloaded && done > 0 && last_progress.elapsed() < PATIENCE => {
                tokio::time::sleep(OVERLOAD_PAUSE).await;
            }
            Err(error) if done == 0 => return Err(error),
            Err(error) => return Err(Code::Partial.because(format!("{done} were done, and then: {error}"))),
        }
    }
}

fn show(id: &str, Failures { failed, earlier, retrying, waiting }: &Failures) {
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
