//! The shape of one seed's world: its cluster, its network, how much work it gets and what kind of trouble.

use crate::chance::spread;
use crate::cluster::{Cluster, Setup};
use crate::reshaping::LONG_DEATH;
use fastrand::Rng;
use lanternfall_grid::{Cores, Preference, Settings};
use lanternfall_model::limits::Capacities;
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
    /// Nothing fails, so nothing may be refused.
    Calm,
}

impl Trouble {
    pub fn is_stormy(self) -> bool {
        !matches!(self, Trouble::OneVictim | Trouble::Calm)
    }
}

#[derive(Clone, Debug)]
pub struct Scenario {
    pub seed: u64,
    pub trouble: Trouble,
    pub nodes: u32,
    pub machines: u32,
    /// Whether the machines are in three zones. Five or more then give each shard five voters.
    pub has_zones: bool,
    /// Machines in a row of the grid.
    pub cell_size: u32,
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
    /// Whether rivals also visit shops with generated handlers.
    pub has_market: bool,
    /// Whether the storm begins as a hot shard starts to move.
    pub has_heat: bool,
    /// Whether a blackout leaves a shard with two old disks, and another member away for long or for good.
    pub has_old_disks: bool,
    /// Whether the cluster is upgraded during the storm.
    pub has_upgrade: bool,
    pub backups: usize,
    /// Whether one timer repeats from before the storm until after it.
    pub has_beat: bool,
    pub capacities: Capacities,
    pub has_stopwatch: bool,
    /// The nodes are told so, and no machine is frozen with its clock.
    pub clocks_count_pauses: bool,
    pub cores: Cores,
    pub grid: Settings,
}

/// Shrinks about a third of the capacities to what a run fills.
fn small_capacities(rng: &mut Rng) -> Capacities {
    let mut it = Capacities::default();
    for (capacity, least, most) in [
        (&mut it.unsaved_bytes, 500, 32_000),
        (&mut it.entry_bytes, 1, 4_000),
        (&mut it.frame_bytes, 16, 4_000),
        (&mut it.step_bytes, 16, 4_000),
        (&mut it.due_per_step, 1, 2),
        (&mut it.queue_length, 4, 32),
        (&mut it.backlog_length, 1, 16),
        (&mut it.guest_line, 1, 4),
        (&mut it.parked_per_object, 2, 8),
        (&mut it.parked_bytes, 4_000, 16_000),
        (&mut it.queued_messages, 4, 16),
        (&mut it.queued_message_bytes, 2_000, 8_000),
        (&mut it.letter_window, 1, 4),
        (&mut it.holds_per_object, 2, 4),
        (&mut it.settling_requests, 1, 4),
        (&mut it.keys_per_holder, 1, 16),
        (&mut it.unheard_requests, 4, 64),
        (&mut it.unheard_bytes, 500, 32_000),
    ] {
        if rng.u8(..3) == 0 {
            *capacity = spread(rng, least, most) as usize;
        }
    }
    it
}

/// In half the seeds a node keeps hardly any code in memory, and in half a ledger soon gives up idle code.
fn with_room_for_code(usual: Capacities, seed: u64) -> Capacities {
    let rng = &mut Rng::with_seed(!seed);
    let loaded_code_bytes = if rng.bool() { spread(rng, 1, 64 << 10) as usize } else { usual.loaded_code_bytes };
    let idle_code_life = if rng.bool() { spread(rng, 10 * MS, 4 * SECOND) } else { usual.idle_code_life };
    Capacities { loaded_code_bytes, idle_code_life, ..usual }
}

