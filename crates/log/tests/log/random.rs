//! One seed picks a cluster and its faults. After healing, every shard must be whole, at home and committing.
//!
//! `SEEDS=0..20000 cargo test --release -p lanternfall-log random` runs more.

use crate::sim::{MemoryDisk, Random, SPLIT, Setup, Sim};
use lanternfall_model::{MS, Micros, NodeId, SECOND, ShardId};
use std::{
    panic::catch_unwind,
    sync::{
        Mutex,
        atomic::{AtomicU64, Ordering},
    },
};

struct Storm {
    sim: Sim,
    /// The nodes whose disks may lose what they have synced, until they have been repaired, with earlier copies of those.
    victims: Vec<(NodeId, MemoryDisk)>,
    next_shard: u8,
}

fn setup(random: &mut Random) -> Setup {
    Setup {
        nodes: random.pick(&[4, 5, 5, 6, 9]),
        voters: 4,
        shards: random.pick(&[1, 1, 2, 4]),
        round_trip: random.pick(&[200, 2 * MS, 40 * MS]),
        jitter: random.pick(&[0, MS, 20 * MS]),
        loss_percent: random.pick(&[0, 0, 1, 10]),
        repeat_percent: random.pick(&[0, 5]),
        snapshot_after_bytes: random.pick(&[1 << 10, 16 << 10, 1 << 20]),
        snapshot_bytes: random.pick(&[10, 10, 5_000, 300_000]),
        proposal_gap: random.pick(&[5 * MS, 30 * MS, 500 * MS]),
        entry_bytes: random.pick(&[10, 700]),
        load_time: random.pick(&[MS, MS, 50 * MS, 400 * MS]),
        has_generation_counter: random.chance(50),
        ..Setup::default()
    }
}

impl Storm {
    fn strike(&mut self) {
        let sim = &mut self.sim;
        let nodes = sim.setup.nodes;
        sim.check_copies();
        let shards: Vec<ShardId> = sim.histories.keys().copied().chain([0]).collect();
        let shard = sim.random.pick(&shards);
        let [any, other] = [(); 2].map(|()| sim.random.below(nodes.into()) as NodeId);
        let id = sim.owner(shard).filter(|_| sim.random.chance(50)).unwrap_or(any);
        let span = sim.random.pick(&[100 * MS, 400 * MS, 3 * SECOND]);
        let until = sim.now + sim.random.below(span);
        let fault = sim.random.below(24);
        sim.say(format_args!("fault {fault} on {id} and {other}, shard {shard}"));
        if any == other {
            let lateness = (until - sim.now) / 10;
            sim.node(id).process.iter_mut().for_each(|process| process.log.note_lateness(lateness));
        }
        let at = other as usize % self.victims.len();
        let (victim, old_disk) = &mut self.victims[at];
        match fault {
            0 => sim.kill(id),
            1 => sim.cut_power(id),
            2 | 3 => {
                sim.cut_power(id);
                sim.start(id);
            }
            4 => {
                (0..nodes).for_each(|id| sim.cut_power(id));
                sim.start_all();
            }
            5 => sim.node(id).paused_until = until,
            6 => sim.node(id).disk_stuck_until = until,
            7 => sim.node(id).disk.is_full = true,
            8 => sim.node(id).sync_time = sim.random.pick(&[MS, 30 * MS, 300 * MS]),
            9 => drop(sim.cuts.insert((id, other))),
            10 => (0..nodes).for_each(|other| sim.cut_both_ways(id, other)),
            11 => sim.cuts.extend((0..nodes).map(|other| if any % 2 == 0 { (id, other) } else { (other, id) })),
            12 => *old_disk = sim.node(*victim).disk.clone(),
            13 => sim.replace_disk(*victim, old_disk.clone()),
            14 => sim.replace_disk(*victim, MemoryDisk::default()),
            15 => {
                sim.cut_power(*victim);
                sim.nodes[*victim as usize].disk.corrupt(&mut sim.random);
                sim.start(*victim);
            }
            16 | 17 => {
                let mut members: Vec<NodeId> = (0..nodes).collect();
                members.sort_by_cached_key(|_| sim.random.below(1000));
                members.truncate(if sim.setup.voters == 5 && sim.random.chance(70) { 5 } else { 4 });
                sim.owner(shard).inspect(|&owner| sim.process(owner).log.set_members(shard, members));
            }
            18 => {
                self.next_shard += 1;
                let split = vec![SPLIT, self.next_shard];
                sim.owner(shard).inspect(|&owner| sim.process(owner).propose(shard, split));
            }
            19 => sim.node(id).process.iter_mut().for_each(|process| process.log.retire()),
            20 if sim.setup.voters == 5 => sim.node(id).lateness[any as usize % 2] = span.min(270 * MS),
            // These end about when a lease, a promise or an election's wait does.
            21 if sim.setup.takes_turns => {
                let until = sim.now + 180 * MS + sim.random.below(140 * MS);
                sim.stalls.extend((0..nodes).filter(|to| *to != any).map(|to| ((id, to), until)));
            }
            _ => heal(sim),
        }
        if fault == 19 {
            sim.run_for(until - sim.now);
            sim.kill(id);
        }
    }
}

