//! A cluster of logs on virtual time. Every step checks that leases do not overlap, that no copy diverges, and that
//! whoever holds a lease has all that was ever acknowledged. Set `TRACE=1` to see events, or `TRACE=2` for messages.

mod disk;
mod node;
mod operator;

pub use disk::MemoryDisk;
use lanternfall_log::{Config, DiskId, Founding, GroupStatus, Lane, Log, Site, World};
use lanternfall_model::{Format, Formats, MS, Micros, NodeId, SECOND, ShardId, ShardMap, wire};
pub use node::{Chain, SPLIT};
use node::{History, Node, Process};
use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    sync::Arc,
};

pub const OLDER_FORMAT: Format = Formats::OF_THIS_BUILD.oldest;

pub struct Random(u64);

impl Random {
    pub fn new(seed: u64) -> Random {
        Random(seed << 32)
    }

    pub fn below(&mut self, bound: u64) -> u64 {
        self.0 += 1;
        xxhash_rust::xxh3::xxh3_64(&self.0.to_le_bytes()) % bound
    }

    pub fn chance(&mut self, percent: u64) -> bool {
        self.below(100) < percent
    }

    pub fn pick<T: Clone>(&mut self, items: &[T]) -> T {
        items[self.below(items.len() as u64) as usize].clone()
    }
}

#[derive(Clone, Debug)]
pub struct Setup {
    pub nodes: NodeId,
    pub shards: ShardId,
    /// Shard `s` starts on this many nodes from `s` on, counted round the cluster.
    pub voters: NodeId,
    pub round_trip: Micros,
    /// A random extra delay, which reorders messages.
    pub jitter: Micros,
    pub loss_percent: u64,
    pub repeat_percent: u64,
    pub snapshot_after_bytes: u64,
    pub snapshot_bytes: usize,
    /// Each owner proposes to each of its shards about this often. 0 is never.
    pub proposal_gap: Micros,
    /// Only every third shard gets proposals, each for a second and a half, so quiescent groups share a series with busy ones.
    pub takes_turns: bool,
    pub entry_bytes: u64,
    pub load_time: Micros,
    /// Whether members that have restarted wait for the fourth.
    pub doubts_disks: bool,
    /// Whether a node whose machine has rebooted has a new site. A twin always has.
    pub changes_sites: bool,
    pub has_generation_counter: bool,
    pub format: Format,
}

impl Default for Setup {
    fn default() -> Setup {
        Setup {
            nodes: 5,
            shards: 1,
            voters: 4,
            round_trip: MS,
            jitter: 0,
            loss_percent: 0,
            repeat_percent: 0,
            snapshot_after_bytes: 16 << 10,
            snapshot_bytes: 100,
            proposal_gap: 10 * MS,
            takes_turns: false,
            entry_bytes: 200,
            load_time: MS,
            doubts_disks: true,
            changes_sites: false,
            has_generation_counter: false,
            format: Formats::OF_THIS_BUILD.newest,
        }
    }
}

pub struct Sim {
    pub setup: Setup,
    pub random: Random,
    pub now: Micros,
    pub nodes: Vec<Node>,
    /// Directed links that lose everything.
    pub cuts: BTreeSet<(NodeId, NodeId)>,
    /// Directed links that deliver nothing before the given time, and then everything in order, as TCP does after a cut.
    pub stalls: BTreeMap<(NodeId, NodeId), Micros>,
    pub histories: BTreeMap<ShardId, History>,
    pub messages_sent: u64,
    pub bytes_sent: usize,
    /// The most bytes that any node has sent in one step.
    pub largest_burst: usize,
    pub bulk_bytes: usize,
    /// Loses every piece of a snapshot.
    pub is_bulk_cut: bool,
    pub loads: u64,
    /// Nodes that start from now on found nothing.
    pub is_founded: bool,
    /// Every node has it at once.
    pub map: Arc<ShardMap>,
    map_updated_at: Micros,
    /// A parent has gone back, so the states that it splits off are not those that its children began with.
    pub is_split_repeated: bool,
    barred: Vec<DiskId>,
    /// Applied to each frame as it is sent. It turns the checks off, since a garbled message may be a believable lie.
    pub garble: Option<fn(&mut Random, &mut Vec<u8>)>,
    network: BTreeMap<(Micros, u64), (NodeId, NodeId, Vec<u8>)>,
    next_proposal: Micros,
    trace: u32,
}

