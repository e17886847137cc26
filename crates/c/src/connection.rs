//! What an `lf_client` is: the ends of the two queues that a game's threads hold.

use crate::inbox::{Arguments, Command, Inbox, Job};
use crate::outbox::{self, Outbox, Reader};
use crate::{lock, process, worker};
use lanternfall_client::{ClusterFile, inherited};
use lanternfall_model::{Code, Error};
use std::sync::atomic::{AtomicPtr, Ordering};
use std::sync::{Arc, Mutex};
use std::{ffi::c_char, ptr, thread::JoinHandle, time::Duration};

pub struct Connection {
    inbox: Arc<Inbox>,
    answers: Answers,
    /// Those of the latest forked child that has used the connection. They are never freed.
    childs_answers: AtomicPtr<Answers>,
    worker: JoinHandle<()>,
}

/// One process's way to its answers. A child must leave its parent's alone, since their locks may have been held at the fork.
struct Answers {
    outbox: Outbox,
    reader: Mutex<Reader>,
    forks: u32,
}

impl Answers {
    fn new() -> Answers {
        let (outbox, reader) = outbox::open();
        Answers { outbox, reader: Mutex::new(reader), forks: process::forks() }
    }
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
        let (inbox, answers) = (Arc::<Inbox>::default(), Answers::new());
        let worker = worker::start(read_cluster(cluster)?, inbox.clone(), answers.outbox.clone())?;
        Ok(Connection { inbox, answers, childs_answers: AtomicPtr::new(ptr::null_mut()), worker })
    }

    /// A forked child has its parent's memory, but not the thread that does the work.
    fn is_inherited(&self) -> bool {
        process::forks() != self.answers.forks
    }

    fn own_answers(&self) -> &Answers {
        while self.is_inherited() {
            let latest = self.childs_answers.load(Ordering::Acquire);
            // SAFETY: it is null, or comes from a box that is never freed.
            if let Some(own) = unsafe { latest.as_ref() }.filter(|answers| answers.forks == process::forks()) {
                return own;
            }
            let new = Box::into_raw(Box::new(Answers::new()));
            _ = self.childs_answers.compare_exchange(latest, new, Ordering::AcqRel, Ordering::Acquire);
        }
        &self.answers
    }

    /// `copy` takes the caller's arguments.
    pub fn send(&self, tag: u64, copy: impl FnOnce(&mut Arguments) -> Result<Job, Error>) {
        let outbox = &self.own_answers().outbox;
        let polled = outbox.polled();
        if !self.is_inherited() {
            self.inbox.post(|into| Command::Start { tag, polled, job: into.check_room().and_then(|()| copy(into)) });
        } else if outbox.admit(tag, polled) {
            outbox.responder(tag).fail(inherited());
        }
    }

    pub fn cancel(&self, tag: u64) {
        if !self.is_inherited() {
            self.inbox.post(|_| Command::EndCancel(self.answers.outbox.cancel(tag)));
        }
    }

    /// The line is good until the next poll.
    pub fn poll(&self, wait: Duration) -> Option<*const c_char> {
        lock(&self.own_answers().reader).poll(wait).map(|line| line.as_ptr().cast())
    }

    /// Waits for the requests that are under way.
    pub fn close(self) {
        if self.is_inherited() {
            return std::mem::forget(self);
        }
        // The reader's streams hold the client open.
        drop(self.answers.reader);
        self.inbox.post(|_| Command::Close);
        _ = self.worker.join();
    }
}
