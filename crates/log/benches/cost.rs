//! The log's CPU time for all four members together, with wire encoding and checksums but no system calls.
//!
//! `cargo bench -p lanternfall-log`

use bytes::Bytes;
use lanternfall_log::{Config, Disk, Event, Founding, Log, Machine};
use lanternfall_model::{Formats, MS, Micros, NodeId, SECOND, wire};
use std::{collections::HashMap, hint::black_box, io, time::Instant};

const SHARDS: u32 = 16;

#[derive(Clone)]
struct Nothing;

impl Machine for Nothing {
    fn encode(&self) -> Vec<u8> {
        Vec::new()
    }
    fn read(_: lanternfall_model::Reader) -> io::Result<Nothing> {
        Ok(Nothing)
    }
    fn apply(&mut self, _: &[u8]) -> io::Result<Option<Nothing>> {
        Ok(None)
    }
    fn forked_by(_: &[u8]) -> Option<u32> {
        None
    }
}

/// Keeps only the snapshots, from which the first owners load.
#[derive(Default)]
struct Snapshots(HashMap<String, Vec<u8>>);

impl Disk for Snapshots {
    fn list(&mut self) -> io::Result<Vec<String>> {
        Ok(Vec::new())
    }
    fn read(&mut self, file: &str) -> io::Result<Vec<u8>> {
        self.0.get(file).cloned().ok_or(io::ErrorKind::NotFound.into())
    }
    fn write_at(&mut self, file: &str, _: u64, bytes: &[u8]) -> io::Result<()> {
        if !black_box(bytes).is_empty() && !file.ends_with(".log") {
            self.0.insert(file.into(), bytes.to_vec());
        }
        Ok(())
    }
    fn sync(&mut self, _: &str) -> io::Result<()> {
        Ok(())
    }
    fn rename(&mut self, from: &str, to: &str) -> io::Result<()> {
        let moved = self.0.remove(from);
        self.0.extend(moved.map(|bytes| (to.into(), bytes)));
        Ok(())
    }
    fn remove(&mut self, _: &str) -> io::Result<()> {
        Ok(())
    }
    fn sync_folder(&mut self) -> io::Result<()> {
        Ok(())
    }
}

struct Cluster {
    logs: Vec<Log<Nothing>>,
    disks: [Snapshots; 4],
    now: Micros,
    frame: Vec<u8>,
    /// Entries delivered on node 0.
    committed: u64,
}

impl Cluster {
    fn new() -> Cluster {
        let open = |node: NodeId| {
            let members = |shard| (0..4).map(|rank| (shard + rank) % 4).collect();
            let founding = (0..SHARDS).map(|shard| Founding { shard, members: members(shard), machine: Nothing });
            let config = Config {
                node,
                boot: node.into(),
                site: Default::default(),
                formats: Formats::OF_THIS_BUILD,
                snapshot_after_bytes: 8 << 20,
            };
            let mut log = Log::open(config, founding.collect(), &mut Snapshots::default(), 0).expect("an empty disk");
            log.enter_world(lanternfall_log::World::with_id(2));
            log
        };
        let mut cluster = Cluster {
            logs: (0..4).map(open).collect(),
            disks: Default::default(),
            now: 0,
            frame: Vec::new(),
            committed: 0,
        };
        (0..1000).for_each(|_| cluster.advance(MS));
        cluster
    }

    /// Moves the clock, and runs until no node has anything left to do.
    fn advance(&mut self, span: Micros) {
        self.now += span;
        while let Some(at) = self.logs.iter().position(|log| log.deadline() <= self.now) {
            let log = &mut self.logs[at];
            log.step(self.now);
            while let Some(event) = log.poll_event() {
                match event {
                    Event::Committed { .. } if at == 0 => self.committed += 1,
                    Event::SnapshotWanted { shard } => log.snapshot(shard, Nothing),
                    _ => {}
                }
            }
            while let Some(job) = log.poll_disk_job() {
                log.disk_done(self.now, job.run(&mut self.disks[at]));
            }
            while let Some((to, message)) = self.logs[at].poll_message() {
                self.frame.clear();
                wire::put(&mut self.frame, &message);
                self.logs[to as usize].receive(
                    self.now,
                    at as NodeId,
                    wire::decode(&self.frame).expect("just encoded"),
                );
            }
        }
    }
}

/// Nanoseconds for each call, in the best and the worst of five runs.
fn time(calls: u32, mut action: impl FnMut()) -> String {
    let mut runs = [(); 5].map(|()| {
        let start = Instant::now();
        (0..calls).for_each(|_| action());
        (start.elapsed() / calls).as_nanos()
    });
    runs.sort_unstable();
    format!("{} to {} ns", runs[0], runs[4])
}

fn main() {
    for bytes in [100, 1000, 16_000] {
        let (mut cluster, data) = (Cluster::new(), Bytes::from(vec![1; bytes]));
        let cost = time(20_000, || {
            cluster.logs[0].propose(0, data.clone());
            cluster.advance(100);
        });
        assert_eq!(cluster.committed, 100_000);
        println!("an entry of {bytes} bytes: {cost}");
    }
    let mut cluster = Cluster::new();
    println!("an idle second, {SHARDS} groups: {}", time(50, || (0..40).for_each(|_| cluster.advance(SECOND / 40))));
    let (log, now) = (&mut cluster.logs[0], cluster.now);
    let empty_step = time(1_000_000, || {
        log.step(black_box(now));
        black_box((log.poll_event().is_some(), log.poll_message(), log.poll_disk_job().is_some(), log.deadline()));
    });
    println!("a step with nothing to do, on one node: {empty_step}");
    println!("holds_lease: {}", time(1_000_000, || assert!(log.holds_lease(black_box(12), now))));
}
