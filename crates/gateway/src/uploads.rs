//! Bounds the memory that request bodies take, for each token holder and in all.
//!
//! A body that is not small reserves its whole size before it is read, so those that are let in can always finish, and
//! keeps it until it is answered. When the node's room is full, the holder with the most gives up an unfinished one.
//! Those that wait for one shard may take no more than is free, so a failed shard leaves room for the others.

use axum::body::{Body, Bytes, HttpBody};
use futures_util::StreamExt;
use lanternfall_model::{Code, Error, Map, Principal, Role, ShardId};
use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard, OnceLock};
use std::time::Duration;
use tokio::sync::Notify;

pub const BODY_BYTES: usize = lanternfall_api::BODY_BYTES;
pub const BODY_TIMEOUT: Duration = Duration::from_secs(30);
/// No more than a connection's own buffer, so the limit on connections bounds these.
const SMALL_BYTES: usize = 8 << 10;
const CREATOR_BYTES: usize = 16 << 20;
const HOLDER_BYTES: usize = 64 << 20;
const NODE_BYTES: usize = 128 << 20;

#[derive(Clone, Default)]
pub struct Uploads(Arc<Mutex<Room>>);

#[derive(Default)]
struct Room {
    shares: Map<Principal, Share>,
    bytes: usize,
    sent: Sent,
    last_number: u64,
}

#[derive(Default)]
struct Share {
    bytes: usize,
    sent: Sent,
    /// Oldest first, each with its size and the way to stop it.
    unfinished: BTreeMap<u64, (usize, Arc<Notify>)>,
}

/// The bodies whose requests have gone to an owner, by its shard.
#[derive(Default)]
struct Sent(Map<ShardId, usize>);

impl Sent {
    fn has_room(&self, shard: ShardId, bytes: usize, size: usize) -> bool {
        self.0.get(&shard).unwrap_or(&0) + bytes + self.0.values().sum::<usize>() <= size
    }

    fn add(&mut self, shard: ShardId, bytes: usize) {
        *self.0.entry(shard).or_default() += bytes;
    }

    fn remove(&mut self, shard: ShardId, bytes: usize) {
        match self.0.get_mut(&shard) {
            Some(held) if *held > bytes => *held -= bytes,
            _ => _ = self.0.remove(&shard),
        }
    }
}

/// A body's reservation. Dropping it frees the room.
pub struct Upload {
    uploads: Uploads,
    holder: Principal,
    number: u64,
    /// Counted here once it has arrived, and until then in its share's `unfinished`.
    finished_bytes: usize,
    shard: OnceLock<ShardId>,
    stop: Arc<Notify>,
}

fn no_room() -> Error {
    Code::Overloaded.because("this node has no room for more large request bodies")
}

fn most_for(holder: &Principal) -> usize {
    if holder.role == Role::Creator { CREATOR_BYTES } else { HOLDER_BYTES }
}

impl Room {
    fn free(&mut self, holder: &Principal, number: u64, finished_bytes: usize) {
        let Some(share) = self.shares.get_mut(holder) else { return };
        let bytes = share.unfinished.remove(&number).map_or(finished_bytes, |(bytes, _)| bytes);
        share.bytes -= bytes;
        self.bytes -= bytes;
        if share.bytes == 0 {
            self.shares.remove(holder);
        }
    }

    /// Stops the oldest unfinished upload of the holder with the most, if that is at least `bytes`.
    fn evict(&mut self, bytes: usize) -> Option<()> {
        let rivals = self.shares.iter().filter(|(_, share)| share.bytes >= bytes && !share.unfinished.is_empty());
        let (holder, share) = rivals.max_by_key(|(_, share)| share.bytes)?;
        let (number, (_, stop)) = share.unfinished.first_key_value()?;
        stop.notify_one();
        self.free(&holder.clone(), *number, 0);
        Some(())
    }
}

