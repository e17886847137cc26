//! One bound on all that a program keeps for readers who have not taken it yet, such as a gateway does for its callers.
//!
//! Each reader has a *share*, which may hold no more than is free. So the slowest are refused first, and newcomers last.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

/// A stream's backlog stops when its share holds this part of what is free. The rest lets the share's streams be sent.
const BACKLOG_PARTS: usize = 3;

pub struct UnreadRoom {
    size: usize,
    total: AtomicUsize,
}

pub struct UnreadShare {
    room: Arc<UnreadRoom>,
    own: AtomicUsize,
}

/// A part of a share, which is given back when this is dropped. With no share, it only counts.
#[derive(Default)]
pub struct UnreadBytes {
    share: Option<Arc<UnreadShare>>,
    bytes: usize,
}

impl UnreadRoom {
    pub fn of(size: usize) -> Arc<UnreadRoom> {
        Arc::new(UnreadRoom { size, total: 0.into() })
    }

    pub fn add_share(self: &Arc<Self>) -> Arc<UnreadShare> {
        Arc::new(UnreadShare { room: self.clone(), own: 0.into() })
    }

    pub fn bytes(&self) -> usize {
        self.total.load(Relaxed)
    }
}

impl UnreadShare {
    /// One that holds nothing always has room.
    pub fn has_room(&self, bytes: usize) -> bool {
        self.fits(1, bytes)
    }

    fn fits(&self, parts: usize, bytes: usize) -> bool {
        let own = self.own.load(Relaxed);
        own == 0 || parts * own + bytes + self.room.bytes() <= self.room.size
    }

    pub fn charge(self: Arc<Self>, bytes: usize) -> UnreadBytes {
        let mut charge = UnreadBytes::within(Some(self));
        charge.add(bytes);
        charge
    }
}

impl UnreadBytes {
    pub(super) fn within(share: Option<Arc<UnreadShare>>) -> UnreadBytes {
        UnreadBytes { share, bytes: 0 }
    }

    pub(super) fn get(&self) -> usize {
        self.bytes
    }

    /// Whether this stream's backlog may grow by `bytes`. One whose reader keeps up may use all of its share.
    pub(super) fn has_room(&self, bytes: usize) -> bool {
        let parts = if self.bytes == 0 { 1 } else { BACKLOG_PARTS };
        self.share.as_ref().is_none_or(|share| share.fits(parts, bytes))
    }

    fn counts(&self) -> impl Iterator<Item = &AtomicUsize> {
        self.share.iter().flat_map(|share| [&share.own, &share.room.total])
    }

    pub(super) fn add(&mut self, bytes: usize) {
        self.bytes += bytes;
        self.counts().for_each(|count| _ = count.fetch_add(bytes, Relaxed));
    }

    pub(super) fn remove(&mut self, bytes: usize) {
        self.bytes -= bytes;
        self.counts().for_each(|count| _ = count.fetch_sub(bytes, Relaxed));
    }
}

impl Drop for UnreadBytes {
    fn drop(&mut self) {
        self.remove(self.bytes);
    }
}
