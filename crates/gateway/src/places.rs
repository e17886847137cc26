//! The node's room for HTTP connections. When it is full, the oldest *stranger* gives way.
//!
//! A connection is a stranger until it shows a token, and again once it stops showing a good one. A holder may keep no more
//! places than are left, and its further connections stay strangers. So no one can lock the others out.

use lanternfall_model::Map;
use lanternfall_model::tokens::TokenHolder;
use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard};
use std::{future::poll_fn, pin::pin, task::Poll, time::Duration};
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, timeout_at};

/// Time enough to send a first request.
const GRACE: Duration = Duration::from_millis(500);
/// A kept connection's requests have their token looked at so often.
const REVIEW_INTERVAL: Duration = Duration::from_secs(1);

pub struct Places {
    free: Arc<Semaphore>,
    register: Arc<Mutex<Register>>,
    last_number: u64,
}

#[derive(Default)]
struct Register {
    /// By their order of arrival.
    strangers: BTreeMap<u64, (Instant, Arc<Notify>)>,
    kept: Map<TokenHolder, usize>,
    unkept: usize,
}

fn lock<T>(shared: &Mutex<T>) -> MutexGuard<'_, T> {
    shared.lock().expect("no holder of the lock panics")
}

pub struct Place {
    register: Arc<Mutex<Register>>,
    number: u64,
    is_kept: AtomicBool,
    /// For whom it is kept, and when that holder last showed its token.
    keeper: Mutex<Option<(TokenHolder, Instant)>>,
    evicted: Arc<Notify>,
    _permit: OwnedSemaphorePermit,
}

impl Places {
    pub fn new(count: usize) -> Places {
        let register = Arc::new(Mutex::new(Register { unkept: count, ..Register::default() }));
        Places { free: Arc::new(Semaphore::new(count)), register, last_number: 0 }
    }

    /// For a caller who is waiting.
    pub async fn take(&mut self) -> Place {
        let permit = loop {
            let oldest = lock(&self.register).strangers.first_key_value().map(|(number, (since, _))| (*number, *since));
            let since = oldest.map_or_else(Instant::now, |(_, since)| since);
            if let Ok(permit) = timeout_at(since + GRACE, self.free.clone().acquire_owned()).await {
                break permit;
            }
            if let Some((_, evicted)) = oldest.and_then(|(number, _)| lock(&self.register).strangers.remove(&number)) {
                evicted.notify_one();
                break self.free.clone().acquire_owned().await;
            }
        };
        self.last_number += 1;
        let (number, evicted) = (self.last_number, Arc::new(Notify::new()));
        lock(&self.register).strangers.insert(number, (Instant::now(), evicted.clone()));
        let _permit = permit.expect("the semaphore stays open");
        Place {
            register: self.register.clone(),
            number,
            is_kept: false.into(),
            keeper: Mutex::default(),
            evicted,
            _permit,
        }
    }
}

impl Place {
    /// For each request. `holder` says whose good token that has, if any.
    pub fn review(&self, holder: impl FnOnce() -> Option<TokenHolder>) {
        let (mut keeper, now) = (lock(&self.keeper), Instant::now());
        if keeper.as_ref().is_some_and(|(_, shown)| now < *shown + REVIEW_INTERVAL) {
            return;
        }
        let (holder, mut register) = (holder(), lock(&self.register));
        if let Some((earlier, _)) = keeper.take() {
            register.release(earlier);
            register.strangers.insert(self.number, (now, self.evicted.clone()));
        }
        *keeper = holder.filter(|holder| register.may_keep(self.number, holder)).map(|holder| (holder, now));
        if let Some((holder, _)) = &*keeper {
            register.keep(self.number, holder.clone());
        }
        self.is_kept.store(keeper.is_some(), Relaxed);
    }

    /// This is polled twice for each request, so it takes no lock while the place is kept. Poll it after its connection,
    /// which may have just become a stranger.
    pub async fn evicted(&self) {
        let mut notice = pin!(self.evicted.notified());
        poll_fn(|cx| if self.is_kept.load(Relaxed) { Poll::Pending } else { notice.as_mut().poll(cx) }).await;
    }
}

impl Register {
    /// A place that is no longer listed has been evicted.
    fn may_keep(&self, number: u64, holder: &TokenHolder) -> bool {
        self.strangers.contains_key(&number) && self.kept.get(holder).copied().unwrap_or(0) + 1 < self.unkept
    }

    fn keep(&mut self, number: u64, holder: TokenHolder) {
        self.strangers.remove(&number);
        *self.kept.entry(holder).or_default() += 1;
        self.unkept -= 1;
    }

    fn release(&mut self, holder: TokenHolder) {
        self.unkept += 1;
        if let Some(places @ 2..) = self.kept.remove(&holder) {
            self.kept.insert(holder, places - 1);
        }
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        let (keeper, mut register) = (lock(&self.keeper).take(), lock(&self.register));
        register.strangers.remove(&self.number);
        if let Some((holder, _)) = keeper {
            register.release(holder);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use futures_util::FutureExt;
    use lanternfall_model::tokens::TokenRole;

    fn rook() -> Option<TokenHolder> {
        Some(TokenHolder { role: TokenRole::Creator, name: "rook".into(), regions: Default::default() })
    }

    #[tokio::test]
    async fn a_holder_keeps_half_of_the_places_and_none_once_its_token_is_bad() {
        let (mut places, mut taken) = (Places::new(8), Vec::new());
        for _ in 0..8 {
            taken.push_mut(places.take().await).review(rook);
        }
        let mut evict_one = async |taken: &[Place]| {
            assert!(tokio::time::timeout(REVIEW_INTERVAL, places.take()).await.is_err());
            taken.iter().position(|place| place.evicted().now_or_never().is_some())
        };
        assert_eq!(evict_one(&taken).await, Some(4));
        taken[0].review(rook);
        taken[1].review(|| None);
        assert_eq!(evict_one(&taken).await, Some(1));
    }
}
