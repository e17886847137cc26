//! Counts what nodes hand to their switches, and what switches put on the network.

use crate::cluster::{Cluster, Frames};
use lanternfall_grid::Counters;
use serde::Serialize;

/// One figure over all machines or nodes.
#[derive(Debug, Serialize)]
pub struct Spread {
    pub mean: u64,
    pub max: u64,
}

impl Spread {
    fn of(values: impl ExactSizeIterator<Item = u64>, divisor: u64) -> Spread {
        let count = values.len() as u64;
        let (sum, max) = values.fold((0, 0), |(sum, max), value| (sum + value, value.max(max)));
        Spread { mean: sum / count / divisor, max: max / divisor }
    }
}

/// Packets and links include those to clients. All but the links are for one second.
#[derive(Debug, Serialize)]
pub struct PerMachine {
    pub links: Spread,
    pub packets: Spread,
    pub bytes: Spread,
    pub bundles_sent: Spread,
    pub bundles_forwarded: Spread,
    /// Acknowledgements that were late.
    pub timeouts: Spread,
}

/// For one second.
#[derive(Debug, Serialize)]
pub struct PerNode {
    pub frames_sent: Spread,
    pub bytes_sent: Spread,
    pub frames_received: Spread,
    pub bytes_received: Spread,
}

/// Every total at one moment.
pub struct Totals {
    machines: Vec<(Counters, usize)>,
    nodes: Vec<Frames>,
}

impl Totals {
    pub fn of(cluster: &Cluster) -> Totals {
        let traffic = |machine| cluster.machine(machine).traffic().expect("no switch fails here");
        let nodes = cluster.nodes().into_iter().map(|node| cluster.host(node).frames).collect();
        Totals { machines: cluster.machines().into_iter().map(traffic).collect(), nodes }
    }

    pub fn since(&self, before: &Totals, seconds: u64) -> (PerMachine, PerNode) {
        let of_machines = |count: fn(&Counters) -> u64| {
            let pairs = self.machines.iter().zip(&before.machines);
            Spread::of(pairs.map(|((after, _), (before, _))| count(after) - count(before)), seconds)
        };
        let of_nodes = |count: fn(&Frames) -> u64| {
            Spread::of(
                self.nodes.iter().zip(&before.nodes).map(|(after, before)| count(after) - count(before)),
                seconds,
            )
        };
        let per_machine = PerMachine {
            links: Spread::of(self.machines.iter().map(|(_, links)| *links as u64), 1),
            packets: of_machines(|it| it.packets_sent),
            bytes: of_machines(|it| it.bytes_sent),
            bundles_sent: of_machines(|it| it.bundles_sent),
            bundles_forwarded: of_machines(|it| it.bundles_forwarded),
            timeouts: of_machines(|it| it.timeouts),
        };
        let per_node = PerNode {
            frames_sent: of_nodes(|it| it.sent),
            bytes_sent: of_nodes(|it| it.bytes_sent),
            frames_received: of_nodes(|it| it.received),
            bytes_received: of_nodes(|it| it.bytes_received),
        };
        (per_machine, per_node)
    }
}
