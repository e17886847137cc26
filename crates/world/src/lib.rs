//! One node's core. Frames, disk completions and the time go in; frames, disk jobs and a deadline come out.

mod api;

pub use api::*;
use lanternfall_log::Disk;
use lanternfall_model::{Error, Micros, NodeId, Principal, ShardMap};
use lanternfall_script::Script;
use std::{io, sync::Arc};

#[derive(Clone)]
pub struct Ledger;

impl lanternfall_log::Machine for Ledger {
    fn encode(&self) -> Vec<u8> {
        todo!()
    }
    fn decode(_: &[u8]) -> io::Result<Ledger> {
        todo!()
    }
}

/// Not `Send`. Call `set_time`, hand over the input that arrived before that time, call `step`, and drain
/// `poll_output`. Frames between nodes may be lost, repeated or reordered.
pub struct Node;

impl Node {
    pub fn open(_config: Config, _disk: &mut dyn Disk, _now: Micros) -> io::Result<Node> {
        todo!()
    }
    pub fn set_time(&mut self, _now: Micros, _unix_ms: u64) {
        todo!()
    }
    pub fn handle_peer_frame(&mut self, _from: NodeId, _frame: &[u8]) -> Result<(), Error> {
        todo!()
    }
    pub fn handle_client_opened(&mut self, _client: ClientId, _holder: Principal) {
        todo!()
    }
    /// On an error, close the connection.
    pub fn handle_client_frame(&mut self, _client: ClientId, _frame: &[u8]) -> Result<(), Error> {
        todo!()
    }
    pub fn handle_client_closed(&mut self, _client: ClientId) {
        todo!()
    }
    pub fn handle_disk_done(&mut self, _done: DiskDone) {
        todo!()
    }
    pub fn handle_compiled(&mut self, _job: u64, _script: Result<Script, Error>) {
        todo!()
    }
    /// Does a few milliseconds of work at most.
    pub fn step(&mut self) {
        todo!()
    }
    pub fn poll_output(&mut self) -> Option<Output> {
        todo!()
    }
    /// When `step` is next needed if nothing arrives. It is not in the future while work is left.
    pub fn deadline(&self) -> Micros {
        todo!()
    }
    /// Hands shards over before a clean stop, which is safe once `status().owned` is empty.
    pub fn retire(&mut self) {
        todo!()
    }
    pub fn map(&self) -> &Arc<ShardMap> {
        todo!()
    }
    pub fn status(&self) -> Status {
        todo!()
    }
}