impl Uploads {
    fn room(&self) -> MutexGuard<'_, Room> {
        self.0.lock().expect("no holder of the lock panics")
    }

    pub fn bytes(&self) -> usize {
        self.room().bytes
    }

    pub fn reserve(&self, holder: &Principal, bytes: usize) -> Result<Upload, Error> {
        let mut room = self.room();
        let own = room.shares.get(holder).map_or(0, |share| share.bytes) + bytes;
        let most = most_for(holder);
        if own > most {
            let rule = format!("one holder's request bodies may take {} MiB of a node at once", most >> 20);
            return Err(Code::Overloaded.because(rule));
        }
        while room.bytes + bytes > NODE_BYTES {
            room.evict(own).ok_or_else(no_room)?;
        }
        room.bytes += bytes;
        room.last_number += 1;
        let (number, stop) = (room.last_number, Arc::new(Notify::new()));
        let share = room.shares.entry(holder.clone()).or_default();
        share.bytes += bytes;
        share.unfinished.insert(number, (bytes, stop.clone()));
        Ok(Upload {
            uploads: self.clone(),
            holder: holder.clone(),
            number,
            finished_bytes: 0,
            shard: OnceLock::new(),
            stop,
        })
    }

    /// The reservation for the body of a batch's call. A creator's small ones count too, since one connection can bring thousands.
    pub fn keep(&self, holder: &Principal, bytes: usize) -> Result<Option<Box<Upload>>, Error> {
        (bytes > SMALL_BYTES || (bytes > 0 && holder.role == Role::Creator))
            .then(|| Ok(Box::new(self.reserve(holder, bytes)?.finish())))
            .transpose()
    }

    /// Reads a whole body. The reservation is for as long as the request is under way.
    pub async fn read(&self, holder: &Principal, body: Body) -> Result<(Vec<u8>, Option<Box<Upload>>), Error> {
        let declared = body.size_hint().exact().map(|bytes| bytes as usize);
        let (mut chunks, mut bytes, mut upload) = (body.into_data_stream(), Vec::new(), None::<Box<Upload>>);
        let mut chunk = Bytes::new();
        loop {
            let size = declared.unwrap_or(bytes.len() + chunk.len());
            if size > BODY_BYTES {
                return Err(Code::Limit.because(format!("the request's body is larger than {BODY_BYTES} bytes")));
            }
            if size > SMALL_BYTES && upload.is_none() {
                upload = Some(Box::new(self.reserve(holder, declared.unwrap_or(BODY_BYTES))?));
            }
            bytes.reserve(size - bytes.len());
            bytes.extend_from_slice(&std::mem::take(&mut chunk));
            let next = match &upload {
                Some(upload) => Box::pin(upload.unless_stopped(chunks.next())).await?,
                None => chunks.next().await,
            };
            match next {
                Some(next) => chunk = next.map_err(|_| broken_off())?,
                None => return Ok((bytes, upload.map(|upload| Box::new(upload.finish())))),
            }
        }
    }
}

/// The fault is the connection's, so another try of the same request may arrive whole, or have done so.
pub fn broken_off() -> Error {
    Code::Refused.because("the request's body did not arrive whole")
}

impl Upload {
    /// Waits for more of the body, unless its room goes to another holder.
    pub async fn unless_stopped<T>(&self, more: impl Future<Output = T>) -> Result<T, Error> {
        tokio::select! {
            biased;
            () = self.stop.notified() => Err(no_room()),
            more = more => Ok(more),
        }
    }

    /// Its request is about to go to this shard. One that asks several counts for the first.
    pub fn wait_for(&self, shard: ShardId) -> Result<(), Error> {
        let (Room { shares, sent, .. }, bytes) = (&mut *self.uploads.room(), self.finished_bytes);
        let Some(share) = shares.get_mut(&self.holder).filter(|_| self.shard.get().is_none()) else { return Ok(()) };
        if !share.sent.has_room(shard, bytes, most_for(&self.holder)) || !sent.has_room(shard, bytes, NODE_BYTES) {
            return Err(Code::Overloaded.because("too many large request bodies are waiting for this shard"));
        }
        self.shard.get_or_init(|| shard);
        [&mut share.sent, sent].into_iter().for_each(|sent| sent.add(shard, bytes));
        Ok(())
    }

    fn finish(mut self) -> Upload {
        let entry = self.uploads.room().shares.get_mut(&self.holder).and_then(|it| it.unfinished.remove(&self.number));
        self.finished_bytes = entry.map_or(0, |(bytes, _)| bytes);
        self
    }
}

impl Drop for Upload {
    fn drop(&mut self) {
        let room = &mut *self.uploads.room();
        if let (Some(shard), Some(share)) = (self.shard.get(), room.shares.get_mut(&self.holder)) {
            [&mut share.sent, &mut room.sent].into_iter().for_each(|sent| sent.remove(*shard, self.finished_bytes));
        }
        room.free(&self.holder, self.number, self.finished_bytes);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use futures_util::FutureExt;

    #[test]
    fn a_full_node_takes_room_from_those_who_have_most_and_gets_it_all_back() {
        let uploads = Uploads::default();
        let fill = |number: usize| {
            let holder = Principal::new(Role::Creator, format!("c{number}").into());
            Vec::from_iter(std::iter::from_fn(|| uploads.reserve(&holder, BODY_BYTES).ok()))
        };
        let held: Vec<_> = (0..40).map(fill).collect();
        assert_eq!((held[0].len(), uploads.bytes()), (CREATOR_BYTES / BODY_BYTES, NODE_BYTES));
        let is_live = |upload: &&Upload| upload.unless_stopped(async {}).now_or_never().unwrap().is_ok();
        let live: Vec<_> = held.iter().map(|own| own.iter().filter(is_live).count()).collect();
        assert!(live.iter().all(|count| (3..=4).contains(count)), "{live:?}");
        drop(held.into_iter().flatten().map(Upload::finish).collect::<Vec<_>>());
        assert_eq!((uploads.bytes(), uploads.room().shares.len()), (0, 0));
    }

    #[test]
    fn many_holders_bodies_for_one_shard_take_half_of_the_node() {
        let uploads = Uploads::default();
        let send = |number: usize, shard| {
            let holder = Principal::new(Role::Creator, format!("c{number}").into());
            let upload = uploads.reserve(&holder, BODY_BYTES)?.finish();
            upload.wait_for(shard).map(|()| upload)
        };
        for _ in 0..2 {
            let _held = Vec::from_iter((0..400).flat_map(|number| send(number / 20, 7)));
            assert_eq!(uploads.bytes(), NODE_BYTES / 2);
            assert!(send(0, 1).is_ok() && send(30, 1).is_ok());
        }
        assert!(uploads.room().sent.0.is_empty());
    }
}
