//! The way from a game's threads to the library's.
//!
//! Calls are copied into one batch, which the library's thread swaps for an empty one. An allocation for each call, freed
//! by the other thread, took most of a tick's time in the library (journal/engine-clients.md).

use crate::outbox::Cancel;
use crate::{KEPT_BYTES, lock};
use lanternfall_model::{Code, Error, space::Point};
use std::{ops::Range, sync::Mutex};
use tokio::sync::Notify;

/// A loop that sends large bodies could otherwise fill memory.
const BATCH_BYTES: usize = 128 << 20;

/// A place in one of its batch's two lists.
pub type Span = Range<usize>;

pub enum Job {
    Request {
        method: Span,
        path: Span,
        body: Span,
        key: Option<Span>,
    },
    /// Each id ends with a zero.
    Frame {
        region: Span,
        number: u64,
        ids: Span,
        points: Span,
    },
}

pub enum Command {
    Start {
        tag: u64,
        /// How many answers had been polled by then.
        polled: usize,
        job: Result<Job, Error>,
    },
    /// Every watch that was asked for before this cancel has been seen.
    EndCancel(Cancel),
    Close,
}

/// What calls' pointers pointed to, not yet checked.
#[derive(Default)]
pub struct Arguments {
    pub bytes: Vec<u8>,
    pub points: Vec<Point>,
}

/// Returns where the items lie.
pub fn append<T: Copy>(list: &mut Vec<T>, items: &[T]) -> Span {
    list.extend_from_slice(items);
    list.len() - items.len()..list.len()
}

impl Arguments {
    pub fn check_room(&self) -> Result<(), Error> {
        if self.bytes.len() + size_of_val(&*self.points) > BATCH_BYTES {
            return Err(Code::Overloaded.because("this client is given requests faster than it can read them"));
        }
        Ok(())
    }

    pub fn add_text(&mut self, text: &[u8]) -> Span {
        append(&mut self.bytes, text)
    }

    pub fn add_points(&mut self, points: &[Point]) -> Span {
        append(&mut self.points, points)
    }

    pub fn add_ids<'a>(&mut self, ids: impl Iterator<Item = Result<&'a [u8], Error>>) -> Result<Span, Error> {
        let start = self.bytes.len();
        for id in ids {
            self.bytes.extend_from_slice(id?);
            self.bytes.push(0);
        }
        Ok(start..self.bytes.len())
    }
}

#[derive(Default)]
pub struct Batch {
    pub arguments: Arguments,
    pub commands: Vec<Command>,
}

#[derive(Default)]
pub struct Inbox {
    batch: Mutex<Batch>,
    arrived: Notify,
}

impl Inbox {
    pub fn post(&self, copy: impl FnOnce(&mut Arguments) -> Command) {
        let mut batch = lock(&self.batch);
        let command = copy(&mut batch.arguments);
        batch.commands.push(command);
        if batch.commands.len() == 1 {
            drop(batch);
            self.arrived.notify_one();
        }
    }

    /// Gives back a batch that is done with, and waits for the next.
    pub async fn exchange(&self, mut batch: Batch) -> Batch {
        let Arguments { bytes, points } = &mut batch.arguments;
        if bytes.capacity() + size_of::<Point>() * points.capacity() > KEPT_BYTES {
            batch = Batch::default();
        } else {
            bytes.clear();
            points.clear();
        }
        loop {
            std::mem::swap(&mut batch, &mut *lock(&self.batch));
            if !batch.commands.is_empty() {
                return batch;
            }
            self.arrived.notified().await;
        }
    }
}
