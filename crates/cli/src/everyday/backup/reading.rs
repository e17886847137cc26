//! Reads a cut's shards side by side. Each is tried again by itself, and is kept in memory until it is whole.

use super::{PATIENCE, call, lower_priority, patiently, progress, unexpected};
use crate::everyday::window::Window;
use futures_util::{StreamExt, TryStreamExt, stream};
use indicatif::ProgressBar;
use lanternfall_client::Client;
use lanternfall_model::archive::Changes;
use lanternfall_model::backup::{Backup, Captured, Cut, KEEP_MS, PAGE_BYTES, Position, Settlement};
use lanternfall_model::{Error, Name};
use std::cell::RefCell;
use std::sync::Arc;
use std::time::Instant;
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore, mpsc};

const SHARDS_AT_ONCE: usize = 16;
const BYTES_IN_FLIGHT: usize = 4 << 20;
/// Of the shards that are being read or written, as their owners count them. A larger shard goes alone.
const HELD_BYTES_MAX: usize = 1 << 30;
/// One object's timers can make a page of megabytes, which takes this long on a slow line.
const PAGE_TIMEOUT_MS: u32 = 20_000;

/// How the shards are asked for, and what is kept of each page.
pub trait Form {
    type Page: Send + 'static;

    fn request(&self, take: u64, captured: &Captured, after: Option<Position>) -> Backup;
    /// This is most of a backup's work, and runs on other threads.
    fn page(changes: Changes, settlement: &Settlement) -> std::io::Result<Self::Page>;
    /// With scripts.
    fn objects_in(page: &Self::Page) -> u64;
}

/// All of one shard.
pub struct ReadShard<P> {
    pub captured: Captured,
    pub pages: Vec<P>,
    _memory: OwnedSemaphorePermit,
}

pub struct Reader<'a, F> {
    form: F,
    client: &'a Client,
    cut: &'a Cut,
    settlement: Arc<Settlement>,
    memory: Arc<Semaphore>,
    /// Bounds the threads that work on pages. Each has a heap of its own, whose memory the kernel must first clear.
    threads: Semaphore,
    window: RefCell<Window>,
    window_changed: Notify,
    progress: ProgressBar,
}

impl<'a, F: Form> Reader<'a, F> {
    /// `cut` may have only some of the shards, and `settlement` is that of all.
    pub fn new(client: &'a Client, cut: &'a Cut, settlement: Settlement, form: F) -> Reader<'a, F> {
        Reader {
            form,
            client,
            cut,
            settlement: Arc::new(settlement),
            memory: Arc::new(Semaphore::new(HELD_BYTES_MAX)),
            threads: Semaphore::new(std::thread::available_parallelism().map_or(1, usize::from) + 1),
            window: RefCell::new(Window::up_to(BYTES_IN_FLIGHT)),
            window_changed: Notify::new(),
            progress: progress(cut.captures.iter().map(|captured| captured.objects).sum()),
        }
    }

    pub async fn read_all(&self, parts: mpsc::UnboundedSender<ReadShard<F::Page>>) -> anyhow::Result<()> {
        let mut shards = Vec::from_iter(self.cut.shards.iter().zip(&self.cut.captures));
        // Neighbouring shards often share an owner. Addresses are unrelated to slots, so their order spreads the load.
        shards.sort_by_key(|(address, _)| *address);
        let reads = stream::iter(shards).map(|(shard, captured)| self.read(shard, captured));
        let mut reads = reads.buffer_unordered(SHARDS_AT_ONCE);
        while let Some(part) = reads.try_next().await? {
            // If the writer has stopped, it has an error of its own to report.
            _ = parts.send(part);
        }
        self.progress.finish_and_clear();
        Ok(())
    }

    async fn read(&self, shard: &Name, captured: &Captured) -> anyhow::Result<ReadShard<F::Page>> {
        let memory = self.memory.clone().acquire_many_owned(captured.bytes.min(HELD_BYTES_MAX) as u32).await?;
        let count = |pages: &[F::Page]| pages.iter().map(F::objects_in).sum();
        let request = |after| self.form.request(self.cut.take, captured, after);
        let first = self.fetch(shard, request(None), captured.bytes.min(PAGE_BYTES)).await?;
        let (is_whole, mut pages, mut next) = (first.since.is_none(), Vec::new(), Some(first));
        while let Some(changes) = next.take() {
            if changes.page.is_first {
                self.progress.dec(count(&pages));
                pages.clear();
            }
            let (after, bytes) = (changes.page.next, changes.page.bytes);
            let fetch_next = async {
                if after.is_some() {
                    next = Some(self.fetch(shard, request(after), bytes).await?);
                }
                anyhow::Ok(())
            };
            let (text, ()) = tokio::try_join!(self.work_on(changes), fetch_next)?;
            self.progress.inc(F::objects_in(&text));
            pages.push(text);
        }
        let (kept, sent) = (captured.objects, count(&pages));
        anyhow::ensure!(sent == kept || !is_whole, "a shard kept {kept} objects and scripts, and sent {sent}");
        self.progress.inc(kept.saturating_sub(sent));
        _ = self.client.request(call(shard, Backup::Abandon { take: self.cut.take }, KEEP_MS)).await;
        Ok(ReadShard { captured: captured.clone(), pages, _memory: memory })
    }

    async fn work_on(&self, changes: Changes) -> anyhow::Result<F::Page> {
        let (_thread, settlement) = (self.threads.acquire().await?, self.settlement.clone());
        let work = move || {
            lower_priority();
            F::page(changes, &settlement)
        };
        Ok(tokio::task::spawn_blocking(work).await??)
    }

    /// `bytes` is how large the page is likely to be.
    async fn fetch(&self, shard: &Name, request: Backup, bytes: usize) -> Result<Changes, Error> {
        patiently(PATIENCE, async || {
            while !self.window.borrow().has_room() {
                self.window_changed.notified().await;
            }
            let place = self.window.borrow_mut().enter(bytes, Instant::now());
            let outcome = self.client.request(call(shard, request.clone(), PAGE_TIMEOUT_MS)).await;
            self.window.borrow_mut().leave(place, Instant::now());
            self.window_changed.notify_waiters();
            Changes::of(outcome?).ok_or_else(unexpected)
        })
        .await
    }
}
