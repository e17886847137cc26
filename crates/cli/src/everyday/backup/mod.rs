//! `lanternfall backup` and `lanternfall restore`. `lanternfall_model::backup` has the protocol.

mod aside;
mod partial;
mod reading;
mod register;
pub mod restore;
mod sending;
pub mod take;
mod tokens;

use indicatif::{ProgressBar, ProgressStyle};
use lanternfall_client::{Call, Client};
use lanternfall_model::backup::{Backup, may_pass, shard_addresses};
use lanternfall_model::protocol::{Op, Outcome, Reply};
use lanternfall_model::{Code, Error, Name};
use std::time::{Duration, Instant};

/// How long a shard may give no answer once the backup has its cut, which is enough for a restart of all its members.
const PATIENCE: Duration = Duration::from_secs(60);
const PAUSE_BETWEEN_TRIES: Duration = Duration::from_millis(100);

fn call(id: &Name, request: Backup, timeout_ms: u32) -> Call {
    Call::new(id.clone(), Op::Backup(Box::new(request))).timeout_ms(timeout_ms)
}

/// Tries again after each error that may pass, for as long as `patience`.
async fn patiently<T>(patience: Duration, mut attempt: impl AsyncFnMut() -> Result<T, Error>) -> Result<T, Error> {
    let began = Instant::now();
    loop {
        match attempt().await {
            Err(error) if may_pass(&error) && began.elapsed() < patience => {
                tokio::time::sleep(PAUSE_BETWEEN_TRIES).await
            }
            outcome => return outcome,
        }
    }
}

/// Asks all the shards at once.
async fn ask_all(client: &Client, shards: &[Name], request: Backup, timeout_ms: u32) -> Result<Vec<Reply>, Error> {
    let answers: Vec<_> = shards.iter().map(|id| client.request(call(id, request.clone(), timeout_ms))).collect();
    let mut outcomes: Vec<Outcome> = Vec::new();
    for answer in answers {
        outcomes.push(answer.await);
    }
    outcomes.into_iter().collect()
}

/// Counts the world's objects and scripts.
async fn count(client: &Client, timeout_ms: u32) -> Result<u64, Error> {
    let replies = ask_all(client, &shard_addresses(&client.map()), Backup::Count, timeout_ms).await?;
    replies.into_iter().map(|reply| if let Reply::Version(count) = reply { Ok(count) } else { Err(unexpected()) }).sum()
}

fn unexpected() -> Error {
    Code::Invalid.because("an owner answered with another kind of reply")
}

fn progress(total: u64) -> ProgressBar {
    let style = ProgressStyle::with_template("{wide_bar} {human_pos}/{human_len}, {eta} left");
    ProgressBar::new(total).with_style(style.expect("the template is valid"))
}
