//! What an `lf_client` is: the ends of the two queues that a game's threads hold.

use crate::inbox::{Arguments, Command, Inbox, Job};
use crate::outbox::{self, Outbox, Reader};
use crate::{lock, process, worker};
use lanternfall_client::ClusterFile;
use lanternfall_model::{Code, Error};
use std::sync::{Arc, Mutex};
use std::{ffi::c_char, thread::JoinHandle, time::Duration};

pub struct Connection {
    inbox: Arc<Inbox>,
    outbox: Outbox,
    reader: Mutex<Reader>,
    worker: JoinHandle<()>,
    forks: u32,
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
        process::count_forks();
        let inbox = Arc::<Inbox>::default();
        let (outbox, reader) = outbox::open();
        let worker = worker::start(read_cluster(cluster)?, inbox.clone(), outbox.clone())?;
        Ok(Connection { inbox, outbox, reader: Mutex::new(reader), worker, forks: process::forks() })
    }

    /// A forked child has its parent's memory, but not the thread that does the work.
    fn is_inherited(&self) -> bool {
        process::forks() != self.forks
    }

    /// `copy` takes the caller's arguments, unless too many answers are unpolled.
    pub fn send(&self, tag: u64, copy: impl FnOnce(&mut Arguments) -> Result<Job, Error>) {
        if !self.outbox.admit(tag) {
            return;
        }
        if self.is_inherited() {
            let error = Code::Invalid.because("this client is from before a fork: open one in each process");
            return self.outbox.responder(tag).fail(error);
        }
        self.inbox.post(|arguments| Command::Start(tag, arguments.check_room().and_then(|()| copy(arguments))));
    }

    pub fn cancel(&self, tag: u64) {
        self.inbox.post(|_| Command::EndCancel(self.outbox.cancel(tag)));
    }

    /// The line is good until the next poll.
    pub fn poll(&self, wait: Duration) -> Option<*const c_char> {
        lock(&self.reader).poll(wait).map(|line| line.as_ptr().cast())
    }

    /// Waits for the requests that are under way.
    pub fn close(self) {
        if self.is_inherited() {
            return std::mem::forget(self);
        }
        // The reader's streams hold the client open.
        drop(self.reader);
        self.inbox.post(|_| Command::Close);
        _ = self.worker.join();
    }
}
