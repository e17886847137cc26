//! A queue that any thread posts to, and that one task empties in bulk.

use std::sync::{Mutex, MutexGuard};
use std::task::{Poll, Waker};

pub struct Mailbox<T>(Mutex<Contents<T>>);

struct Contents<T> {
    items: Vec<T>,
    /// The task that waits for the next item.
    reader: Option<Waker>,
}

impl<T> Default for Mailbox<T> {
    fn default() -> Mailbox<T> {
        Mailbox(Mutex::new(Contents { items: Vec::new(), reader: None }))
    }
}

impl<T> Mailbox<T> {
    fn contents(&self) -> MutexGuard<'_, Contents<T>> {
        self.0.lock().expect("no holder of the lock panics")
    }

    pub fn post(&self, item: T) {
        let mut contents = self.contents();
        contents.items.push(item);
        if let Some(reader) = contents.reader.take() {
            drop(contents);
            reader.wake();
        }
    }

    /// Moves everything to the end of `into`, and says how much that was.
    pub fn take(&self, into: &mut Vec<T>) -> usize {
        let items = &mut self.contents().items;
        let count = items.len();
        if into.is_empty() {
            std::mem::swap(items, into)
        } else {
            into.append(items)
        }
        count
    }

    /// Ends once there is something to take. Safe to cancel.
    pub fn wait(&self) -> impl Future<Output = ()> {
        std::future::poll_fn(|context| {
            let mut contents = self.contents();
            if !contents.items.is_empty() {
                return Poll::Ready(());
            }
            contents.reader = Some(context.waker().clone());
            Poll::Pending
        })
    }
}
