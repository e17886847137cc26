//! The planner alone, against shards that do at once whatever the map says.

mod costs;
mod hosts;
mod model;

use super::*;
use lanternfall_model::{MS, NodeInfo, Set, ShardInfo, VOTERS};

pub fn node(id: NodeId, machine: u32, zone: u32) -> NodeInfo {
    let (machine, zone) = (format!("m{machine}"), format!("z{zone}"));
    NodeInfo { id, address: format!("n{id}:1"), http: format!("http://n{id}:2"), machine, zone, cell: 0 }
}

fn settled(map: &ShardMap, shard: &ShardInfo, requests_per_s: u32) -> ShardReport {
    let (last_slot, voters) = (map.last_slot(shard.first_slot), shard.members.clone());
    ShardReport { shard: shard.id, reign: 1, last_slot, voters, is_changing: false, lost: Vec::new(), requests_per_s }
}

impl Planner {
    /// Each request a second costs 20 µs.
    fn hear(&mut self, from: NodeId, report: Report, map: &ShardMap, now: Micros) {
        let cost = |it: &ShardReport| ShardCost {
            shard: it.shard,
            cpu: Some(20 * u64::from(it.requests_per_s)),
            ..ShardCost::default()
        };
        let costs = report.shards.iter().map(cost).collect();
        self.handle_report(from, report, costs, map, now);
    }

    fn next_map(&mut self, map: &ShardMap, now: Micros) -> Option<ShardMap> {
        self.plan(map, Resources::default(), now)
    }
}

/// Runs the director for `rounds` reports, and returns how many maps it made.
fn direct(map: &mut ShardMap, rounds: u64, load: impl Fn(ShardId) -> u32) -> usize {
    let (mut planner, mut changes) = (Planner::default(), 0);
    for round in 1..=rounds {
        let now = round * report_interval(map);
        for shard in &map.shards {
            let report = settled(map, shard, load(shard.id));
            planner.hear(shard.members[0], Report { shards: vec![report], ..Report::default() }, map, now);
        }
        let Some(new) = planner.next_map(map, now) else { continue };
        for shard in &new.shards {
            let before = &map.shard_at(shard.first_slot).members;
            assert!(shard.members.iter().filter(|node| !before.contains(node)).count() <= 1, "one voter at a time");
            let was_safe = map.vital_zones(map.shard_at(shard.first_slot)).next().is_none();
            assert!(!was_safe || new.vital_zones(shard).next().is_none(), "{before:?} to {shard:?} needs one zone");
        }
        (*map, changes) = (new, changes + 1);
    }
    changes
}

fn owned(map: &ShardMap, weight: impl Fn(ShardId) -> u32) -> Vec<u32> {
    let of = |node: &NodeInfo| map.shards.iter().filter(|it| it.members[0] == node.id).map(|it| weight(it.id)).sum();
    map.nodes.iter().map(of).collect()
}

#[test]
fn a_new_even_cluster_is_left_alone() {
    let mut map = ShardMap::founding((1..=16).map(|id| node(id, id % 8, 0)).collect(), 4);
    assert_eq!(direct(&mut map, 100, |_| 5_000), 0);
}

#[test]
fn five_nodes_grow_to_two_hundred_with_no_two_voters_on_a_machine_or_in_a_zone() {
    let mut map = ShardMap::founding((1..=5).map(|id| node(id, id, id)).collect(), 4);
    for id in 6..=200 {
        assert_eq!(join(&mut map, node(id, id / 2 + 3, (id / 2 + 3) % 5 + 1)), Ok(id));
    }
    direct(&mut map, 300, |_| 0);
    assert_eq!(owned(&map, |_| 1), [4; 200]);
    for shard in &map.shards {
        let members = || shard.members.iter().map(|id| map.node(*id).unwrap());
        assert_eq!(members().map(|node| &node.machine).collect::<Set<_>>().len(), VOTERS, "{shard:?}");
        assert_eq!(members().map(|node| &node.zone).collect::<Set<_>>().len(), VOTERS, "{shard:?}");
    }
    let cells = map.nodes.iter().map(|node| node.cell).collect::<Set<_>>().len();
    assert!((7..=20).contains(&cells), "{cells} cells");
}

