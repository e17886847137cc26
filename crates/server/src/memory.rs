//! How much memory this node has for its shards, and how much of that one shard may take.

use lanternfall_model::{NodeId, ShardMap};
use lanternfall_world::Resources;
use rustix::process::{Resource, getrlimit};
use sysinfo::{ProcessRefreshKind, ProcessesToUpdate, System};

/// The program, its threads and the switch's buffers.
const FIXED_BYTES: u64 = 256 << 20;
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
        Ok(Memory { of_machine, of_process, joiners })
    }

    /// With the budget of one shard.
    pub fn resources(&mut self, node: NodeId, map: &ShardMap) -> (Resources, usize) {
        if neighbours(node, map) >= self.joiners {
            self.joiners = 1;
        }
        let most = (self.of_machine / self.joiners).min(self.of_process.unwrap_or(u64::MAX));
        let shard_bytes = divide(self.of_machine, Some(most), node, map);
        (Resources::of(shard_bytes * parts(map), shard_bytes), shard_bytes as usize)
    }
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

/// A machine's nodes share its memory.
fn divide(of_machine: u64, of_process: Option<u64>, node: NodeId, map: &ShardMap) -> u64 {
    let memory = (of_machine / neighbours(node, map)).min(of_process.unwrap_or(u64::MAX));
    (memory.saturating_sub(FIXED_BYTES) / parts(map)).max(SHARD_BYTES_MIN)
}

#[cfg(test)]
mod tests {
    use super::*;
    use lanternfall_model::NodeInfo;

    #[test]
    fn a_shard_gets_a_thirtieth_of_its_nodes_part_of_the_machine() {
        let node = |id: NodeId| {
            let (address, machine) = (format!("m{}:1", id % 4), format!("m{}", id % 4));
            NodeInfo { id, address, http: String::new(), machine, zone: String::new(), cell: 0 }
        };
        let map = ShardMap::founding((1..=8).map(node).collect(), 4);
        assert_eq!(divide((60 << 30) + 2 * FIXED_BYTES, None, 1, &map), 1 << 30);
        assert_eq!(divide(60 << 30, Some((15 << 30) + FIXED_BYTES), 1, &map), 512 << 20);
        assert_eq!(divide(1 << 20, None, 1, &map), SHARD_BYTES_MIN);
        let joined = ShardMap { nodes: (1..=16).map(node).collect(), ..map.clone() };
        assert_eq!(divide((120 << 30) + 4 * FIXED_BYTES, None, 1, &joined), 1 << 30);
        let mut first_of_four = Memory { of_machine: (120 << 30) + 4 * FIXED_BYTES, of_process: None, joiners: 4 };
        let budgets = [&map, &joined, &map].map(|map| first_of_four.resources(1, map).1 >> 30);
        assert_eq!(budgets, [1, 1, 2]);
        assert!(
            Memory::find(1).unwrap().resources(1, &map).1 as u64 > SHARD_BYTES_MIN,
            "this machine's memory was not found"
        );
    }
}