impl Sim {
    pub fn new(seed: u64, setup: Setup) -> Sim {
        let mut sim = Sim {
            nodes: (0..setup.nodes).map(|_| Node { sync_time: MS, ..Node::default() }).collect(),
            map: operator::founding_map(&setup).into(),
            map_updated_at: 0,
            is_split_repeated: false,
            setup,
            random: Random::new(seed),
            now: 0,
            cuts: BTreeSet::new(),
            stalls: BTreeMap::new(),
            histories: BTreeMap::new(),
            messages_sent: 0,
            bytes_sent: 0,
            largest_burst: 0,
            bulk_bytes: 0,
            is_bulk_cut: false,
            loads: 0,
            is_founded: false,
            barred: Vec::new(),
            garble: None,
            network: BTreeMap::new(),
            next_proposal: 0,
            trace: std::env::var("TRACE").map_or(0, |level| level.parse().unwrap()),
        };
        sim.start_all();
        sim
    }

    pub fn settled(seed: u64, setup: Setup) -> Sim {
        let mut sim = Sim::new(seed, setup);
        sim.settle();
        sim
    }

    pub fn say(&self, text: impl std::fmt::Display) {
        if self.trace > 0 {
            println!("{:10.3} {text}", self.now as f64 / 1000.0);
        }
    }

    pub fn node(&mut self, id: NodeId) -> &mut Node {
        &mut self.nodes[id as usize]
    }

    pub fn process(&mut self, id: NodeId) -> &mut Process {
        self.node(id).process.as_mut().unwrap()
    }

    pub fn try_start(&mut self, id: NodeId) -> io::Result<()> {
        self.say(format_args!("start {id}"));
        let founding = (0..self.setup.shards).map(|shard| Founding {
            shard,
            members: (0..self.setup.voters).map(|rank| (shard + rank) % self.setup.nodes).collect(),
            machine: Chain::new(shard.into(), &self.setup),
        });
        let boot = self.random.below(u64::MAX);
        let config = Config {
            node: id,
            boot,
            site: self.nodes[id as usize].site,
            formats: Formats::OF_THIS_BUILD,
            snapshot_after_bytes: self.setup.snapshot_after_bytes,
        };
        let node = &mut self.nodes[id as usize];
        (node.clock_offset, node.clock_rate) = (self.random.below(10 * SECOND), self.random.pick(&[990, 1000, 1010]));
        let clock = node.clock(self.now);
        let mut log = Log::open(config, founding.collect(), &mut node.disk, clock)?;
        log.enter_world(World { is_whole: self.is_founded, format: self.setup.format, ..World::with_id(2) });
        log.bar_disks(&self.barred);
        if !self.setup.doubts_disks {
            log.trust_disk();
        }
        if self.setup.has_generation_counter {
            log.note_generation_counter();
        }
        let (chains, unsaved, inbox, lanes) = Default::default();
        (node.process, node.paused_until) = (Some(Process { log, chains, unsaved, inbox, lanes }), 0);
        Ok(())
    }

    pub fn start(&mut self, id: NodeId) {
        if self.node(id).process.is_none() {
            self.try_start(id).unwrap();
        }
    }

    pub fn start_all(&mut self) {
        (0..self.setup.nodes).for_each(|id| self.start(id));
    }

    /// Ends the process part of the way through its disk jobs.
    pub fn kill(&mut self, id: NodeId) {
        self.say(format_args!("kill {id}"));
        let node = &mut self.nodes[id as usize];
        for mut lane in node.process.take().into_iter().flat_map(|process| process.lanes) {
            node.disk.fuse = Some(self.random.below(6));
            drop(lane.pop_front().map(|(_, job)| job.run(&mut node.disk)));
        }
        node.disk.fuse = None;
    }