#[test]
fn three_zones_get_five_voters_and_need_no_one_zone_while_they_grow() {
    for founders in 5..14 {
        let mut map = ShardMap::founding((1..=founders).map(|id| node(id, id, id % 3)).collect(), 4);
        // The joiners make the zones unequal, and then bring a fourth.
        for (zones, voters) in [(&[][..], 5), (&[0, 0, 0, 1], 5), (&[3, 3], 4)] {
            for zone in zones {
                let id = map.plan.last_node + 1;
                join(&mut map, node(id, id, *zone)).unwrap();
            }
            direct(&mut map, 100, |_| 0);
            assert!(map.shards.iter().all(|it| it.members.len() == voters && map.vital_zones(it).next().is_none()));
        }
    }
    let mut map = ShardMap::founding((1..=8).map(|id| node(id, id % 4, id % 4 % 3)).collect(), 4);
    assert_eq!(direct(&mut map, 10, |_| 0), 0, "four machines keep four voters");
}

/// The `rank`th node of a machine with one switch.
fn sibling(machine: u32, rank: u32) -> NodeInfo {
    NodeInfo {
        address: format!("m{machine}:1"),
        http: format!("http://m{machine}:{rank}"),
        ..node(0, machine, machine % 4)
    }
}

/// For each machine, how many of its shards each other machine is first in line for. Those that only back it have 0.
fn heirs(map: &ShardMap) -> Map<&str, Map<&str, usize>> {
    let mut heirs = Map::<_, Map<_, _>>::default();
    for shard in &map.shards {
        let machine = |rank: usize| map.node(shard.members[rank]).unwrap().address.as_str();
        let of_owner = heirs.entry(machine(0)).or_default();
        (1..VOTERS).for_each(|rank| *of_owner.entry(machine(rank)).or_default() += usize::from(rank == 1));
    }
    heirs
}

#[test]
fn machines_that_join_keep_to_few_partners_and_get_rows_within_their_zones() {
    let founders = (0..32).map(|at| NodeInfo { id: at + 1, ..sibling(at % 8, at / 8) });
    let mut map = ShardMap::founding(founders.collect(), 4);
    let rows = |map: &ShardMap| map.nodes.iter().map(|node| node.cell).collect::<Set<_>>().len();
    // Four machines at a time, whose nodes arrive mixed.
    for first in (8..64).step_by(4) {
        assert_eq!(rows(&map) == 1, first <= 32);
        (0..16).for_each(|at| _ = join(&mut map, sibling(first + at % 4, at / 4)).unwrap());
    }
    assert_eq!(join(&mut map, sibling(0, 1)), Ok(9));
    assert!(join(&mut map, NodeInfo { address: "m0:2".into(), ..sibling(0, 1) }).is_err());
    assert!(join(&mut map, NodeInfo { zone: "elsewhere".into(), ..sibling(0, 9) }).is_err());
    direct(&mut map, 400, |_| 0);

    assert_eq!(owned(&map, |_| 1), [4; 256]);
    for (machine, heirs) in heirs(&map) {
        assert!(heirs.len() == 3 && heirs.values().all(|shards| *shards <= 8), "{machine}: {heirs:?}");
    }
    for node in &map.nodes {
        let owned = map.shards.iter().filter(|shard| shard.members[0] == node.id);
        assert!(Set::from_iter(owned.map(|shard| shard.members[1])).len() >= 2, "node {} has one heir", node.id);
    }
    let rows_of_machines = map.nodes.iter().map(|node| (&node.address, node.cell)).collect::<Set<_>>();
    let zones_of_rows = map.nodes.iter().map(|node| (node.cell, &node.zone)).collect::<Set<_>>();
    assert_eq!((rows_of_machines.len(), zones_of_rows.len(), rows(&map)), (64, 8, 8));

    let leaving = map.nodes[128..].iter().map(|node| node.id).collect::<Vec<_>>();
    leaving.into_iter().for_each(|node| drain(&mut map, node).unwrap());
    direct(&mut map, 400, |_| 0);
    assert_eq!((map.nodes.len(), rows(&map)), (128, 1));
}

#[test]
fn hot_shards_on_one_node_are_spread_with_no_copy() {
    let mut map = ShardMap::founding((1..=8).map(|id| node(id, id, 0)).collect(), 4);
    let (load, homes) = (|shard: ShardId| if shard.is_multiple_of(8) { 20_000 } else { 1_000 }, map.plan.homes.clone());
    direct(&mut map, 3, load);
    assert_eq!(owned(&map, load).into_iter().max(), Some(24_000));
    direct(&mut map, 200, load);
    assert!(owned(&map, load).into_iter().max() <= Some(23_000) && map.plan.homes == homes);
}

