//! What the directory, an operator and a hypervisor do to a cluster of logs.

use super::{MemoryDisk, SPLIT, Setup, Sim, node::Process};
use lanternfall_log::Site;
use lanternfall_model::{MS, Micros, NodeId, NodeInfo, ShardId, ShardInfo, ShardMap};
use std::sync::Arc;

/// A process that stands still, with its folder and its clock.
pub struct Stalled {
    id: NodeId,
    process: Process,
    disk: MemoryDisk,
    clock: (Micros, u64),
    site: Site,
}

pub fn founding_map(setup: &Setup) -> ShardMap {
    let node = |id| {
        let [address, http, machine, zone] = Default::default();
        NodeInfo { id, address, http, machine, zone, cell: 0 }
    };
    let members = |shard| (0..setup.voters).map(|rank| (shard + rank) % setup.nodes).collect();
    let shards = (0..setup.shards).map(|id| ShardInfo { id, first_slot: 0, members: members(id) });
    ShardMap { nodes: (0..setup.nodes).map(node).collect(), shards: shards.collect(), ..ShardMap::default() }
}

impl Sim {
    pub fn listed(&self, shard: ShardId) -> Vec<NodeId> {
        self.map.shards.iter().find(|listed| listed.id == shard).map_or(Vec::new(), |listed| listed.members.clone())
    }

    pub fn list(&mut self, id: ShardId, members: Vec<NodeId>) {
        if self.listed(id) != members {
            let shards = &mut Arc::make_mut(&mut self.map).shards;
            shards.retain(|listed| listed.id != id);
            shards.push(ShardInfo { id, first_slot: 0, members });
        }
    }

    /// Tests give their orders to the owners, so here the map follows the voters. A real one is a step ahead of them.
    pub(super) fn update_map(&mut self) {
        for shard in Vec::from_iter(self.histories.keys().copied()) {
            if let Some(owner) = self.owner(shard) {
                let voters = self.process(owner).log.voters(shard).unwrap().0.collect();
                self.list(shard, voters);
            }
        }
    }

    /// Does nothing while the shard has no owner.
    pub fn order_move(&mut self, shard: ShardId, members: &[NodeId]) {
        if let Some(owner) = self.owner(shard) {
            self.process(owner).log.set_members(shard, members.to_vec());
        }
    }

    pub fn order_split(&mut self, shard: ShardId, child: u8) {
        let owner = self.owner(shard).unwrap();
        self.process(owner).propose(shard, vec![SPLIT, child]);
    }

    pub fn declare_lost(&mut self, lost: NodeId) {
        self.say(format_args!("declare {lost} lost"));
        let logs = self.nodes.iter().filter_map(|node| Some(&node.process.as_ref()?.log));
        let disks = Vec::from_iter(logs.clone().flat_map(|log| log.absence_of(lost).disks));
        let numbers = logs.take(1).flat_map(|log| log.bars_for(lost, &disks)).collect();
        self.spread_bars(numbers);
    }

    pub(super) fn spread_bars(&mut self, numbers: Vec<u64>) {
        for process in self.nodes.iter_mut().filter_map(|node| node.process.as_mut()) {
            process.log.bar_disks(&numbers);
        }
        self.barred.extend(numbers);
    }

    /// As if the nodes that start from now on had never heard of them.
    pub fn forget_bars(&mut self) {
        self.barred.clear();
    }

    fn stall(&mut self, id: NodeId) -> Stalled {
        let node = self.node(id);
        let (process, disk) = (node.process.take().unwrap(), node.disk.clone());
        Stalled { id, process, disk, clock: (node.clock_offset, node.clock_rate), site: node.site }
    }

    /// Stalls the node's process, and starts another on a copy of its folder.
    pub fn start_twin(&mut self, id: NodeId) -> Stalled {
        let stalled = self.stall(id);
        self.node(id).has_had_twin = true;
        self.move_folder(id);
        self.start(id);
        stalled
    }

    /// A process and its twin run in short turns. The first reaches only `peer`, and the twin all others that the cuts allow.
    pub fn run_both(&mut self, mut first: Stalled, peer: NodeId, span: Micros) -> Stalled {
        let (id, end) = (first.id, self.now + span);
        self.cut_both_ways(id, peer);
        let cuts = self.cuts.clone();
        while self.now < end {
            self.run_for(40 * MS);
            let twin = self.stall(id);
            self.part(&[id]);
            self.cuts.retain(|link| ![(id, peer), (peer, id)].contains(link));
            self.wake(first);
            self.run_for(40 * MS);
            first = self.stall(id);
            self.cuts = cuts.clone();
            // What the peer sends meanwhile waits for the next turn.
            self.cuts.remove(&(peer, id));
            let until = self.stalls.entry((peer, id)).or_default();
            *until = (*until).max(self.now + 41 * MS);
            self.wake(twin);
        }
        self.cuts = cuts;
        first
    }

    /// Two processes and their twins run in short turns. The first two hear only each other.
    pub fn run_pair_apart(&mut self, mut firsts: [Stalled; 2], span: Micros) -> [Stalled; 2] {
        let (ids, end, cuts) = (firsts.each_ref().map(|first| first.id), self.now + span, self.cuts.clone());
        while self.now < end {
            self.run_for(60 * MS);
            let twins = self.swap(firsts);
            self.part(&ids);
            self.run_for(40 * MS);
            firsts = self.swap(twins);
            self.cuts = cuts.clone();
        }
        firsts
    }

    /// What is under way to those that stall is lost.
    fn swap(&mut self, pair: [Stalled; 2]) -> [Stalled; 2] {
        pair.map(|waking| {
            self.network.retain(|_, (_, to, _)| *to != waking.id);
            let stalled = self.stall(waking.id);
            self.wake(waking);
            stalled
        })
    }

    /// The twin ends, and its folder is never seen again.
    pub fn wake(&mut self, Stalled { id, process, disk, clock, site }: Stalled) {
        self.say(format_args!("wake {id}"));
        let node = self.node(id);
        (node.process, node.disk, (node.clock_offset, node.clock_rate)) = (Some(process), disk, clock);
        node.site = site;
    }

    /// Cuts every link between these nodes and the others.
    pub fn part(&mut self, side: &[NodeId]) {
        self.say(format_args!("part {side:?}"));
        for other in (0..self.setup.nodes).filter(|other| !side.contains(other)) {
            side.iter().for_each(|&id| self.cut_both_ways(id, other));
        }
    }
}