    pub fn cut_power(&mut self, id: NodeId) {
        self.kill(id);
        if self.setup.changes_sites {
            self.move_folder(id);
        }
        self.nodes[id as usize].disk.cut_power(&mut self.random);
    }

    pub fn replace_disk(&mut self, id: NodeId, disk: MemoryDisk) {
        self.kill(id);
        self.node(id).disk = disk;
        self.start(id);
    }

    /// The node's next start is on another machine, or on a copy of its folder.
    pub fn move_folder(&mut self, id: NodeId) {
        self.node(id).site = Site(self.now + 1);
    }

    pub fn finish_upgrade(&mut self) {
        self.setup.format = Formats::OF_THIS_BUILD.newest;
        for process in self.nodes.iter_mut().filter_map(|node| node.process.as_mut()) {
            process.log.enter_world(World { format: self.setup.format, ..process.log.world() });
        }
    }

    pub fn cut_both_ways(&mut self, one: NodeId, other: NodeId) {
        self.cuts.extend([(one, other), (other, one)]);
    }

    fn lease_holders(&self, shard: ShardId) -> impl Iterator<Item = NodeId> {
        let holds =
            move |node: &Node| node.process.as_ref().is_some_and(|it| it.log.holds_lease(shard, node.clock(self.now)));
        (0..).zip(&self.nodes).filter(move |(_, node)| holds(node)).map(|(id, _)| id)
    }

    pub fn owner(&self, shard: ShardId) -> Option<NodeId> {
        self.lease_holders(shard).next()
    }

    pub fn status(&self, id: NodeId) -> Vec<GroupStatus> {
        self.nodes[id as usize].process.as_ref().map_or(Vec::new(), |process| process.log.status())
    }

    pub fn owner_status(&self, shard: ShardId) -> Option<GroupStatus> {
        self.status(self.owner(shard)?).into_iter().find(|group| group.shard == shard)
    }

    /// A fork counts from when any node has it, which may be before it has an owner.
    fn shards(&self) -> BTreeSet<ShardId> {
        let held = (0..self.setup.nodes).flat_map(|id| self.status(id)).map(|group| group.shard);
        (0..self.setup.shards).chain(self.histories.keys().copied()).chain(held).collect()
    }

    /// Whether every shard has an owner and all its copies, and no other node thinks that it has a part in it.
    pub fn is_whole(&self) -> bool {
        let statuses: Vec<_> = (0..self.setup.nodes).map(|id| self.status(id)).collect();
        self.shards().into_iter().all(|shard| {
            let Some(truth) = self.owner_status(shard) else { return false };
            truth.learners.is_empty()
                && (0..).zip(&statuses).all(|(id, groups)| match groups.iter().find(|group| group.shard == shard) {
                    Some(it) => {
                        it.caught_up && it.term == truth.term && it.voters == truth.voters && it.voters.contains(&id)
                    }
                    None => !truth.voters.contains(&id),
                })
        })
    }

    /// What a node's files make of a shard, checked against all other copies.
    pub fn stored(&mut self, id: NodeId, shard: ShardId) -> Option<io::Result<Chain>> {
        let Node { process, disk, .. } = &mut self.nodes[id as usize];
        let mut stored = process.as_ref()?.log.rebuild(shard, disk)?;
        stored.iter_mut().for_each(|chain| self.histories.entry(shard).or_default().check(shard, chain));
        Some(stored)
    }

    pub fn stored_count(&mut self, id: NodeId, shard: ShardId) -> usize {
        self.stored(id, shard).unwrap().unwrap().count
    }

    /// Says whether every copy could be loaded.
    pub fn check_copies(&mut self) -> bool {
        let copies = (0..self.setup.nodes).flat_map(|id| self.status(id).into_iter().map(move |it| (id, it.shard)));
        let failures = Vec::from_iter(copies).into_iter().filter_map(|(id, shard)| self.stored(id, shard)?.err());
        failures.count() == 0
    }