fn heal(sim: &mut Sim) {
    sim.cuts.clear();
    for node in &mut sim.nodes {
        (node.paused_until, node.disk_stuck_until, node.sync_time, node.disk.is_full) = (0, 0, MS, false);
        node.lateness = [0; 2];
    }
    sim.start_all();
}

fn run(seed: u64, voters: NodeId, victims: NodeId) {
    run_with(seed, voters, victims, setup(&mut Random::new(!seed)));
}

fn run_with(seed: u64, voters: NodeId, victims: NodeId, setup: Setup) {
    let setup = Setup { voters, nodes: setup.nodes.max(voters), ..setup };
    let loss_percent = setup.loss_percent;
    let mut storm = Storm { sim: Sim::new(seed, setup), victims: Vec::new(), next_shard: 10 };
    storm.sim.say(format_args!("{:?}", storm.sim.setup));
    for _ in 0..3 {
        let sim = &mut storm.sim;
        if victims > 1 {
            sim.settle();
            sim.is_founded = true;
        }
        let (first, nodes) = (sim.random.below(sim.setup.nodes.into()) as NodeId, sim.setup.nodes);
        let ids = (first..first + victims).map(|id| id % nodes);
        storm.victims = ids.map(|id| (id, sim.node(id).disk.clone())).collect();
        sim.setup.loss_percent = loss_percent;
        let pace = sim.random.pick(&[30 * MS, 300 * MS, SECOND]);
        for _ in 0..20 {
            let pause = storm.sim.random.below(pace);
            storm.sim.run_for(pause);
            storm.strike();
            if victims > 1 && storm.sim.random.chance(10) {
                storm.victims.iter().for_each(|(id, _)| storm.sim.replace_disk(*id, MemoryDisk::default()));
                heal(&mut storm.sim);
                let pause = 3 * SECOND + storm.sim.random.below(SECOND);
                storm.sim.run_for(pause);
            }
        }
        let sim = &mut storm.sim;
        sim.say("healing");
        sim.setup.loss_percent = 0;
        heal(sim);
        sim.settle();
        let before: Vec<_> = sim.histories.iter().map(|(&shard, history)| (shard, history.acknowledged)).collect();
        sim.wait(10 * SECOND, 20 * MS, |sim| {
            before.iter().all(|(shard, was)| sim.histories[shard].acknowledged > *was)
        });
        sim.settle();
        sim.wait_for_copies();
    }
}

#[test]
fn random_faults_lose_nothing_and_heal() {
    run_seeds("0..150", |seed| run(seed, 4, 1));
}

#[test]
fn random_faults_with_two_bad_disks_lose_nothing_and_heal() {
    run_seeds("0..40", |seed| run(seed, 4, 2));
}

/// Their groups also shrink to four and grow again, and their links are late.
#[test]
fn random_faults_among_five_lose_nothing_and_heal() {
    run_seeds("0..80", |seed| run(seed, 5, 1));
}

#[test]
fn random_faults_among_five_with_two_bad_disks_lose_nothing_and_heal() {
    run_seeds("0..30", |seed| run(seed, 5, 2));
}

