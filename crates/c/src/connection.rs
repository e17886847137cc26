//! What an `lf_client` is: the ends of the two queues that a game's threads hold.

use crate::outbox::{self, Outbox, Reader};
use crate::worker::{self, Command, Job};
use lanternfall_client::ClusterFile;
use lanternfall_model::{Code, Error};
use std::sync::{Mutex, PoisonError};
use std::{ffi::c_char, thread::JoinHandle, time::Duration};
use tokio::sync::mpsc::{UnboundedSender, unbounded_channel};

pub struct Connection {
    commands: UnboundedSender<Command>,
    outbox: Outbox,
    reader: Mutex<Reader>,
    worker: JoinHandle<()>,
    process: u32,
}

/// Takes a cluster file's text, or its path.
fn read_cluster(text_or_path: &str) -> Result<ClusterFile, Error> {
    let text = text_or_path.trim_start_matches('\u{feff}').trim_start();
    if !text.starts_with('{') {
        return ClusterFile::read(text_or_path);
    }
    serde_json::from_str(text).map_err(|cause| Code::Invalid.because(format!("the cluster file's text: {cause}")))
}

impl Connection {
    pub fn open(cluster: &str) -> Result<Connection, Error> {
        let (commands, inbox) = unbounded_channel();
        let (outbox, reader) = outbox::open();
        let worker = worker::start(read_cluster(cluster)?, inbox)?;
        Ok(Connection { commands, outbox, reader: Mutex::new(reader), worker, process: std::process::id() })
    }

    /// A forked child has its parent's memory, but not the thread that does the work.
    fn is_inherited(&self) -> bool {
        std::process::id() != self.process
    }

    /// `copy` takes the caller's arguments, unless too many answers are unpolled.
    pub fn send(&self, tag: u64, copy: impl FnOnce() -> Result<Job, Error>) {
        let Some(responder) = self.outbox.admit(tag) else { return };
        if self.is_inherited() {
            return responder
                .fail(Code::Invalid.because("this client is from before a fork: open one in each process"));
        }
        match copy() {
            Ok(job) => _ = self.commands.send(Command::Start(job, responder)),
            Err(error) => responder.fail(error),
        }
    }

    pub fn cancel(&self, tag: u64) {
        _ = self.commands.send(Command::EndCancel(self.outbox.cancel(tag)));
    }

    /// The line is good until the next poll.
    pub fn poll(&self, wait: Duration) -> Option<*const c_char> {
        self.reader.lock().unwrap_or_else(PoisonError::into_inner).poll(wait).map(|line| line.as_ptr())
    }

    /// Waits for the requests that are under way.
    pub fn close(self) {
        if self.is_inherited() {
            return std::mem::forget(self);
        }
        // The reader's streams hold the client open.
        drop((self.reader, self.commands));
        _ = self.worker.join();
    }
}