    /// A copy cannot be loaded in the moment between a snapshot's being saved and its node's hearing so.
    pub fn wait_for_copies(&mut self) {
        let is_loadable = |_| {
            self.check_copies() || {
                self.run_for(7 * MS);
                false
            }
        };
        assert!((0..20).any(is_loadable), "a copy cannot be loaded");
    }

    pub fn is_settled(&self) -> bool {
        let is_home = |shard| self.owner_status(shard).is_some_and(|it| it.leader == Some(it.voters[0]));
        self.shards().into_iter().all(is_home) && self.is_whole()
    }

    pub fn settle(&mut self) {
        self.wait(60 * SECOND, 20 * MS, Sim::is_settled);
    }

    /// Gives how long it took for `condition` to hold, looking once in each `stride`.
    #[track_caller]
    pub fn wait(&mut self, limit: Micros, stride: Micros, condition: impl Fn(&Sim) -> bool) -> Micros {
        let start = self.now;
        while !condition(self) {
            if self.now - start > limit {
                let statuses = (0..self.setup.nodes).flat_map(|id| self.status(id).into_iter().map(move |it| (id, it)));
                panic!("no progress{}", statuses.map(|status| format!("\n{status:?}")).collect::<String>());
            }
            self.run_for(stride);
        }
        self.now - start
    }

    pub fn run_for(&mut self, span: Micros) {
        let end = self.now + span;
        let mut spins = 0;
        loop {
            let (wake, id) = self.nodes.iter().map(Node::next_wake).zip(0..).min().unwrap();
            let arrival = self.network.first_key_value().map_or(Micros::MAX, |(key, _)| key.0);
            let proposal = if self.setup.proposal_gap == 0 { Micros::MAX } else { self.next_proposal };
            let next = wake.min(arrival).min(proposal).max(self.now);
            if next > end {
                self.now = end;
                return;
            }
            spins = if next == self.now { spins + 1 } else { 0 };
            assert!(spins < 100_000, "time has stopped");
            self.now = next;
            if next >= self.map_updated_at + 10 * MS {
                self.map_updated_at = next;
                self.update_map();
            }
            if arrival <= next {
                let (from, to, frame) = self.network.pop_first().unwrap().1;
                if let (Some(process), Ok(message)) = (&mut self.nodes[to as usize].process, wire::decode(&frame)) {
                    process.inbox.push((from, message));
                }
            } else if proposal <= next {
                self.propose_everywhere();
            } else {
                self.step(id);
            }
        }
    }

    fn propose_everywhere(&mut self) {
        self.next_proposal = self.now + 1 + self.random.below(2 * self.setup.proposal_gap);
        let turn = self.now / (1500 * MS);
        let has_turn = |shard: &ShardId| !self.setup.takes_turns || u64::from(*shard) % 3 == turn % 3;
        let running = self.nodes.iter_mut().filter(|node| node.paused_until <= self.now);
        for process in running.filter_map(|node| node.process.as_mut()) {
            for shard in Vec::from_iter(process.chains.keys().copied().filter(has_turn)) {
                let mut data = self.random.below(u64::MAX).to_le_bytes().to_vec();
                data.resize(8 + self.random.below(2 * self.setup.entry_bytes) as usize, 0);
                process.propose(shard, if self.random.chance(1) { Vec::new() } else { data });
            }
        }
    }

