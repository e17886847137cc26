//! Reads a cut's shards side by side. Each is tried again by itself, and is kept in memory until it is whole.

use super::{PATIENCE, call, patiently, progress, unexpected};
use crate::everyday::window::Window;
use futures_util::{StreamExt, TryStreamExt, stream};
use indicatif::ProgressBar;
use lanternfall_client::Client;
use lanternfall_model::backup::file::PageText;
use lanternfall_model::backup::{Backup, Captured, Cut, KEEP_MS, PAGE_BYTES, Page, Position, Settlement};
use lanternfall_model::protocol::Reply;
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

/// All of one shard.
pub struct Part {
    pub pages: Vec<PageText>,
    _memory: OwnedSemaphorePermit,
}

pub struct Reader<'a> {
    client: &'a Client,
    cut: &'a Cut,
    settlement: Arc<Settlement>,
    memory: Arc<Semaphore>,
    window: RefCell<Window>,
    window_changed: Notify,
    progress: ProgressBar,
}

impl<'a> Reader<'a> {
    pub fn new(client: &'a Client, cut: &'a Cut) -> Reader<'a> {
        Reader {
            client,
            cut,
            settlement: Arc::new(Settlement::of(cut.captures.clone())),
            memory: Arc::new(Semaphore::new(HELD_BYTES_MAX)),
            window: RefCell::new(Window::up_to(BYTES_IN_FLIGHT)),
            window_changed: Notify::new(),
            progress: progress(cut.captures.iter().map(|captured| captured.objects).sum()),
        }
    }

    pub async fn read_all(&self, parts: mpsc::UnboundedSender<Part>) -> anyhow::Result<()> {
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

    async fn read(&self, shard: &Name, captured: &Captured) -> anyhow::Result<Part> {
        let memory = self.memory.clone().acquire_many_owned(captured.bytes.min(HELD_BYTES_MAX) as u32).await?;
        let count = |pages: &[PageText]| pages.iter().map(PageText::objects_and_scripts).sum();
        let (mut pages, mut next) = (Vec::new(), Some(self.fetch(shard, None, captured.bytes.min(PAGE_BYTES)).await?));
        while let Some(mut page) = next.take() {
            if page.is_first {
                self.progress.dec(count(&pages));
                pages.clear();
            }
            let (after, bytes, settlement) = (page.next, page.bytes, self.settlement.clone());
            let text = tokio::task::spawn_blocking(move || {
                settlement.settle(&mut page);
                PageText::of(page)
            });
            if after.is_some() {
                next = Some(self.fetch(shard, after, bytes).await?);
            }
            let text = text.await?;
            self.progress.inc(text.objects_and_scripts());
            pages.push(text);
        }
        let (kept, sent) = (captured.objects, count(&pages));
        anyhow::ensure!(sent == kept, "a shard kept {kept} objects and scripts, and sent {sent}");
        _ = self.client.request(call(shard, Backup::Abandon { take: self.cut.take }, KEEP_MS)).await;
        Ok(Part { pages, _memory: memory })
    }

    /// `bytes` is how large the page is likely to be.
    async fn fetch(&self, shard: &Name, after: Option<Position>, bytes: usize) -> Result<Page, Error> {
        patiently(PATIENCE, async || {
            while !self.window.borrow().has_room() {
                self.window_changed.notified().await;
            }
            let place = self.window.borrow_mut().enter(bytes, Instant::now());
            let page = Backup::PageWithSerials { take: self.cut.take, after };
            let request = call(shard, page, PAGE_TIMEOUT_MS);
            let outcome = self.client.request(request).await;
            self.window.borrow_mut().leave(place, Instant::now());
            self.window_changed.notify_waiters();
            if let Reply::Page(page) = outcome? { Ok(*page) } else { Err(unexpected()) }
        })
        .await
    }
}