#[test]
fn random_faults_lose_nothing_and_heal_if_each_reboot_is_a_move() {
    run_seeds("0..80", |seed| {
        let (voters, victims) = [(4, 1), (4, 2), (5, 1), (5, 2)][seed as usize % 4];
        run_with(seed, voters, victims, Setup { changes_sites: true, ..setup(&mut Random::new(!seed)) })
    });
}

/// Links keep their order and lose nothing by chance, so series last, and name short leases.
fn beside_idle_groups(seed: u64) -> Setup {
    let random = &mut Random::new(!seed);
    let (round_trip, shards) = (random.pick(&[200, 2 * MS, 10 * MS]), random.pick(&[6, 9]));
    let links = Setup { round_trip, jitter: 0, loss_percent: 0, repeat_percent: 0, ..setup(random) };
    Setup { nodes: links.nodes.min(5), shards, takes_turns: true, proposal_gap: 8 * MS, snapshot_bytes: 10, ..links }
}

#[test]
fn random_faults_lose_nothing_and_heal_where_idle_groups_share_a_series_with_busy_ones() {
    run_seeds("0..12", |seed| run_with(seed, 4 + (seed % 2) as NodeId, 1, beside_idle_groups(seed)));
}

#[test]
fn whatever_ails_one_node_every_idle_or_busy_group_soon_commits_again() {
    run_seeds("0..12", |seed| {
        let mut sim = Sim::settled(seed, Setup { load_time: MS, ..beside_idle_groups(seed) });
        let (nodes, shards) = (sim.setup.nodes, sim.setup.shards);
        for fault in 0..7 {
            let (calm, id) = (SECOND + sim.random.below(2 * SECOND), sim.random.below(nodes.into()) as NodeId);
            sim.run_for(calm);
            sim.say(format_args!("fault {fault} on {id}"));
            match fault {
                0 => sim.kill(id),
                1 => sim.node(id).paused_until = Micros::MAX,
                2 => sim.cuts.extend((0..nodes).map(|other| (id, other))),
                3 => sim.cuts.extend((0..nodes).map(|other| (other, id))),
                4 => (1..nodes - 1).for_each(|step| sim.cut_both_ways(id, (id + step) % nodes)),
                5 => sim.replace_disk(id, MemoryDisk::default()),
                _ => {
                    sim.cut_power(id);
                    sim.start(id);
                }
            }
            sim.run_for(1500 * MS);
            let acknowledged = |sim: &Sim, shard| sim.histories.get(&shard).map_or(0, |it| it.acknowledged);
            let before = Vec::from_iter((0..shards).map(|shard| (shard, acknowledged(&sim, shard))));
            for shard in 0..shards {
                let owner =
                    sim.owner(shard).unwrap_or_else(|| panic!("shard {shard} has no owner after fault {fault}"));
                sim.process(owner).propose(shard, vec![1]);
            }
            sim.wait(500 * MS, MS, |sim| before.iter().all(|(shard, was)| acknowledged(sim, *shard) > *was));
            heal(&mut sim);
            sim.settle();
        }
    });
}

pub fn run_seeds(usual: &str, run: fn(u64)) {
    let seeds = std::env::var("SEEDS").unwrap_or(usual.into());
    let (first, end) = seeds.split_once("..").expect("SEEDS=first..end");
    let (next, end): (_, u64) = (AtomicU64::new(first.parse().unwrap()), end.parse().unwrap());
    let failed = Mutex::new(Vec::new());
    std::thread::scope(|scope| {
        for _ in 0..std::thread::available_parallelism().unwrap().get().div_ceil(2) {
            scope.spawn(|| {
                for seed in std::iter::repeat_with(|| next.fetch_add(1, Ordering::Relaxed)).take_while(|&it| it < end) {
                    if catch_unwind(|| run(seed)).is_err() {
                        println!("seed {seed} failed");
                        failed.lock().unwrap().push(seed);
                    }
                }
            });
        }
    });
    assert_eq!(failed.into_inner().unwrap(), [0; 0], "these seeds failed");
}