/// Sixteen machines of four nodes, whose work waits longer the nearer they are to their capacities.
struct Fleet {
    map: ShardMap,
    planner: Planner,
    now: Micros,
    /// By machine, in shards. Each is home to 16.
    capacities: [f64; 16],
    requests_per_s: u32,
    /// Shard 5 has the load of this many.
    heat: usize,
    moves: usize,
    random: fastrand::Rng,
}

impl Fleet {
    fn of(capacity: f64) -> Fleet {
        let map =
            ShardMap::founding((0..64).map(|at| NodeInfo { id: at + 1, ..sibling(at % 16, at / 16) }).collect(), 4);
        let (planner, random) = (Planner::default(), fastrand::Rng::with_seed(1));
        Fleet { map, planner, now: 0, capacities: [capacity; 16], requests_per_s: 2_000, heat: 1, moves: 0, random }
    }

    fn weight(&self, shard: ShardId) -> usize {
        if shard == 5 { self.heat } else { 1 }
    }

    fn owned(&self, machine: usize) -> usize {
        let own = self.map.shards.iter().filter(|shard| (shard.members[0] as usize - 1) % 16 == machine);
        own.map(|shard| self.weight(shard.id)).sum()
    }

    fn busiest(&self) -> f64 {
        (0..16).map(|machine| self.owned(machine) as f64 / self.capacities[machine]).fold(0.0, f64::max)
    }

    /// Returns for how many of the seconds some machine had more than it could do.
    fn run(&mut self, seconds: usize) -> usize {
        (0..seconds).filter(|_| self.run_a_second()).count()
    }

    fn run_a_second(&mut self) -> bool {
        self.now += SECOND;
        for node in 1..=64 {
            let machine = (node as usize - 1) % 16;
            let (owned, capacity) = (self.owned(machine) as f64, self.capacities[machine]);
            let delay = 1_000.0 / (1.0 - owned / capacity).max(0.01) * (0.7 + 0.6 * self.random.f64());
            let work_per_s = (1e6 * owned.min(capacity)) as u64;
            let strain = Strain { delay: delay as Micros, work_per_s, is_full: owned > capacity, ..Strain::default() };
            let own = self.map.shards.iter().filter(|shard| shard.members[0] == node);
            let shards = own
                .map(|shard| settled(&self.map, shard, self.requests_per_s * self.weight(shard.id) as u32))
                .collect();
            self.planner.hear(node, Report { shards, strain, ..Report::default() }, &self.map, self.now);
        }
        if let Some(new) = self.planner.next_map(&self.map, self.now) {
            let pairs = self.map.shards.iter().zip(&new.shards);
            assert!(pairs.clone().all(|(old, new)| old.members.iter().all(|node| new.members.contains(node))));
            self.moves += pairs.filter(|(old, new)| old.members[0] != new.members[0]).count();
            self.map = new;
        }
        self.busiest() > 1.0
    }
}

#[test]
fn machines_that_are_equally_busy_keep_their_shards() {
    for capacity in [100.0, 20.0, 16.5, 5.0] {
        let mut fleet = Fleet::of(capacity);
        fleet.run(300);
        assert_eq!(fleet.moves, 0);
    }
}

#[test]
fn a_slow_machine_keeps_its_shards_if_the_rest_are_full_too() {
    let mut fleet = Fleet::of(15.0);
    fleet.capacities[5] = 5.0;
    fleet.run(100);
    assert_eq!(fleet.moves, 0);
}

#[test]
fn a_slow_machine_lends_shards_at_once_seldom_tries_for_more_and_gets_them_back_when_it_mends() {
    let mut fleet = Fleet::of(24.0);
    fleet.run(10);
    fleet.capacities[5] = 8.0;
    assert!(fleet.run(15) <= 3 && fleet.busiest() < 0.85, "{}", fleet.busiest());
    let kept = fleet.owned(5);
    assert_eq!((fleet.run(45), fleet.owned(5)), (0, kept));

    // A new director goes on from what the map shows.
    fleet.planner = Planner::default();
    assert_eq!((fleet.run(50), fleet.owned(5)), (0, kept));
    let moves = fleet.moves;
    assert_eq!(moves, fleet.planner.placed.values().filter(|it| it.loan.is_some()).count(), "no shard has moved twice");
    assert!(fleet.run(3_600) <= 10 && fleet.moves < moves + 100, "{} moves", fleet.moves);

    fleet.capacities[5] = 24.0;
    fleet.run(2_100);
    assert_eq!(owned(&fleet.map, |_| 1), [4; 64]);
}

