//! One node's side of all its shards' Raft groups, with their leases and their shared log on disk. No I/O.
//!
//! The driver feeds in messages, disk completions and the time, calls [`Log::step`], and then drains events,
//! messages and disk jobs. Each `now` must be read after the input that it comes with has arrived.

use bytes::Bytes;
use lanternfall_model::{Micros, NodeId, ShardId};
use serde::{Deserialize, Serialize};
use std::{io, marker::PhantomData};

/// A shard's state. Clones are cheap, so a snapshot is a clone that is encoded beside the core.
pub trait Machine: Clone + Send + Sized + 'static {
    fn encode(&self) -> Vec<u8>;
    fn decode(bytes: &[u8]) -> io::Result<Self>;
}

/// A flat folder of files. The server has a real one, and the simulator one that fails.
pub trait Disk {
    fn list(&mut self) -> io::Result<Vec<String>>;
    fn read(&mut self, file: &str) -> io::Result<Vec<u8>>;
    /// Creates the file if need be. Nothing written is durable before `sync`.
    fn write_at(&mut self, file: &str, offset: u64, bytes: &[u8]) -> io::Result<()>;
    fn sync(&mut self, file: &str) -> io::Result<()>;
    /// Creations, renames and removals are not durable before `sync_folder`.
    fn rename(&mut self, from: &str, to: &str) -> io::Result<()>;
    fn remove(&mut self, file: &str) -> io::Result<()>;
    fn sync_folder(&mut self) -> io::Result<()>;
}

/// Jobs of one lane run one at a time and in order. The lanes run side by side, so a snapshot delays no commit.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lane {
    Commit,
    Bulk,
}

pub struct DiskJob<M>(PhantomData<M>);
pub struct DiskDone<M>(PhantomData<M>);

impl<M: Machine> DiskJob<M> {
    pub fn lane(&self) -> Lane {
        todo!()
    }

    /// Runs beside the core. The result, failures included, goes to `Log::disk_done`.
    pub fn run(self, _disk: &mut dyn Disk) -> DiskDone<M> {
        todo!()
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Message;

#[derive(Clone, Debug)]
pub struct Config {
    pub node: NodeId,
    /// Random, and different at every start.
    pub boot: u64,
    /// A group wants a snapshot once its log has grown by this much, or by its last snapshot's size if that is more.
    pub snapshot_after_bytes: u64,
}

/// A group that the cluster started with, and of which this node was a member.
pub struct Founding<M> {
    pub shard: ShardId,
    /// The preferred owner first.
    pub members: Vec<NodeId>,
    pub machine: M,
}

pub enum Event<M> {
    /// This node keeps a copy of the shard, and this is now its state.
    Restored { shard: ShardId, machine: M },
    /// The next saved entry. An owner gets its own only once they are on its disk and two others.
    Committed { shard: ShardId, data: Bytes },
    /// This node owns the shard, and every entry of earlier terms has been delivered.
    Leading { shard: ShardId, term: u64 },
    /// Comes before any entry of a later term. Proposals not yet delivered may or may not commit.
    Deposed { shard: ShardId },
    /// Answer with `Log::snapshot` before taking the next event.
    SnapshotWanted { shard: ShardId },
    /// This node no longer keeps a copy.
    Dropped { shard: ShardId },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GroupStatus {
    pub shard: ShardId,
    pub term: u64,
    pub leader: Option<NodeId>,
    /// The preferred owner first.
    pub voters: Vec<NodeId>,
    pub learners: Vec<NodeId>,
    /// On the owner, the members that it has not heard from lately.
    pub silent: Vec<NodeId>,
    /// False until this copy has caught up since the node started.
    pub caught_up: bool,
}

pub struct Log<M>(PhantomData<M>);

impl<M: Machine> Log<M> {
    /// Reads the disk, before the core starts. What it held comes out as events.
    ///
    /// `founding` is the same at every start. An empty disk founds those groups only if the cluster is new.
    pub fn open(_: Config, _founding: Vec<Founding<M>>, _: &mut dyn Disk, _now: Micros) -> io::Result<Log<M>> {
        todo!()
    }

    /// Messages may be lost, repeated or reordered.
    pub fn receive(&mut self, _now: Micros, _from: NodeId, _message: Message) {
        todo!()
    }

    pub fn disk_done(&mut self, _now: Micros, _done: DiskDone<M>) {
        todo!()
    }

    /// Appends an entry to a shard that this node leads. If it cannot, `Deposed` follows.
    pub fn propose(&mut self, _shard: ShardId, _data: Bytes) {
        todo!()
    }

    /// Runs timers, and turns all input since the last step into events, messages and disk jobs.
    pub fn step(&mut self, _now: Micros) {
        todo!()
    }

    pub fn poll_event(&mut self) -> Option<Event<M>> {
        todo!()
    }

    pub fn poll_message(&mut self) -> Option<(NodeId, Message)> {
        todo!()
    }

    pub fn poll_disk_job(&mut self) -> Option<DiskJob<M>> {
        todo!()
    }

    /// When `step` is next needed if nothing arrives.
    pub fn deadline(&self) -> Micros {
        todo!()
    }

    /// `machine` holds exactly the entries delivered so far.
    pub fn snapshot(&mut self, _shard: ShardId, _machine: M) {
        todo!()
    }

    /// Whether no other node can own the shard at `now`.
    pub fn holds_lease(&self, _shard: ShardId, _now: Micros) -> bool {
        todo!()
    }

    pub fn leader(&self, _shard: ShardId) -> Option<NodeId> {
        todo!()
    }

    /// On the owner: moves the group to these four voters, the preferred owner first, one replacement at a time.
    pub fn set_members(&mut self, _shard: ShardId, _members: Vec<NodeId>) {
        todo!()
    }

    /// Starts group `child` with the members of `parent`. Every member calls it, straight after the `Committed` event
    /// that splits the shard, and again if it replays that entry. `Restored` follows if the group is new here.
    pub fn fork(&mut self, _parent: ShardId, _child: ShardId, _machine: M) {
        todo!()
    }

    /// Hands every shard to another member and takes none back, before a clean stop.
    pub fn retire(&mut self) {
        todo!()
    }

    pub fn status(&self) -> Vec<GroupStatus> {
        todo!()
    }
}
