//! The cluster's machines, for operators. The nodes that share a switch's address are one machine.

use crate::cluster::NodeLoad;
use lanternfall_model::{Map, NodeId, ShardMap};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

#[derive(Default, Serialize, Deserialize)]
pub struct MachineLoad {
    pub address: String,
    pub nodes: usize,
    pub nodes_up: usize,
    /// How long work waits on its middle node.
    pub delay_ms: Option<f64>,
    /// That of its first sick node.
    pub sickness: Option<String>,
    /// How many shards it owns, and how many it would if it were up and kept pace.
    pub owned: usize,
    pub homed: usize,
}

/// The slowest first, and last those that are down.
pub fn survey(map: &ShardMap, loads: &Map<NodeId, NodeLoad>) -> Vec<MachineLoad> {
    let mut homed = Map::<NodeId, usize>::default();
    map.plan.homes.iter().for_each(|home| *homed.entry(*home).or_default() += 1);
    let mut residents = BTreeMap::<&str, Vec<NodeId>>::new();
    map.nodes.iter().for_each(|node| residents.entry(&node.address).or_default().push(node.id));
    let machine = |(address, nodes): (&str, Vec<NodeId>)| {
        let mut up = Vec::from_iter(nodes.iter().filter_map(|node| loads.get(node)));
        up.sort_by(|a, b| a.delay_ms.total_cmp(&b.delay_ms));
        MachineLoad {
            address: address.into(),
            nodes: nodes.len(),
            nodes_up: up.len(),
            delay_ms: up.get(up.len().saturating_sub(1) / 2).map(|load| load.delay_ms),
            sickness: up.iter().find_map(|load| load.sickness.clone()),
            owned: up.iter().map(|load| load.owned).sum(),
            homed: nodes.iter().filter_map(|node| homed.get(node)).sum(),
        }
    };
    let mut machines = Vec::from_iter(residents.into_iter().map(machine));
    machines.sort_by(|a, b| b.delay_ms.unwrap_or(-1.0).total_cmp(&a.delay_ms.unwrap_or(-1.0)));
    machines
}
