//! Faults of the grid: of switches, of single links, and of whole machines.

use super::Faults;
use crate::chance::spread;
use crate::cluster::{Address, Cluster, Crash, MachineNumber, Weather};
use fastrand::Rng;
use lanternfall_model::{MS, Micros, SECOND};

#[derive(Clone, Copy, Debug)]
pub enum GridFault {
    KillSwitch,
    PauseSwitch,
    CrashMachine,
    PauseMachine,
    IsolateMachine,
    PartitionMachines,
    CutLink,
    SlowLink,
    BreakLinks,
    LinkWeather,
    SlowMachine,
}

impl GridFault {
    /// Each takes one machine away, and leaves the rest sound.
    pub const OF_ONE_MACHINE: [GridFault; 5] = [
        GridFault::KillSwitch,
        GridFault::PauseSwitch,
        GridFault::CrashMachine,
        GridFault::PauseMachine,
        GridFault::IsolateMachine,
    ];

    pub fn strike(
        self,
        faults: &mut Faults,
        cluster: &mut Cluster,
        machine: MachineNumber,
        span: Micros,
        rng: &mut Rng,
    ) {
        let (this, end, ms) = (Address::Machine(machine), cluster.now() + span, span / MS);
        let machines = cluster.machines().into_iter().filter(|other| *other != machine).map(Address::Machine);
        let mut others: Vec<Address> = machines.chain(cluster.clients().map(Address::Client)).collect();
        rng.shuffle(&mut others);
        let links = cluster.links().into_iter().filter(|(_, stations)| stations.contains(&this));
        let mut links: Vec<_> = links.map(|(link, [a, b])| (link, if a == this { b } else { a })).collect();
        rng.shuffle(&mut links);
        let neighbour = links.first().map_or(others[0], |(_, neighbour)| *neighbour);
        match self {
            GridFault::KillSwitch => {
                cluster.kill_switch(machine);
                faults.at(end, move |_, cluster| cluster.start_switch(machine));
            }
            GridFault::PauseSwitch => cluster.pause_switch(machine, span),
            GridFault::CrashMachine => {
                cluster.crash_machine(machine, if rng.bool() { Crash::Kill } else { Crash::PowerLoss });
                faults.at(end, move |_, cluster| cluster.start_switch(machine));
                for node in cluster.machine(machine).nodes.clone() {
                    faults.start_at(end + rng.u64(..50 * MS), node);
                }
            }
            GridFault::PauseMachine => cluster.pause_machine(machine, span),
            GridFault::IsolateMachine => faults.cut(cluster, vec![this], others, true, end),
            GridFault::PartitionMachines => {
                let mut side = others.split_off(others.len() / 2 + 1);
                side.push(this);
                faults.cut(cluster, side, others, rng.u8(..4) > 0, end);
            }
            GridFault::CutLink => faults.cut(cluster, vec![this], vec![neighbour], rng.bool(), end),
            GridFault::SlowLink => faults.slow(cluster, this, neighbour, end),
            GridFault::BreakLinks => {
                for (link, other) in links.iter().take(if rng.bool() { 1 } else { links.len() }) {
                    cluster.tell(format!("the link between {this} and {other} breaks"));
                    cluster.break_link(*link);
                }
            }
            GridFault::SlowMachine => {
                let slowness = spread(rng, 3, 300);
                cluster.tell(format!("machine {machine} is {slowness} times as slow for {} ms", 3 * ms));
                cluster.machine_mut(machine).processor.slowness = slowness;
                faults.at(end + 2 * span, move |_, cluster| cluster.machine_mut(machine).processor.slowness = 1);
            }
            GridFault::LinkWeather => {
                let [stalls, breaks] = [0.1, 0.03].map(|most| most * [0.0, 0.03, 0.2, 1.0][rng.usize(..4)]);
                let lateness = spread(rng, MS, 2 * SECOND);
                cluster.tell(format!("of all packets {stalls} stall and {breaks} break their link, for {} ms", 3 * ms));
                cluster.network.weather = Weather { stalls, breaks, lateness, ..cluster.network.weather };
                faults.at(end + 2 * span, |_, cluster| cluster.network.weather = Weather::default());
            }
        }
    }

    /// Some outlast the seconds after which a channel gives up its frames, or a switch its silent clients.
    pub fn stretch(span: Micros, rng: &mut Rng) -> Micros {
        match rng.u8(..100) {
            0 => span + 33 * SECOND,
            1..13 => span + 5 * SECOND,
            _ => span,
        }
    }
}

/// Where there are zones, one fault in three strikes the machine's whole zone.
pub fn machines_struck_with(cluster: &Cluster, machine: MachineNumber, rng: &mut Rng) -> Vec<MachineNumber> {
    let zone = |machine| cluster.machine(machine).nodes.iter().find_map(|node| Some(&cluster.map().node(*node)?.zone));
    if zone(machine).is_none_or(String::is_empty) || rng.u8(..3) > 0 {
        return vec![machine];
    }
    cluster.machines().into_iter().filter(|other| zone(*other) == zone(machine)).collect()
}

/// The machines that others' frames pass through: those that have forwarded any, and clients' ways in.
pub fn thoroughfares(cluster: &Cluster) -> Vec<MachineNumber> {
    let ways: Vec<_> = cluster.clients().flat_map(|client| cluster.ways_of(client)).collect();
    let has_forwarded = |machine| cluster.machine(machine).traffic().is_some_and(|(it, _)| it.bundles_forwarded > 0);
    cluster.machines().into_iter().filter(|machine| ways.contains(machine) || has_forwarded(*machine)).collect()
}

/// Whether every shard would keep three members without the machine.
pub fn can_be_spared(cluster: &Cluster, machine: MachineNumber) -> bool {
    let is_there = |member: &&_| cluster.machine(machine).nodes.contains(member);
    cluster.map().shards.iter().all(|shard| shard.members.iter().filter(is_there).count() <= 1)
}
