//! Who owns a shard, and how long it goes without an owner. Times are virtual; `--nocapture` prints them.

use crate::sim::{Setup, Sim};
use lanternfall_model::{MS, Micros, SECOND};

fn reigns(sim: &Sim) -> usize {
    sim.histories.values().map(|history| history.reigns.len()).sum()
}

/// Runs, and checks at every millisecond that node 0 holds shard 0's lease.
fn keeps_lease(sim: &mut Sim, span: Micros) {
    for _ in 0..span / MS {
        sim.run_for(MS);
        assert_eq!(sim.owner(0), Some(0));
    }
}

#[test]
fn the_next_in_line_takes_over_quickly() {
    let seeds = std::env::var("FAILOVERS").map_or(40, |count| count.parse().unwrap());
    for (round_trip, loss_percent, limit) in [(2 * MS, 0, 500 * MS), (40 * MS, 0, 600 * MS), (40 * MS, 1, 2 * SECOND)] {
        let failover = |seed| {
            let mut sim = Sim::settled(seed, Setup { round_trip, loss_percent, jitter: MS, ..Setup::default() });
            sim.run_for(seed % 75 * MS);
            sim.kill(0);
            sim.wait(limit, MS, |sim| sim.owner(0).is_some()) / MS
        };
        let mut times: Vec<_> = (0..seeds).map(failover).collect();
        times.sort();
        let [median, p99, max] = [50, 99, 100].map(|percent| times[(times.len() - 1) * percent / 100]);
        println!("round trip {round_trip} µs, loss {loss_percent}%: median {median}, p99 {p99}, max {max} ms");
    }
}

#[test]
fn the_next_in_line_takes_over_as_soon_though_another_heard_the_owner_last() {
    for (seed, lead, round_trip) in (0..30).flat_map(|seed| [(seed, 40 * MS, 2 * MS), (seed, 90 * MS, 40 * MS)]) {
        let mut sim = Sim::settled(seed, Setup { round_trip, jitter: MS, ..Setup::default() });
        sim.run_for(seed * 3 * MS);
        sim.cut_both_ways(0, 1);
        sim.run_for(lead / 2);
        sim.cut_both_ways(0, 2);
        sim.run_for(lead / 2);
        sim.kill(0);
        sim.wait(310 * MS + 4 * round_trip, MS, |sim| sim.owner(0).is_some());
        assert_eq!(sim.owner(0), Some(1), "seed {seed}");
    }
}

#[test]
fn a_new_cluster_elects_its_preferred_owners_at_once() {
    let mut sim = Sim::new(1, Setup { shards: 20, ..Setup::default() });
    sim.wait(500 * MS, MS, Sim::is_settled);
    assert_eq!(reigns(&sim), 20);
}

#[test]
fn the_shard_returns_to_its_preferred_owner_with_a_short_gap() {
    let mut sim = Sim::settled(1, Setup::default());
    sim.kill(0);
    sim.run_for(2 * SECOND);
    sim.start(0);
    sim.run_for(1900 * MS);
    assert_eq!(sim.owner(0), Some(1));
    sim.wait(SECOND, 100, |sim| sim.owner(0) != Some(1));
    let gap = sim.wait(10 * MS, 100, |sim| sim.owner(0) == Some(0));
    println!("handover gap {gap} µs");
}

#[test]
fn a_pause_in_the_middle_of_a_write_does_not_keep_the_shard_away() {
    let mut sim = Sim::settled(1, Setup::default());
    sim.node(0).disk_stuck_until = sim.now + 100 * MS;
    sim.run_for(50 * MS);
    sim.node(0).paused_until = sim.now + 3 * SECOND;
    sim.run_for(3 * SECOND);
    assert_eq!(sim.owner(0), Some(1));
    sim.wait(2500 * MS, MS, |sim| sim.owner(0) == Some(0));
}

#[test]
fn the_shard_does_not_return_to_a_node_with_bad_links_or_a_bad_disk() {
    let faults: [fn(&mut Sim); 4] = [
        |sim| sim.cuts.extend([(0, 2), (0, 3)]),
        |sim| sim.cuts.extend([(2, 0), (3, 0)]),
        |sim| sim.node(0).sync_time = 600 * MS,
        |sim| sim.node(0).disk.is_full = true,
    ];
    for fault in faults {
        let mut sim = Sim::settled(1, Setup::default());
        sim.kill(0);
        sim.run_for(SECOND);
        sim.start(0);
        fault(&mut sim);
        sim.run_for(30 * SECOND);
        assert_eq!((sim.owner(0), reigns(&sim)), (Some(1), 2));
    }
}

#[test]
fn one_bad_follower_does_not_cost_the_lease() {
    let faults: [fn(&mut Sim); 6] = [
        |sim| sim.cut_both_ways(0, 1),
        |sim| sim.cuts.extend([(0, 1)]),
        |sim| sim.cuts.extend([(1, 0)]),
        |sim| sim.node(1).disk_stuck_until = sim.now + 4 * SECOND,
        |sim| sim.node(1).paused_until = sim.now + 4 * SECOND,
        |sim| sim.node(1).disk.is_full = true,
    ];
    for fault in faults {
        let mut sim = Sim::settled(1, Setup { round_trip: 40 * MS, ..Setup::default() });
        fault(&mut sim);
        keeps_lease(&mut sim, 5 * SECOND);
        assert!(sim.histories[&0].acknowledged > 400);
        sim.cuts.clear();
        keeps_lease(&mut sim, 2 * SECOND);
    }
}