impl Scenario {
    pub fn draw(seed: u64, nodes: Option<u32>, rng: &mut Rng) -> Scenario {
        let trouble = match rng.u16(..500) {
            0 => Trouble::LongStorm,
            1..75 => Trouble::OneVictim,
            75..175 => Trouble::Reshaping,
            175..225 => Trouble::Calm,
            _ => Trouble::Storm,
        };
        // Machines that share a log are linked, so only eight or more have hops between them.
        let sizes = match trouble {
            Trouble::OneVictim => [4, 5, 5, 6, 8, 9, 12, 12, 12, 16],
            _ => [4, 4, 5, 5, 5, 5, 6, 8, 9, 12],
        };
        let nodes = nodes.unwrap_or(sizes[rng.usize(..sizes.len())]);
        let machines = [nodes, nodes, nodes, (nodes / 2).max(4), rng.u32(1..=nodes)][rng.usize(..5)];
        let has_death = trouble == Trouble::Reshaping && rng.u8(..12) == 0;
        let (is_stormy, has_heat) = (trouble.is_stormy(), trouble == Trouble::Storm && rng.u8(..40) == 0);
        // Some bugs need many changes to be under way at once.
        let is_dense = rng.u8(..4) == 0;
        // Heat takes more requests at once than small queues hold.
        let is_cramped = is_stormy && !has_heat && rng.u8(..3) == 0;
        let backups = if is_stormy && rng.u8(..4) == 0 { rng.usize(1..6) } else { 0 };
        let has_old_disks = trouble == Trouble::Storm && seed % 11 == 5;
        Scenario {
            seed,
            trouble,
            nodes,
            machines,
            has_zones: seed % 3 == 1,
            cell_size: [machines, 2, 3, machines.isqrt() + 1][rng.usize(..4)],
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
            has_old_disks,
            has_upgrade: matches!(trouble, Trouble::Storm | Trouble::Reshaping) && !has_old_disks && seed % 7 == 3,
            backups,
            has_beat: backups == 0 && trouble != Trouble::LongStorm && rng.u8(..5) == 0,
            capacities: with_room_for_code(
                if is_cramped { small_capacities(rng) } else { Capacities::default() },
                seed,
            ),
            has_stopwatch: rng.u8(..3) == 0,
            clocks_count_pauses: seed % 13 < 2,
            has_market: rng.bool(),
            // A run's load is light, so only a poor machine beats through most of it.
            cores: match is_stormy && rng.bool() {
                true => Cores { count: rng.u64(1..=3), idle_percent: rng.u64(..50) },
                false => Cores::default(),
            },
            // At the lower rates, clients always have shortcuts, or have them in bursts.
            grid: Settings {
                shortcut_frames_per_s: [0, 5, 4_000, 4_000][seed as usize % 4],
                favourites_max: [0, 8, 1][seed as usize % 3],
                preference: if seed % 11 < 2 { Preference::Waits } else { Preference::Cpu },
                reads_twice: seed % 5 < 3,
                ..Settings::default()
            },
        }
    }

    /// The longest that a step takes if it waits for no one: three commits and two round trips, at their slowest.
    pub fn unhindered(&self) -> Micros {
        // A commit's two legs are on direct links. Two round trips between ends may each go by way of a hop.
        let way = self.delay * if self.cell_size < self.machines && self.machines >= 8 { 2 } else { 1 };
        30 * MS + 6 * self.delay + 4 * way + 8 * self.disk_delay + 12 * self.step_delay
    }

    /// Whether the run ends with many watches of different objects, which small queues would refuse.
    pub fn has_gallery(&self) -> bool {
        self.seed % 13 == 4 && self.capacities == Capacities::default()
    }

    /// Whether crowds come and go, on nodes so small that shards split and move for them.
    pub fn has_crowds(&self) -> bool {
        matches!(self.trouble, Trouble::Storm | Trouble::Reshaping) && !self.has_old_disks && self.seed % 5 == 2
    }

    /// Whether rivals also visit a guild, whose handlers use other objects.
    pub fn has_guild(&self) -> bool {
        !self.has_market && self.trouble != Trouble::OneVictim
    }

    pub fn has_small_outboxes(&self) -> bool {
        let outboxes = |it: Capacities| (it.queued_messages, it.queued_message_bytes);
        outboxes(self.capacities) != outboxes(Capacities::default())
    }

    /// The cluster at time 0.
    pub fn build(&self, trace: bool) -> Cluster {
        let Scenario { seed, snapshot_after_bytes, disk_delay, step_delay, capacities, has_stopwatch, .. } = *self;
        let founding = Setup::on_machines(self.nodes, self.machines, self.shards_per_node).in_cells(self.cell_size);
        let founding = if self.has_zones { founding.in_zones() } else { founding };
        let founding = Setup { socket_bytes: self.socket_bytes, cores: self.cores, grid: self.grid, ..founding };
        let mut cluster = Cluster::new(Setup {
            seed,
            snapshot_after_bytes,
            disk_delay,
            step_delay,
            // Few simulated objects are large enough to be fetched in parts otherwise.
            capacities: if seed % 3 == 0 { capacities } else { Capacities { unread_part_bytes: 1, ..capacities } },
            has_stopwatch,
            has_generation_counter: seed % 5 < 2,
            clocks_count_pauses: self.clocks_count_pauses,
            formats: if self.has_upgrade { crate::rolling::OLDER } else { founding.formats },
            witnesses_calls: true,
            trace,
            ..founding
        });
        cluster.network.delay = self.delay;
        cluster.network.reset_delay = self.reset_delay;
        cluster.network.jitter = self.delay / 10;
        cluster
    }
}
