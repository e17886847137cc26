//! The library's thread, which runs the Rust client and starts each job in the order of the calls.

use crate::inbox::{Arguments, Batch, Command, Inbox, Job, Span};
use crate::outbox::{Lines, Outbox};
use crate::requests::Router;
use crate::{frames, text};
use futures_util::future::BoxFuture;
use lanternfall_client::{Client, ClusterFile};
use lanternfall_model::{Code, Error};
use serde::Serialize;
use serde_json::value::{RawValue, to_raw_value};
use std::sync::{Arc, mpsc::sync_channel};
use std::thread::{self, JoinHandle};
use tokio::{runtime, task::JoinSet};

/// After this many commands in a row, the links are read and written.
const TURN: usize = 1_000;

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
pub fn start(cluster: ClusterFile, inbox: Arc<Inbox>, outbox: Outbox) -> Result<JoinHandle<()>, Error> {
    let no_thread = |cause| Code::Refused.because(format!("cannot start the library's thread: {cause}"));
    let runtime = runtime::Builder::new_current_thread().enable_all().build().map_err(no_thread)?;
    let (report, connected) = sync_channel(1);
    let work = move || {
        crate::process::block_sigpipe_in_this_thread();
        let router = Router::new();
        match runtime.block_on(Client::connect(&cluster)) {
            Ok(client) => {
                _ = report.send(Ok(()));
                runtime.block_on(serve(client, router, &inbox, &outbox));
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

fn start_job(client: &Client, router: &Router, tag: u64, job: Job, arguments: &Arguments) -> Result<Started, Error> {
    let text = |what, span: Span| text(what, &arguments.bytes[span]);
    match job {
        Job::Request { method, path, body, key } => {
            let (method, path, body) = (text("the method", method)?, text("the path", path)?, text("the body", body)?);
            router.start(client, tag, method, path, body, key.map(|key| text("the key", key)).transpose()?)
        }
        Job::Frame { region, number, ids, points } => frames::of_arrays(
            client,
            text("the region", region)?,
            number,
            text("an id", ids)?,
            &arguments.points[points],
        ),
    }
}

async fn serve(client: Client, router: Router, inbox: &Inbox, outbox: &Outbox) {
    let (mut batch, mut answers) = (Batch::default(), JoinSet::new());
    'open: loop {
        batch = inbox.exchange(batch).await;
        for (count, command) in (1..).zip(batch.commands.drain(..)) {
            match command {
                Command::Start { tag, polled, .. } if !outbox.admit(tag, polled) => {}
                Command::Start { tag, job, .. } => {
                    let responder = outbox.responder(tag);
                    match crate::guarded(|| start_job(&client, &router, tag, job?, &batch.arguments)) {
                        Some(Ok(Started::Answer(body))) => _ = answers.spawn(async { responder.answer(body.await) }),
                        Some(Ok(Started::Watch(lines))) => responder.watch(lines),
                        Some(Err(error)) => responder.fail(error),
                        None => drop(responder),
                    }
                }
                Command::EndCancel(cancel) => drop(cancel),
                Command::Close => break 'open,
            }
            if count % TURN == 0 {
                tokio::task::yield_now().await;
            }
        }
        while answers.try_join_next().is_some() {}
        tokio::task::yield_now().await;
    }
    outbox.drop_unpolled();
    while answers.join_next().await.is_some() {}
    client.close().await;
}
