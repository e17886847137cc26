//! The node's room for HTTP connections. When it is full, the oldest that has shown no token gives way.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard};
use std::{future::poll_fn, pin::pin, task::Poll, time::Duration};
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, timeout_at};

/// Time enough to send a first request.
const GRACE: Duration = Duration::from_millis(500);

pub struct Places {
    free: Arc<Semaphore>,
    /// By their order of arrival.
    strangers: Arc<Strangers>,
    last_number: u64,
}

#[derive(Default)]
struct Strangers(Mutex<BTreeMap<u64, (Instant, Arc<Notify>)>>);

impl Strangers {
    fn all(&self) -> MutexGuard<'_, BTreeMap<u64, (Instant, Arc<Notify>)>> {
        self.0.lock().expect("no holder of the lock panics")
    }
}

pub struct Place {
    strangers: Arc<Strangers>,
    number: u64,
    is_kept: AtomicBool,
    evicted: Arc<Notify>,
    _permit: OwnedSemaphorePermit,
}

impl Places {
    pub fn new(count: usize) -> Places {
        Places { free: Arc::new(Semaphore::new(count)), strangers: Arc::default(), last_number: 0 }
    }

    /// For a caller who is waiting.
    pub async fn take(&mut self) -> Place {
        let permit = loop {
            let oldest = self.strangers.all().first_key_value().map(|(number, (since, _))| (*number, *since));
            let since = oldest.map_or_else(Instant::now, |(_, since)| since);
            if let Ok(permit) = timeout_at(since + GRACE, self.free.clone().acquire_owned()).await {
                break permit;
            }
            if let Some((_, evicted)) = oldest.and_then(|(number, _)| self.strangers.all().remove(&number)) {
                evicted.notify_one();
                break self.free.clone().acquire_owned().await;
            }
        };
        self.last_number += 1;
        let (number, evicted) = (self.last_number, Arc::new(Notify::new()));
        self.strangers.all().insert(number, (Instant::now(), evicted.clone()));
        let _permit = permit.expect("the semaphore stays open");
        Place { strangers: self.strangers.clone(), number, is_kept: false.into(), evicted, _permit }
    }
}

impl Place {
    /// Its caller has shown a token.
    pub fn keep(&self) {
        let was_in_time = self.strangers.all().remove(&self.number).is_some();
        self.is_kept.fetch_or(was_in_time, Relaxed);
    }

    pub fn is_kept(&self) -> bool {
        self.is_kept.load(Relaxed)
    }

    /// This is polled twice for each request, so it takes no lock once the place is kept.
    pub async fn evicted(&self) {
        let mut notice = pin!(self.evicted.notified());
        poll_fn(|cx| if self.is_kept() { Poll::Pending } else { notice.as_mut().poll(cx) }).await;
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        self.keep();
    }
}