#[test]
fn a_stall_of_every_disk_deposes_no_one() {
    let mut sim = Sim::settled(1, Setup::default());
    for stall in [300 * MS, 800 * MS, 1500 * MS] {
        let until = sim.now + stall;
        (0..).zip(&mut sim.nodes).for_each(|(id, node)| node.disk_stuck_until = until + (5 - id) * 30 * MS);
        keeps_lease(&mut sim, 3 * SECOND);
    }
}

#[test]
fn an_owner_with_a_stuck_or_full_disk_hands_over() {
    for is_full in [false, true] {
        let mut sim = Sim::settled(1, Setup::default());
        sim.node(0).disk.is_full = is_full;
        sim.node(0).disk_stuck_until = if is_full { 0 } else { sim.now + 5 * SECOND };
        sim.wait(650 * MS, MS, |sim| sim.owner(0) == Some(1));
        sim.run_for(5 * SECOND);
        assert_eq!(sim.node(0).notes.iter().any(|note| note.contains("cannot write the log")), is_full);
        sim.node(0).disk.is_full = false;
        sim.settle();
    }
}

#[test]
fn an_owner_that_hears_no_one_makes_way() {
    let mut sim = Sim::settled(1, Setup::default());
    sim.cuts.extend((1..4).map(|from| (from, 0)));
    sim.wait(600 * MS, MS, |sim| sim.owner(0).is_some_and(|owner| owner != 0));
}

/// Bug 546. The next in line hears the owner longest, so its election begins after the owner has stepped down.
#[test]
fn the_late_beats_of_an_owner_that_has_stepped_down_put_off_no_election() {
    for stall in (500..700).step_by(5) {
        let mut sim = Sim::settled(1, Setup { round_trip: 20 * MS, ..Setup::default() });
        let heals_at = sim.now + stall * MS;
        sim.stalls.extend([(1, 0), (2, 0), (3, 0), (0, 2), (0, 3)].map(|link| (link, heals_at)));
        sim.run_for(300 * MS);
        sim.stalls.insert((0, 1), heals_at);
        sim.run_for(heals_at - sim.now);
        let waited = sim.wait(SECOND, MS, |sim| sim.owner(0).is_some()) / MS;
        assert!(waited < 150, "after a stall of {stall} ms there was no owner for {waited} ms more");
    }
}

#[test]
fn a_retiring_node_gives_up_its_shards_for_good() {
    let mut sim = Sim::settled(1, Setup { shards: 10, ..Setup::default() });
    sim.process(0).log.retire();
    sim.wait(20 * MS, MS, |sim| (0..10).all(|shard| sim.owner(shard).is_some_and(|owner| owner != 0)));
    sim.run_for(10 * SECOND);
    assert_eq!(reigns(&sim), 12);
}

#[test]
fn idle_groups_share_their_packets() {
    let mut sim = Sim::settled(1, Setup { nodes: 8, shards: 32, proposal_gap: 0, ..Setup::default() });
    let (messages, steps) = (sim.messages_sent, sim.node(0).steps);
    sim.run_for(10 * SECOND);
    let (messages, steps) = ((sim.messages_sent - messages) / 80, (sim.node(0).steps - steps) / 10);
    println!("an idle node with 16 groups sends {messages} messages and takes {steps} steps a second");
    assert!(messages <= 82 && steps <= 100);
}

#[test]
fn heirs_that_lag_for_moments_while_they_load_keep_their_shares() {
    let mut sim = Sim::settled(1, Setup { nodes: 4, shards: 12, load_time: 700 * MS, ..Setup::default() });
    sim.run_for(SECOND);
    sim.process(0).log.retire();
    for laggard in [1, 2] {
        sim.run_for(100 * MS);
        sim.node(laggard).paused_until = sim.now + 170 * MS;
        sim.run_for(170 * MS);
    }
    sim.run_for(3 * SECOND);
    assert_eq!([0, 1, 2, 3].map(|node| (0..12).filter(|shard| sim.owner(*shard) == Some(node)).count()), [0, 4, 4, 4]);
}

#[test]
fn a_node_that_stops_gives_its_shards_to_the_members_that_own_fewest() {
    let mut sim = Sim::settled(1, Setup { nodes: 4, shards: 12, ..Setup::default() });
    // Node 0 has borrowed all that node 3 had, and node 1 is next in line for everything.
    for shard in (0..12).filter(|shard| matches!(sim.owner(*shard), Some(0 | 3))).collect::<Vec<_>>() {
        let owner = sim.owner(shard).unwrap();
        sim.process(owner).log.set_members(shard, vec![0, 1, 2, 3]);
    }
    sim.run_for(SECOND);
    sim.settle();
    sim.run_for(SECOND);
    sim.process(0).log.retire();
    sim.run_for(2 * SECOND);
    assert_eq!([0, 1, 2, 3].map(|node| (0..12).filter(|shard| sim.owner(*shard) == Some(node)).count()), [0, 4, 4, 4]);
}
