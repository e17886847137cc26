//! How much memory each shard may take, so that this node can take over a failed neighbour's.

use lanternfall_model::{NodeId, ShardMap};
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

    pub fn shard_bytes(&mut self, node: NodeId, map: &ShardMap) -> usize {
        if neighbours(node, map) >= self.joiners {
            self.joiners = 1;
        }
        let most = (self.of_machine / self.joiners).min(self.of_process.unwrap_or(u64::MAX));
        divide(self.of_machine, Some(most), node, map) as usize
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

/// A machine's nodes share its memory. A node may come to own twice its usual shards, whose reserves are as large
/// as their budgets. The rest is for snapshots, of which one takes twice its shard, and for logs, replicas and queues.
/// The process takes up to half as much again as is counted.
fn divide(of_machine: u64, of_process: Option<u64>, node: NodeId, map: &ShardMap) -> u64 {
    // After a join, shards are split until each node has the plan's number.
    let usual_shards = (map.shards.len().div_ceil(map.nodes.len()) as u64).max(map.plan.shards_per_node.into());
    let memory = (of_machine / neighbours(node, map)).min(of_process.unwrap_or(u64::MAX));
    (memory.saturating_sub(FIXED_BYTES) / (6 * usual_shards + 6)).max(SHARD_BYTES_MIN)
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
        let budgets = [&map, &joined, &map].map(|map| first_of_four.shard_bytes(1, map) >> 30);
        assert_eq!(budgets, [1, 1, 2]);
        assert!(
            Memory::find(1).unwrap().shard_bytes(1, &map) as u64 > SHARD_BYTES_MIN,
            "this machine's memory was not found"
        );
    }
}
