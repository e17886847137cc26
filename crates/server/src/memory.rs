//! How much memory this node has for its shards, and how much of that one shard may take.

use lanternfall_model::{NodeId, ShardMap};
use lanternfall_world::Resources;
use rustix::process::{Resource, getrlimit};
use sysinfo::{ProcessRefreshKind, ProcessesToUpdate, System};

/// The program, its threads, the switch's buffers and what the allocator keeps for each size of block.
const FIXED_BYTES: u64 = 256 << 20;
/// With less than this beside them, a node could not hold one shard with its reserves and its snapshot.
const USABLE_BYTES_MIN: u64 = 64 << 20;
const SHARD_BYTES_MIN: u64 = 16 << 20;
const BUFFER_BYTES_MIN: u64 = 32 << 20;

/// What a node has found at its start. Its part of that changes with the map.
pub struct Memory {
    of_machine: u64,
    of_process: Option<u64>,
    /// How many nodes are joining on this machine, this one included, until the map has them all.
    joiners: u64,
}

impl Memory {
    pub fn find(joiners: u64) -> anyhow::Result<Memory> {
        let (of_machine, of_process) = memory()?;
        let memory = Memory { of_machine, of_process, joiners };
        check(memory.part_among(1)).map(|()| memory)
    }

    /// Fails if this node's part of its machine is too small to serve.
    pub fn check(&self, node: NodeId, map: &ShardMap) -> anyhow::Result<()> {
        check(self.part_among(neighbours(node, map)))
    }

    /// A machine's nodes share its memory.
    fn part_among(&self, nodes: u64) -> u64 {
        (self.of_machine / nodes.max(self.joiners)).min(self.of_process.unwrap_or(u64::MAX))
    }

    /// With the budget of one shard. A node that is running goes on when joiners take its memory, since they refuse to start.
    pub fn resources(&mut self, node: NodeId, map: &ShardMap) -> (Resources, usize) {
        if neighbours(node, map) >= self.joiners {
            self.joiners = 1;
        }
        let usable = self.part_among(neighbours(node, map)).saturating_sub(FIXED_BYTES).max(USABLE_BYTES_MIN);
        let shard_bytes = (usable / parts(map)).max(SHARD_BYTES_MIN);
        (Resources::of(usable, shard_bytes), shard_bytes as usize)
    }
}

fn check(part: u64) -> anyhow::Result<()> {
    let (least, advice) = (FIXED_BYTES + USABLE_BYTES_MIN, "give it more, or run fewer nodes on this machine");
    anyhow::ensure!(
        part >= least,
        "a node needs {} MiB of memory, and this one has {} MiB; {advice}",
        least >> 20,
        part >> 20
    );
    Ok(())
}

/// For the gateway's answers and events that wait for their readers. Some of it is among the fixed bytes.
pub fn unread_bytes(resources: &Resources) -> usize {
    (BUFFER_BYTES_MIN / 2 + resources.memory_bytes / 12) as usize
}

/// For each of a switch's eight bounds. They are seldom reached at once.
pub fn buffer_bytes() -> anyhow::Result<usize> {
    let (of_machine, of_process) = memory()?;
    Ok((of_machine.min(of_process.unwrap_or(u64::MAX)) / 32).max(BUFFER_BYTES_MIN) as usize)
}

/// The machine's or the cgroup's, and the process's own limit.
fn memory() -> anyhow::Result<(u64, Option<u64>)> {
    let (mut system, own) = (System::new()?, sysinfo::Pid::from_u32(std::process::id()));
    system.refresh_memory();
    system.refresh_processes_specifics(ProcessesToUpdate::Some(&[own]), false, ProcessRefreshKind::nothing());
    let of_cgroup = system.process(own).and_then(|process| process.cgroup_limits()).map(|limits| limits.total_memory);
    Ok((of_cgroup.unwrap_or(u64::MAX).min(system.total_memory()), getrlimit(Resource::Data).current))
}

/// The nodes of its machine, itself included.
fn neighbours(node: NodeId, map: &ShardMap) -> u64 {
    let address = map.node(node).map(|info| &info.address);
    map.nodes.iter().filter(|info| Some(&info.address) == address).count().max(1) as u64
}

/// One shard's budget is a small part of its node's memory, since its reserves are twice as large again, and so is its snapshot.
fn parts(map: &ShardMap) -> u64 {
    6 * u64::from(map.plan.shards_per_node) + 6
}

#[cfg(test)]
mod tests {
    use super::*;
    use lanternfall_model::NodeInfo;

    fn map_of(nodes: NodeId) -> ShardMap {
        let node = |id: NodeId| {
            let (address, machine) = (format!("m{}:1", id % 4), format!("m{}", id % 4));
            NodeInfo { id, address, http: String::new(), machine, zone: String::new(), cell: 0 }
        };
        ShardMap::founding((1..=nodes).map(node).collect(), 4)
    }

    fn memory_of(of_machine: u64, of_process: Option<u64>) -> Memory {
        Memory { of_machine, of_process, joiners: 1 }
    }

    #[test]
    fn a_small_node_goes_by_the_memory_that_it_has_and_a_tiny_one_refuses_to_start() {
        let (resources, shard_bytes) = memory_of(60 << 30, Some(416 << 20)).resources(1, &map_of(8));
        assert_eq!((resources.memory_bytes, shard_bytes as u64), (160 << 20, SHARD_BYTES_MIN));
        memory_of(640 << 20, None).check(1, &map_of(8)).unwrap();
        let error = memory_of(640 << 20, None).check(1, &map_of(16)).unwrap_err().to_string();
        assert!(error.starts_with("a node needs 320 MiB of memory, and this one has 160 MiB"), "{error}");
    }

    #[test]
    fn a_shard_gets_a_thirtieth_of_its_nodes_part_of_the_machine() {
        let divide =
            |of_machine, of_process, map: &ShardMap| memory_of(of_machine, of_process).resources(1, map).1 as u64;
        let (map, joined) = (map_of(8), map_of(16));
        assert_eq!(divide((60 << 30) + 2 * FIXED_BYTES, None, &map), 1 << 30);
        assert_eq!(divide(60 << 30, Some((15 << 30) + FIXED_BYTES), &map), 512 << 20);
        assert_eq!(divide(1 << 20, None, &map), SHARD_BYTES_MIN);
        assert_eq!(divide((120 << 30) + 4 * FIXED_BYTES, None, &joined), 1 << 30);
        let mut first_of_four = Memory { of_machine: (120 << 30) + 4 * FIXED_BYTES, of_process: None, joiners: 4 };
        let budgets = [&map, &joined, &map].map(|map| first_of_four.resources(1, map).1 >> 30);
        assert_eq!(budgets, [1, 1, 2]);
        assert!(
            Memory::find(1).unwrap().resources(1, &map).1 as u64 > SHARD_BYTES_MIN,
            "this machine's memory was not found"
        );
    }
}