    fn step(&mut self, id: NodeId) {
        let (now, level) = (self.now, self.trace);
        let trace = |text: String| {
            if level > 0 {
                println!("{:10.3}   {id}: {text:.400}", now as f64 / 1000.0);
            }
        };
        let lateness = Vec::from_iter(self.nodes.iter().map(|to| self.nodes[id as usize].lateness[0] + to.lateness[1]));
        let node = &mut self.nodes[id as usize];
        let (clock, process) = (node.clock(now), node.process.as_mut().unwrap());
        node.steps += 1;
        process.log.follow_map(&self.map, now >= node.doubts_map_until);
        for (from, message) in process.inbox.drain(..) {
            if level > 1 {
                trace(format!("from {from} {}", format!("{message:?}").split_once("health").unwrap().1));
            }
            process.log.receive(clock, from, message);
        }
        for lane in &mut process.lanes {
            if let Some((_, job)) = lane.pop_front_if(|(at, _)| now >= node.disk_stuck_until.max(*at)) {
                process.log.disk_done(clock, job.run(&mut node.disk));
            }
        }
        process.log.step(clock);
        if self.garble.is_some() {
            process.take_events_unchecked();
        } else {
            process.take_events(id, &mut self.histories, self.is_split_repeated, trace);
        }
        while let Some(note) = process.log.poll_note() {
            trace(note.clone());
            assert!(self.garble.is_some() || !note.contains("impossible"), "{note}");
            assert!(self.garble.is_some() || node.has_had_twin || !note.contains("another process"), "{note}");
            node.notes.push(note);
        }
        while let Some(job) = process.log.poll_disk_job() {
            self.loads += u64::from(job.lane() == Lane::Load);
            let sync_time = node.sync_time / 2 + self.random.below(node.sync_time);
            let took = match job.lane() {
                Lane::Commit => sync_time,
                Lane::Bulk => 3 * sync_time + node.bulk_delay,
                Lane::Load => self.setup.load_time + node.load_delay,
                Lane::CodeReads | Lane::CodeWrites | Lane::Plans => unreachable!("the log has no errands"),
            };
            let lane = &mut process.lanes[job.lane() as usize];
            lane.push_back((lane.back().map_or(now, |(at, _)| now.max(*at)) + took, job));
        }
        let mut burst = 0;
        while let Some((to, message)) = process.log.poll_message() {
            for _ in 0..1 + u64::from(self.random.chance(self.setup.repeat_percent)) {
                self.messages_sent += 1;
                let is_cut = self.cuts.contains(&(id, to)) || (self.is_bulk_cut && message.is_bulk());
                if to < self.setup.nodes && !is_cut && !self.random.chance(self.setup.loss_percent) {
                    let is_very_late = self.setup.repeat_percent > 0 && self.random.below(200) == 0;
                    let extra = self.random.below(if is_very_late { 3 * SECOND } else { self.setup.jitter + 1 });
                    let mut frame = wire::encode(&message);
                    self.bulk_bytes += if message.is_bulk() { frame.len() } else { 0 };
                    burst += frame.len();
                    self.bytes_sent += frame.len();
                    self.largest_burst = self.largest_burst.max(burst);
                    self.garble.inspect(|garble| garble(&mut self.random, &mut frame));
                    let left_at =
                        self.stalls.get(&(id, to)).map_or(now, |until| now.max(*until)) + lateness[to as usize];
                    self.network
                        .insert((left_at + self.setup.round_trip / 2 + extra, self.messages_sent), (id, to, frame));
                }
            }
        }
        if self.garble.is_none() {
            self.check_leases(id);
        }
        if let Some(marks) = self.process(id).log.marks_of_return() {
            self.spread_bars(marks);
        }
        if self.process(id).log.is_superseded() {
            assert!(self.node(id).has_had_twin || self.garble.is_some(), "node {id} gave way to no twin");
            self.kill(id);
        }
    }

    fn check_leases(&self, id: NodeId) {
        let node = &self.nodes[id as usize];
        let process = node.process.as_ref().unwrap();
        for &shard in self.histories.keys().filter(|shard| process.log.holds_lease(**shard, node.clock(self.now))) {
            let chain = process.chains.get(&shard).expect("a lease without `Leading`");
            assert_eq!(self.lease_holders(shard).count(), 1, "leases of shard {shard} overlap");
            assert!(chain.count >= self.histories[&shard].acknowledged, "shard {shard} lost an acknowledged entry");
        }
    }
}
