//! The interface of the tokio client. Every method queues its request when it is called, not when it is awaited.

use crate::{Call, ClusterFile, Peek};
use lanternfall_model::protocol::*;
use lanternfall_model::*;
use std::{marker::PhantomData, pin::Pin, sync::Arc, task, time::Duration};

#[derive(Clone, Debug, Default)]
pub struct Options {
    /// How long calls may wait for others to share their frames.
    pub linger: Duration,
    pub in_flight_per_shard: usize,
    pub home: Option<NodeId>,
}

#[derive(Clone, Debug, Default)]
pub struct Event {
    pub args: Packed,
    pub avatar: Option<Name>,
    pub offer: Option<Offer>,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Handled {
    pub result: Packed,
    pub version: u64,
}

pub struct Answer<T>(PhantomData<T>);

impl<T> Future for Answer<T> {
    type Output = Result<T, Error>;
    fn poll(self: Pin<&mut Self>, _: &mut task::Context<'_>) -> task::Poll<Self::Output> {
        todo!()
    }
}

#[derive(Clone)]
pub struct Client;

impl Client {
    pub async fn connect(_cluster: &ClusterFile) -> Result<Client, Error> {
        todo!()
    }
    pub async fn connect_with(_cluster: &ClusterFile, _options: Options) -> Result<Client, Error> {
        todo!()
    }
    /// The same session, with another deadline for calls made through the result.
    pub fn with_timeout(&self, _timeout: Duration) -> Client {
        todo!()
    }
    pub fn map(&self) -> Arc<ShardMap> {
        todo!()
    }
    pub fn holder(&self) -> &Principal {
        todo!()
    }
    pub fn request(&self, _call: Call) -> Answer<Reply> {
        todo!()
    }
    pub fn event(&self, _id: &str, _name: &str, _event: Event) -> Answer<Handled> {
        todo!()
    }
    pub fn write(&self, _id: &str, _write: Write) -> Answer<u64> {
        todo!()
    }
    pub fn create(&self, _id: &str, _create: Create) -> Answer<u64> {
        todo!()
    }
    pub fn delete(&self, _id: &str) -> Answer<u64> {
        todo!()
    }
    pub fn get(&self, _id: &str) -> Answer<ObjectView> {
        todo!()
    }
    pub fn peek(&self, _peek: Peek) -> Answer<ObjectView> {
        todo!()
    }
    /// Answers with the new versions of `from` and `to`.
    pub fn transfer(&self, _from: &str, _to: &str, _give: Items, _take: Items) -> Answer<(u64, u64)> {
        todo!()
    }
    /// Answers with the source's hash.
    pub fn deploy(&self, _script: &str, _source: &str) -> Answer<Name> {
        todo!()
    }
    pub fn rollback(&self, _script: &str) -> Answer<Name> {
        todo!()
    }
    pub fn list(&self, _region: &str, _after: &str, _limit: u32) -> Answer<Vec<Name>> {
        todo!()
    }
    pub fn transfers(&self, _id: &str, _limit: u32) -> Answer<Vec<TransferRecord>> {
        todo!()
    }
    pub fn announce(&self, _region: &str, _ids: Vec<Name>) {
        todo!()
    }
    pub fn follow(&self, _id: &str) -> Following {
        todo!()
    }
    pub fn pipeline(&self) -> Pipeline {
        todo!()
    }
}

#[derive(Clone, Debug, PartialEq)]
pub enum Update {
    View {
        id: Name,
        version: u64,
        object: Option<Arc<ObjectView>>,
    },
    Emit {
        id: Name,
        name: Name,
        data: Packed,
    },
    /// Some of this object's emits may have been missed.
    Missed {
        id: Name,
    },
}

pub struct Following;

impl Following {
    pub fn add(&self, _id: &str) {
        todo!()
    }
    pub fn remove(&self, _id: &str) {
        todo!()
    }
    pub async fn next(&mut self) -> Result<Update, Error> {
        todo!()
    }
}

/// Calls in bulk, with no future for each.
pub struct Pipeline;

impl Pipeline {
    /// Buffers a call until `flush`.
    pub fn submit(&mut self, _tag: u64, _call: Call) {
        todo!()
    }
    pub fn flush(&mut self) {
        todo!()
    }
    /// Calls submitted and not yet drained.
    pub fn in_flight(&self) -> usize {
        todo!()
    }
    /// Appends the outcomes that have arrived, without waiting. Any thread may call it.
    pub fn try_drain(&mut self, _into: &mut Vec<(u64, Outcome)>) {
        todo!()
    }
    /// Flushes, waits for at least one outcome, and appends all that have arrived. Safe to cancel.
    pub async fn drain(&mut self, _into: &mut Vec<(u64, Outcome)>) {
        todo!()
    }
}
