//! How the side threads reach the core thread. Waking it is a system call, so they do that only while it waits.

use lanternfall_gateway::CoreJob;
use lanternfall_model::{Error, Micros};
use lanternfall_script::Script;
use lanternfall_world::{ClientId, DiskDone, Status};
use std::mem;
use std::sync::{Arc, Mutex};

pub enum Mail {
    Disk(DiskDone),
    Compiled {
        job: u64,
        script: Result<Script, Error>,
    },
    /// The switch is ready for this node.
    MayAttach,
    /// A frame from the gateway.
    ToClient(ClientId, Vec<u8>),
    /// The answer comes with the time that it took.
    WantStatus(tokio::sync::oneshot::Sender<(Status, Micros)>),
    /// Something brief that a side thread needs done on the core.
    WithCore(CoreJob),
    /// Hand the shards over, and stop.
    Retire,
}

#[derive(Default)]
struct Contents {
    mail: Vec<Mail>,
    core_is_waiting: bool,
}

#[derive(Clone)]
pub struct Mailer(Arc<(Mutex<Contents>, mio::Waker)>);

impl Mailer {
    pub fn new(waker: mio::Waker) -> Mailer {
        Mailer(Arc::new((Mutex::default(), waker)))
    }

    pub fn send(&self, mail: Mail) {
        let mut contents = self.0.0.lock().unwrap();
        contents.mail.push(mail);
        if mem::take(&mut contents.core_is_waiting) {
            drop(contents);
            self.0.1.wake().expect("an eventfd accepts writes");
        }
    }

    /// Says whether the core may block. If so, the next mail wakes it.
    pub fn begin_waiting(&self) -> bool {
        let mut contents = self.0.0.lock().unwrap();
        contents.core_is_waiting = contents.mail.is_empty();
        contents.core_is_waiting
    }

    pub fn collect(&self, into: &mut Vec<Mail>) {
        let mut contents = self.0.0.lock().unwrap();
        contents.core_is_waiting = false;
        into.append(&mut contents.mail);
    }
}
