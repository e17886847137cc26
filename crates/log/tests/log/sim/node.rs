//! One simulated process, and the checks on what its log tells it.

use super::{MemoryDisk, Setup};
use bytes::Bytes;
use lanternfall_log::{DiskJob, Event, Log, Machine, Message};
use lanternfall_model::{Micros, NodeId, Reader, ShardId, wire};
use std::{
    collections::{BTreeMap, VecDeque},
    io,
};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// An entry that starts with this byte splits off the shard named by the next.
pub const SPLIT: u8 = 0xff;

#[derive(Clone, Debug, PartialEq)]
pub struct Chain {
    pub count: usize,
    hash: u64,
    padding: usize,
    pub is_undecodable: bool,
    /// Its hash at each count since it was decoded or last checked.
    trail: Vec<(usize, u64)>,
}

impl Chain {
    pub fn new(hash: u64, setup: &Setup) -> Chain {
        Chain { count: 0, hash, padding: setup.snapshot_bytes, is_undecodable: false, trail: Vec::new() }
    }
}

impl Machine for Chain {
    fn encode(&self) -> Vec<u8> {
        let mut bytes = wire::encode(&(self.count, self.hash, self.padding));
        bytes.resize(bytes.len() + self.padding, 7);
        bytes.truncate(if self.is_undecodable { 1 } else { bytes.len() });
        bytes
    }

    fn read(mut reader: Reader) -> io::Result<Chain> {
        let (count, hash, padding) = reader.take()?;
        Ok(Chain { count, hash, padding, is_undecodable: false, trail: vec![(count, hash)] })
    }

    fn apply(&mut self, entry: &[u8]) -> io::Result<Option<Chain>> {
        (self.count, self.hash) = (self.count + 1, xxh3_64_with_seed(entry, self.hash));
        self.trail.push((self.count, self.hash));
        Ok(Chain::forked_by(entry).map(|_| Chain { count: 0, trail: vec![(0, self.hash)], ..*self }))
    }

    fn forked_by(entry: &[u8]) -> Option<ShardId> {
        if let [SPLIT, child] = *entry { Some(child.into()) } else { None }
    }
}

/// What has been delivered for one shard, anywhere.
#[derive(Default)]
pub struct History {
    hashes: BTreeMap<usize, u64>,
    /// How many entries an owner has been given, and so may have acknowledged.
    pub acknowledged: usize,
    pub reigns: BTreeMap<u64, NodeId>,
}

impl History {
    pub fn check(&mut self, shard: ShardId, chain: &mut Chain) {
        for (count, hash) in chain.trail.drain(..) {
            assert_eq!(*self.hashes.entry(count).or_insert(hash), hash, "shard {shard} diverged at {count}");
        }
    }
}

pub struct Process {
    pub log: Log<Chain>,
    /// The owned shards' states.
    pub chains: BTreeMap<ShardId, Chain>,
    /// What each has proposed and not yet been given back.
    pub unsaved: BTreeMap<ShardId, VecDeque<Bytes>>,
    pub inbox: Vec<(NodeId, Message)>,
    /// For each lane, the jobs and when each finishes.
    pub lanes: [VecDeque<(Micros, DiskJob<Chain>)>; 3],
}

#[derive(Default)]
pub struct Node {
    pub process: Option<Process>,
    pub disk: MemoryDisk,
    pub paused_until: Micros,
    pub disk_stuck_until: Micros,
    pub sync_time: Micros,
    /// How late its messages leave, and how late others reach it.
    pub lateness: [Micros; 2],
    pub load_delay: Micros,
    pub bulk_delay: Micros,
    pub clock_offset: Micros,
    /// In thousandths of true time.
    pub clock_rate: u64,
    pub notes: Vec<String>,
    pub steps: u64,
    pub has_had_twin: bool,
    pub site: lanternfall_log::Site,
    /// Others have not confirmed its map, as after a silence.
    pub doubts_map_until: Micros,
}

impl Node {
    pub fn clock(&self, now: Micros) -> Micros {
        self.clock_offset + now * self.clock_rate / 1000
    }

    /// When this node next has something to do, in true time.
    pub fn next_wake(&self) -> Micros {
        let Some(process) = &self.process else { return Micros::MAX };
        let timer = (process.log.deadline().saturating_sub(self.clock_offset) * 1000).div_ceil(self.clock_rate);
        let jobs = process.lanes.iter().filter_map(|lane| Some(lane.front()?.0.max(self.disk_stuck_until)));
        let due = if process.inbox.is_empty() { jobs.fold(timer, Micros::min) } else { 0 };
        due.max(self.paused_until)
    }
}

impl Process {
    pub fn propose(&mut self, shard: ShardId, data: Vec<u8>) {
        self.unsaved.entry(shard).or_default().push_back(data.clone().into());
        self.log.propose(shard, data.into());
    }

    /// Gives the state with all that is proposed, as an owner that runs ahead of its log would.
    fn snapshot(&mut self, shard: ShardId) {
        let mut ahead = self.chains[&shard].clone();
        self.unsaved.get(&shard).into_iter().flatten().for_each(|data| drop(ahead.apply(data)));
        self.log.snapshot(shard, ahead);
    }

    pub fn take_events_unchecked(&mut self) {
        while let Some(event) = self.log.poll_event() {
            match event {
                Event::Leading { shard, machine, .. } => drop(self.chains.insert(shard, machine)),
                Event::Committed { shard, .. } | Event::Deposed { shard } => drop(self.unsaved.remove(&shard)),
                Event::SnapshotWanted { shard } => self.snapshot(shard),
            }
        }
    }

    pub fn take_events(
        &mut self,
        id: NodeId,
        histories: &mut BTreeMap<ShardId, History>,
        is_split_repeated: bool,
        trace: impl Fn(String),
    ) {
        while let Some(event) = self.log.poll_event() {
            match event {
                Event::Leading { shard, term, mut machine, .. } => {
                    trace(format!("leads {shard} in term {term}, from {}", machine.count));
                    let history = histories.entry(shard).or_default();
                    history.check(shard, &mut machine);
                    assert!(self.chains.insert(shard, machine).is_none(), "an owner's state was replaced");
                    assert_eq!(history.reigns.insert(term, id), None, "term {term} of shard {shard} was won twice");
                }
                Event::Committed { shard, data } => {
                    let (chain, history) = (self.chains.get_mut(&shard).unwrap(), histories.get_mut(&shard).unwrap());
                    assert_eq!(self.unsaved.get_mut(&shard).and_then(VecDeque::pop_front).as_ref(), Some(&data));
                    let child = chain.apply(&data).unwrap();
                    history.check(shard, chain);
                    history.acknowledged = history.acknowledged.max(chain.count);
                    if let Some((child, mut machine)) =
                        Chain::forked_by(&data).zip(child).filter(|_| !is_split_repeated)
                    {
                        histories.entry(child).or_default().check(child, &mut machine);
                        // The others are left to be loaded.
                        if child % 2 == 1 {
                            self.log.preload(child, machine);
                        }
                    }
                }
                Event::Deposed { shard } => {
                    trace(format!("deposed from {shard}"));
                    self.unsaved.remove(&shard);
                    self.log.discard(self.chains.remove(&shard).unwrap());
                }
                Event::SnapshotWanted { shard } => self.snapshot(shard),
            }
        }
    }
}
