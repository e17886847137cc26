//! One simulated process, and the checks on what its log tells it.

use super::{MemoryDisk, Setup};
use lanternfall_log::{DiskJob, Event, Log, Machine, Message};
use lanternfall_model::{Micros, NodeId, ShardId, wire};
use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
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
}

impl Chain {
    pub fn new(hash: u64, setup: &Setup) -> Chain {
        Chain { count: 0, hash, padding: setup.snapshot_bytes }
    }
}

impl Machine for Chain {
    fn encode(&self) -> Vec<u8> {
        let mut bytes = wire::encode(&(self.count, self.hash, self.padding));
        bytes.resize(bytes.len() + self.padding, 7);
        bytes
    }

    fn decode(bytes: &[u8]) -> io::Result<Chain> {
        let (count, hash, padding) = wire::decode(bytes).map_err(|_| io::ErrorKind::InvalidData)?;
        Ok(Chain { count, hash, padding })
    }
}

/// What has been delivered for one shard, anywhere.
#[derive(Default)]
pub struct History {
    hashes: Vec<u64>,
    /// How many entries an owner has been given, and so may have acknowledged.
    pub acknowledged: usize,
    pub reigns: BTreeMap<u64, NodeId>,
}

impl History {
    fn check(&mut self, shard: ShardId, chain: &Chain) {
        if chain.count == self.hashes.len() {
            self.hashes.push(chain.hash);
        }
        assert_eq!(self.hashes.get(chain.count), Some(&chain.hash), "shard {shard} diverged at {}", chain.count);
    }
}

pub struct Process {
    pub log: Log<Chain>,
    pub chains: BTreeMap<ShardId, Chain>,
    pub owned: BTreeSet<ShardId>,
    pub inbox: Vec<(NodeId, Message)>,
    /// For each lane, the jobs and when each finishes.
    pub lanes: [VecDeque<(Micros, DiskJob<Chain>)>; 2],
}

#[derive(Default)]
pub struct Node {
    pub process: Option<Process>,
    pub disk: MemoryDisk,
    pub paused_until: Micros,
    pub disk_stuck_until: Micros,
    pub sync_time: Micros,
    pub clock_offset: Micros,
    /// In thousandths of true time.
    pub clock_rate: u64,
    pub notes: Vec<String>,
    pub steps: u64,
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
    pub fn take_events_unchecked(&mut self) {
        while let Some(event) = self.log.poll_event() {
            match event {
                Event::Restored { shard, machine } => drop(self.chains.insert(shard, machine)),
                Event::Leading { shard, .. } => drop(self.owned.insert(shard)),
                Event::SnapshotWanted { shard } => self.log.snapshot(shard, self.chains[&shard].clone()),
                _ => {}
            }
        }
    }

    pub fn take_events(&mut self, id: NodeId, histories: &mut BTreeMap<ShardId, History>, trace: impl Fn(String)) {
        while let Some(event) = self.log.poll_event() {
            match event {
                Event::Restored { shard, machine } => {
                    trace(format!("restored {shard} at {}", machine.count));
                    assert!(!self.owned.contains(&shard), "an owner's state was replaced");
                    assert!(self.chains.get(&shard).is_none_or(|old| old.count <= machine.count), "state went back");
                    histories.entry(shard).or_default().check(shard, &machine);
                    self.chains.insert(shard, machine);
                }
                Event::Committed { shard, data } => {
                    let (chain, history) = (self.chains.get_mut(&shard).unwrap(), histories.get_mut(&shard).unwrap());
                    (chain.count, chain.hash) = (chain.count + 1, xxh3_64_with_seed(&data, chain.hash));
                    history.check(shard, chain);
                    if self.owned.contains(&shard) {
                        history.acknowledged = history.acknowledged.max(chain.count);
                    }
                    if let [SPLIT, child] = data[..] {
                        self.log.fork(shard, child.into(), Chain { count: 0, ..chain.clone() });
                    }
                }
                Event::Leading { shard, term } => {
                    trace(format!("leads {shard} in term {term}"));
                    assert!(self.owned.insert(shard));
                    let earlier = histories.get_mut(&shard).unwrap().reigns.insert(term, id);
                    assert_eq!(earlier, None, "term {term} of shard {shard} was won twice");
                }
                Event::Deposed { shard } => {
                    trace(format!("deposed from {shard}"));
                    assert!(self.owned.remove(&shard));
                }
                Event::SnapshotWanted { shard } => self.log.snapshot(shard, self.chains[&shard].clone()),
                Event::Dropped { shard } => {
                    trace(format!("dropped {shard}"));
                    assert!(!self.owned.contains(&shard) && self.chains.remove(&shard).is_some());
                }
            }
        }
    }
}
