//! The library's thread, which runs the Rust client and starts each job in the order of the calls.

use crate::frames::RawFrame;
use crate::outbox::{Cancel, Lines, Responder};
use crate::requests::{Request, Router};
use futures_util::future::BoxFuture;
use lanternfall_client::{Client, ClusterFile};
use lanternfall_model::{Code, Error};
use serde::Serialize;
use serde_json::value::{RawValue, to_raw_value};
use std::sync::mpsc::sync_channel;
use std::thread::{self, JoinHandle};
use std::time::Duration;
use tokio::{runtime, sync::mpsc::UnboundedReceiver, task::JoinSet};

/// Between two such batches, the links are read and written.
const BATCH: usize = 1_000;
/// While the thread waits for a command, each call must wake it with a system call. So amid a burst it lets some gather.
const LINGER: Duration = Duration::from_millis(1);

pub enum Job {
    Request(Request),
    Frame(RawFrame),
}

pub enum Command {
    Start(Job, Responder),
    /// Every watch that was asked for before this cancel has been seen.
    EndCancel(Cancel),
}

/// A job whose requests are in the session's order.
pub enum Started {
    Answer(BoxFuture<'static, Result<Box<RawValue>, Error>>),
    Watch(Lines),
}

impl Started {
    pub fn answer<T: Serialize>(body: impl Future<Output = Result<T, Error>> + Send + 'static) -> Started {
        Started::Answer(Box::pin(async { Ok(to_raw_value(&body.await?).expect("an answer has a JSON form")) }))
    }
}

/// Returns once the thread has connected.
pub fn start(cluster: ClusterFile, inbox: UnboundedReceiver<Command>) -> Result<JoinHandle<()>, Error> {
    let no_thread = |cause| Code::Refused.because(format!("cannot start the library's thread: {cause}"));
    let runtime = runtime::Builder::new_current_thread().enable_all().build().map_err(no_thread)?;
    let (report, connected) = sync_channel(1);
    let work = move || {
        crate::block_sigpipe_in_this_thread();
        let router = Router::new();
        match runtime.block_on(Client::connect(&cluster)) {
            Ok(client) => {
                _ = report.send(Ok(()));
                runtime.block_on(serve(client, router, inbox));
            }
            Err(error) => _ = report.send(Err(error)),
        }
    };
    let worker = thread::Builder::new().name("lanternfall".into()).spawn(work).map_err(no_thread)?;
    match connected.recv().unwrap_or_else(|_| Err(Code::Refused.because("the library's thread has failed"))) {
        Ok(()) => Ok(worker),
        Err(error) => {
            // The caller may unload the library next.
            _ = worker.join();
            Err(error)
        }
    }
}

async fn serve(client: Client, router: Router, mut inbox: UnboundedReceiver<Command>) {
    let (mut commands, mut answers) = (Vec::new(), JoinSet::new());
    while inbox.recv_many(&mut commands, BATCH).await > 0 {
        let is_burst = commands.len() > 1 && commands.len() < BATCH;
        for command in commands.drain(..) {
            let (job, responder) = match command {
                Command::Start(job, responder) => (job, responder),
                Command::EndCancel(cancel) => {
                    drop(cancel);
                    continue;
                }
            };
            let started = crate::guarded(|| match job {
                Job::Request(request) => router.start(&client, responder.tag(), &request),
                Job::Frame(frame) => frame.start(&client),
            });
            match started {
                Some(Ok(Started::Answer(body))) => _ = answers.spawn(async { responder.answer(body.await) }),
                Some(Ok(Started::Watch(lines))) => responder.watch(lines),
                Some(Err(error)) => responder.fail(error),
                None => drop(responder),
            }
        }
        while answers.try_join_next().is_some() {}
        if is_burst { tokio::time::sleep(LINGER).await } else { tokio::task::yield_now().await }
    }
    while answers.join_next().await.is_some() {}
    client.close().await;
}
