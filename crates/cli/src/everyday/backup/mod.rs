//! `lanternfall backup` and `lanternfall restore`. `lanternfall_model::backup` has the protocol.

pub mod aside;
pub mod clocks;
mod earlier;
mod partial;
pub mod reading;
mod register;
pub mod restore;
mod sending;
mod splitting;
pub mod take;
mod tokens;

pub use partial::{Output, Partial};

use indicatif::{ProgressBar, ProgressStyle};
use lanternfall_client::{Call, Client};
use lanternfall_model::backup::{Backup, may_pass, shard_addresses};
use lanternfall_model::protocol::{Op, Outcome, Reply};
use lanternfall_model::{Code, Error, Name};
use std::time::{Duration, Instant};

/// How long a shard may give no answer once the backup has its cut, which is enough for a restart of all its members.
pub const PATIENCE: Duration = Duration::from_secs(60);
const PAUSE_BETWEEN_TRIES: Duration = Duration::from_millis(100);

pub fn call(id: &Name, request: Backup, timeout_ms: u32) -> Call {
    Call::new(id.clone(), Op::Backup(Box::new(request))).timeout_ms(timeout_ms)
}

/// Tries again after each error that may pass, for as long as `patience`.
pub async fn patiently<T>(patience: Duration, mut attempt: impl AsyncFnMut() -> Result<T, Error>) -> Result<T, Error> {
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
pub async fn ask_all(client: &Client, shards: &[Name], request: Backup, timeout_ms: u32) -> Result<Vec<Reply>, Error> {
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

pub fn unexpected() -> Error {
    Code::Invalid.because("an owner answered with another kind of reply")
}

pub fn progress(total: u64) -> ProgressBar {
    let style = ProgressStyle::with_template("{wide_bar} {human_pos}/{human_len}, {eta} left");
    ProgressBar::new(total).with_style(style.expect("the template is valid"))
}

/// Gives this thread's work to idle cores first. No one waits for a backup once it has its cut, and nodes may share the machine.
fn lower_priority() {
    _ = rustix::process::setpriority_process(None, 10);
}

/// Unlike one of tokio's, this thread does not keep an interrupted command from ending.
pub async fn on_a_thread<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    let (done, result) = tokio::sync::oneshot::channel();
    std::thread::spawn(move || done.send(work()).is_ok());
    result.await.expect("the thread has not panicked")
}
