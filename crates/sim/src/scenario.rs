//! The shape of one seed's world: its cluster, its network, how much work it gets and what kind of trouble.

use crate::chance::spread;
use crate::cluster::{Cluster, Setup};
use crate::reshaping::LONG_DEATH;
use fastrand::Rng;
use lanternfall_grid::{Paths, Settings};
use lanternfall_model::{MS, Micros, SECOND};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Trouble {
    /// Any faults, many at once. Only safety is judged until they end.
    Storm,
    /// A storm with a fault that outlasts the window for resends, and frames that come as late.
    LongStorm,
    /// A storm in which nodes join, are drained or stay dead, so that shards split and move.
    Reshaping,
    /// One node fails on a sound network, and the others must not notice.
    OneVictim,
}

#[derive(Clone, Debug)]
pub struct Scenario {
    pub seed: u64,
    pub trouble: Trouble,
    pub nodes: u32,
    pub machines: u32,
    /// Machines in a row of the grid.
    pub cell_size: u32,
    pub paths: Paths,
    pub socket_bytes: usize,
    pub reset_delay: Micros,
    pub shards_per_node: usize,
    pub snapshot_after_bytes: u64,
    /// One way, on a link between machines.
    pub delay: Micros,
    pub disk_delay: Micros,
    pub step_delay: Micros,
    pub clients: usize,
    pub actors: usize,
    pub requests: usize,
    /// How long requests and faults keep coming.
    pub storm: Micros,
    /// Whether objects have several creators, and clients every role.
    pub has_roles: bool,
    pub has_flood: bool,
    /// Whether the storm begins as a hot shard starts to move.
    pub has_heat: bool,
    pub backups: usize,
}

impl Scenario {
    pub fn draw(seed: u64, nodes: Option<u32>, rng: &mut Rng) -> Scenario {
        let trouble = match rng.u16(..500) {
            0 => Trouble::LongStorm,
            1..75 => Trouble::OneVictim,
            75..175 => Trouble::Reshaping,
            _ => Trouble::Storm,
        };
        let nodes = nodes.unwrap_or([4, 4, 5, 5, 5, 5, 6, 8, 9, 12][rng.usize(..10)]);
        // Machines that share a log are linked, so only eight or more have hops between them.
        let machines = [nodes, nodes, nodes, (nodes / 2).max(4), rng.u32(1..=nodes)][rng.usize(..5)];
        let has_death = trouble == Trouble::Reshaping && rng.u8(..12) == 0;
        let (is_stormy, has_heat) = (trouble != Trouble::OneVictim, trouble == Trouble::Storm && rng.u8(..40) == 0);
        // Some bugs need many changes to be under way at once.
        let is_dense = rng.u8(..4) == 0;
        Scenario {
            seed,
            trouble,
            nodes,
            machines,
            cell_size: [machines, 2, 3, machines.isqrt() + 1][rng.usize(..4)],
            paths: if rng.bool() { Paths::Both } else { Paths::OnSilence },
            socket_bytes: if is_stormy { spread(rng, 1 << 10, 1 << 20) as usize } else { 1 << 20 },
            reset_delay: spread(rng, 2 * MS, 400 * MS),
            shards_per_node: if has_heat || rng.u8(..4) == 0 { 2 } else { 1 },
            snapshot_after_bytes: spread(rng, 2 << 10, 256 << 10),
            delay: spread(rng, 100, 20 * MS),
            disk_delay: spread(rng, 100, 5 * MS),
            step_delay: spread(rng, 20, 2 * MS),
            clients: rng.usize(2..5),
            actors: rng.usize(3..9),
            requests: if is_dense { rng.usize(250..=300) } else { spread(rng, 50, 300) as usize },
            storm: rng.u64(2 * SECOND..8 * SECOND) / if is_dense { 6 } else { 1 }
                + if has_death { LONG_DEATH } else { 0 },
            has_roles: rng.u8(..4) == 0,
            has_flood: is_stormy && rng.u8(..6) == 0,
            has_heat,
            backups: if is_stormy && rng.u8(..4) == 0 { rng.usize(1..6) } else { 0 },
        }
    }

    /// The cluster at time 0.
    pub fn build(&self, trace: bool) -> Cluster {
        let Scenario { seed, snapshot_after_bytes, disk_delay, step_delay, .. } = *self;
        let founding = Setup::on_machines(self.nodes, self.machines, self.shards_per_node).in_cells(self.cell_size);
        let grid = Settings { paths: self.paths, ..founding.grid };
        let founding = Setup { grid, socket_bytes: self.socket_bytes, ..founding };
        let mut cluster = Cluster::new(Setup { seed, snapshot_after_bytes, disk_delay, step_delay, trace, ..founding });
        cluster.network.delay = self.delay;
        cluster.network.reset_delay = self.reset_delay;
        cluster.network.jitter = self.delay / 10;
        cluster
    }
}