#[test]
fn refusals_with_no_delay_or_with_time_to_spare_make_no_lightly_loaded_node_hot() {
    let loans = [(MS, 0), (100 * MS, SECOND / 2), (100 * MS, 0), (100 * MS, SECOND)].map(|(delay, busy)| {
        let effort = crate::Effort { busy, is_sick: false };
        let (map, mut planner) =
            (ShardMap::founding((1..=5).map(|id| node(id, id, 0)).collect(), 2), Planner::default());
        for now in (1..=3).map(|second| second * SECOND) {
            for id in 1..=5 {
                let own = map.shards.iter().filter(|shard| shard.members[0] == id);
                let shards = own.map(|shard| settled(&map, shard, if id == 3 { 5_500 } else { 500 })).collect();
                let strain =
                    if id == 3 { Strain { delay, is_full: true, effort, work_per_s: 0 } } else { Strain::default() };
                planner.hear(id, Report { shards, strain, ..Report::default() }, &map, now);
            }
            planner.next_map(&map, now);
        }
        planner.decisions.len()
    });
    assert_eq!(loans.map(|count| count > 0), [false, false, true, true]);
}

#[test]
fn no_shard_is_lent_twice_in_five_seconds_while_machines_are_slow_in_turn() {
    let (mut fleet, mut lent_at) = (Fleet::of(24.0), Map::<ShardId, Micros>::default());
    fleet.run(10);
    for second in 0..48 {
        fleet.capacities = [24.0; 16];
        fleet.capacities[second / 3] = 4.0;
        fleet.run(1);
        for decision in fleet.planner.decisions.drain(..).filter(|it| it.step == Step::Loan) {
            let last = lent_at.insert(decision.shard, fleet.now);
            assert!(last.is_none_or(|at| fleet.now >= at + 5 * SECOND), "{}", decision.why);
        }
    }
    assert!(lent_at.len() > 32, "{} were lent", lent_at.len());
}

#[test]
fn a_hot_shard_swamps_no_borrower() {
    for heat in [8, 12, 30] {
        let mut fleet = Fleet { heat, ..Fleet::of(22.0) };
        let home = (0..16).max_by_key(|machine| fleet.owned(*machine)).unwrap();
        for second in 0..50 {
            fleet.run(1);
            assert!((0..16).all(|machine| machine == home || fleet.owned(machine) < 22), "{heat}, after {second} s");
        }
        assert!(heat > 22 || fleet.busiest() < 1.0, "its neighbours were not lent");
    }
}

#[test]
fn idle_machines_pass_no_shards_on() {
    let mut fleet = Fleet::of(24.0);
    fleet.run(10);
    fleet.capacities[5] = 2.0;
    while fleet.moves == 0 {
        fleet.run(1);
    }
    (fleet.capacities[5], fleet.requests_per_s) = (24.0, 0);
    let lent = fleet.moves;
    fleet.run(110);
    assert_eq!((owned(&fleet.map, |_| 1), fleet.moves), (vec![4; 64], 2 * lent));
}

#[test]
fn a_new_director_does_not_start_an_idle_machines_wait_again() {
    let mut fleet = Fleet::of(24.0);
    fleet.capacities[5] = 8.0;
    fleet.run(20);
    (fleet.capacities[5], fleet.requests_per_s) = (24.0, 0);
    fleet.run(55);
    assert!(fleet.owned(5) < 16);
    fleet.planner = Planner::default();
    fleet.run(55);
    assert_eq!(owned(&fleet.map, |_| 1), [4; 64]);
}

#[test]
fn a_mild_delay_moves_shards_only_if_it_lasts() {
    let mut fleet = Fleet::of(24.0);
    fleet.run(10);
    for machine in 0..16 {
        fleet.capacities[machine] = 17.0;
        fleet.run(5);
        fleet.capacities[machine] = 24.0;
    }
    assert_eq!(fleet.moves, 0);
    fleet.capacities[5] = 17.0;
    fleet.run(15);
    assert!(fleet.owned(5) < 16);
}

#[test]
fn a_delay_of_a_few_milliseconds_more_than_usual_moves_nothing() {
    let mut fleet = Fleet::of(24.0);
    fleet.capacities[5] = 16.0 / (1.0 - 1.0 / 9.5);
    fleet.run(120);
    assert_eq!(fleet.moves, 0);
}

#[test]
fn the_worse_a_delay_is_the_sooner_it_moves_shards() {
    let seconds = [20.0, 40.0, 44.0, 60.0].map(|delay_ms: f64| {
        let mut fleet = Fleet::of(24.0);
        fleet.run(10);
        fleet.capacities[5] = 16.0 / (1.0 - 1.0 / delay_ms);
        (1..15).find(|_| fleet.run(1) == 0 && fleet.moves > 0).unwrap()
    });
    assert!(seconds.iter().rev().is_sorted() && seconds[0] > 10 && seconds[1] < 10 && seconds[3] <= 2, "{seconds:?}");
}

#[test]
fn a_drained_node_stays_until_every_shard_is_seen_to_do_without_it() {
    let mut map = ShardMap::founding((1..=6).map(|id| node(id, id, 0)).collect(), 1);
    drain(&mut map, 6).unwrap();
    while map.shards.iter().any(|shard| shard.members.contains(&6)) {
        direct(&mut map, 1, |_| 0);
    }
    let mut planner = Planner::default();
    let mut has_left = |shards: &[ShardInfo], now| {
        planner.hear(6, Report { is_unneeded: true, ..Report::default() }, &map, now);
        let shards = shards.iter().map(|shard| settled(&map, shard, 0)).collect();
        planner.hear(1, Report { shards, ..Report::default() }, &map, now);
        planner.next_map(&map, now).is_some_and(|new| new.node(6).is_none())
    };
    assert!(!has_left(&map.shards[1..], SECOND), "one shard has not been heard");
    assert!(!has_left(&map.shards[..1], 60 * SECOND), "the others have lost their owners");
    assert!(has_left(&map.shards, 61 * SECOND));
}

#[test]
fn a_drain_does_not_wait_for_the_leaver_to_refill_its_disk() {
    let mut map = ShardMap::founding((1..=5).map(|id| node(id, id, 0)).collect(), 1);
    map.plan.draining.push(4);
    let mut planner = Planner::default();
    for round in 1..=20 {
        let now = round * report_interval(&map);
        for shard in &map.shards {
            let report = ShardReport { is_changing: shard.members.contains(&4), ..settled(&map, shard, 0) };
            planner.hear(shard.members[0], Report { shards: vec![report], ..Report::default() }, &map, now);
        }
        map = planner.next_map(&map, now).unwrap_or(map);
    }
    assert!(map.node(4).is_none(), "{:?}", map.shards);
}

/// The log keeps its five voters, since the four that the map names have no quorum up.
#[test]
fn a_shard_that_cannot_shrink_onto_two_dead_members_is_given_others() {
    let mut map = ShardMap::founding((1..=8).map(|id| node(id, id, 0)).collect(), 1);
    (map.shards[0].members, map.plan.down) = (vec![1, 3, 4, 5], vec![4, 5]);
    let mut planner = Planner::default();
    for round in 1..=20 {
        let now = round * report_interval(&map);
        for shard in &map.shards {
            let mut report = settled(&map, shard, 0);
            if shard.id == 0 && shard.members == [1, 3, 4, 5] {
                report.voters.push(2);
            }
            planner.hear(1, Report { shards: vec![report], ..Report::default() }, &map, now);
        }
        map = planner.next_map(&map, now).unwrap_or(map);
    }
    assert!(map.shards[1..].iter().all(|shard| !shard.members.contains(&4)));
    assert_ne!(map.shards[0].members, [1, 3, 4, 5], "stranded");
}

#[test]
fn a_shard_splits_only_when_its_last_split_or_move_is_done() {
    let founding = ShardMap::founding((1..=5).map(|id| node(id, id, 0)).collect(), 1);
    let done = settled(&founding, &founding.shards[0], 0);
    let reports = [
        (ShardReport { is_changing: true, ..done.clone() }, 5),
        (ShardReport { voters: founding.shards[1].members.clone(), ..done.clone() }, 5),
        (ShardReport { last_slot: founding.shards[2].first_slot - 1, ..done.clone() }, 5),
        (done, 6),
    ];
    for (report, shards) in reports {
        let (mut planner, mut map) = (Planner::default(), founding.clone());
        planner.hear(1, Report { shards: vec![report.clone()], ..Report::default() }, &map, 0);
        planner.isolate(&mut map, 7).unwrap();
        assert_eq!(map.shards.len(), shards, "{report:?}");
    }
}
