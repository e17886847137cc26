//! Rounds, and groups that are quiescent. The simulator checks at each step that no leases overlap and nothing is lost.

use crate::sim::{Setup, Sim};
use lanternfall_log::Census;
use lanternfall_model::{MS, Micros, NodeId, SECOND, ShardId};

fn sum(sim: &Sim, count: fn(Census) -> u64) -> u64 {
    sim.nodes.iter().filter_map(|node| node.process.as_ref()).map(|process| count(process.log.census())).sum()
}

fn quiescent(shards: ShardId) -> Sim {
    let mut sim = Sim::settled(1, Setup { nodes: 4, shards, proposal_gap: 0, ..Setup::default() });
    sim.wait(SECOND, MS, |sim| sum(sim, |it| it.awake) == 0);
    sim
}

fn owned_by(sim: &Sim, node: NodeId) -> usize {
    (0..sim.setup.shards).filter(|shard| sim.owner(*shard) == Some(node)).count()
}

#[test]
fn a_hundred_idle_groups_keep_their_leases_for_the_bytes_that_four_take() {
    let bytes_in_a_second = |shards| {
        let mut sim = quiescent(shards);
        let before = sim.bytes_sent;
        for _ in 0..50 {
            sim.run_for(20 * MS);
            assert_eq!(sum(&sim, |it| it.awake), 0);
            assert!((0..shards).all(|shard| sim.owner(shard) == Some(shard % 4)));
        }
        sim.bytes_sent - before
    };
    let (few, many) = (bytes_in_a_second(4), bytes_in_a_second(100));
    assert!(many < few * 11 / 10, "{many} bytes, against {few}");
}

#[test]
fn an_entry_wakes_only_its_own_group() {
    let mut sim = quiescent(40);
    let entries = sum(&sim, |it| it.entries);
    sim.process(0).propose(0, vec![1]);
    sim.wait(5 * MS, MS / 4, |sim| sim.histories[&0].acknowledged == 1);
    assert_eq!((sum(&sim, |it| it.awake), sum(&sim, |it| it.entries) - entries), (4, 3));
    sim.wait(300 * MS, MS, |sim| sum(sim, |it| it.awake) == 0);
    assert!((0..4).all(|id| sim.stored_count(id, 0) == 1));
}

#[test]
fn no_entry_is_delivered_before_two_followers_have_synced_it_however_soon_they_echo() {
    let mut sim = quiescent(4);
    [2, 3].into_iter().for_each(|id| sim.node(id).disk_stuck_until = sim.now + 400 * MS);
    sim.process(0).propose(0, vec![1]);
    sim.run_for(390 * MS);
    assert_eq!((sim.owner(0), sim.histories[&0].acknowledged), (Some(0), 0));
    sim.wait(20 * MS, MS, |sim| sim.histories[&0].acknowledged == 1);
    assert_eq!(sum(&sim, |it| it.refusals + it.gaps), 0);
}

#[test]
fn quiescent_groups_fail_over_and_come_back() {
    let mut sim = quiescent(40);
    sim.kill(0);
    sim.wait(320 * MS, MS, |sim| owned_by(sim, 1) == 20);
    sim.start(0);
    sim.settle();
    sim.wait(SECOND, MS, |sim| sum(sim, |it| it.awake) == 0);
}

#[test]
fn a_quiescent_owner_gives_way_if_it_hears_no_one_or_its_disk_is_stuck_or_it_retires() {
    let troubles: [fn(&mut Sim); 3] = [
        |sim| sim.cuts.extend((1..4).map(|from| (from, 0))),
        |sim| {
            sim.node(0).disk_stuck_until = sim.now + 5 * SECOND;
            sim.process(1).propose(1, vec![1]);
        },
        |sim| sim.process(0).log.retire(),
    ];
    for trouble in troubles {
        let mut sim = quiescent(8);
        trouble(&mut sim);
        sim.wait(650 * MS, MS, |sim| (1..4).map(|node| owned_by(sim, node)).sum::<usize>() == 8);
    }
}

/// Node 0's rounds are held up while the others elect a new owner, and are then all answered.
#[test]
fn an_answer_confirms_no_group_that_has_left_its_series() {
    let mut sim = quiescent(4);
    let heals_at = sim.now + 350 * MS;
    sim.stalls.extend((1..4).map(|to| ((0, to), heals_at)));
    sim.wait(340 * MS, MS, |sim| sim.owner(0) == Some(1));
    sim.run_for(heals_at - sim.now + 10 * MS);
    assert_eq!((sum(&sim, |it| it.refusals), sim.process(0).log.confirmed_at(0)), (3, 0));
}

#[test]
fn a_lost_round_costs_its_entries_two_round_trips() {
    let mut sim = quiescent(4);
    sim.cuts.extend([(0, 2), (0, 3)]);
    sim.process(0).propose(0, vec![1]);
    sim.run_for(MS);
    sim.cuts.clear();
    sim.process(0).propose(0, vec![2]);
    sim.wait(5 * MS, MS / 4, |sim| sim.histories[&0].acknowledged == 2);
    assert_eq!(sum(&sim, |it| it.gaps), 2);
    sim.wait(500 * MS, MS, |sim| sum(sim, |it| it.awake) == 0);
}

#[test]
fn a_quiescent_owner_whose_clock_has_stood_still_confirms_nothing() {
    let mut sim = quiescent(4);
    sim.run_for(SECOND);
    let (now, node) = (sim.now, sim.node(0));
    let frozen_at = node.clock(now);
    (node.paused_until, node.clock_offset) = (now + 60 * MS, node.clock_offset - 60 * MS * node.clock_rate / 1000);
    sim.run_for(60 * MS);
    sim.process(0).log.seek_confirmation(0);
    sim.run_for(2 * MS);
    let log = &sim.process(0).log;
    assert!(log.lost_time_at() >= frozen_at && log.confirmed_at(0) == 0);
}

#[test]
fn quiescent_groups_let_old_segments_go() {
    let mut sim = quiescent(4);
    sim.process(1).propose(1, vec![1]);
    for _ in 0..2000 {
        sim.process(0).propose(0, vec![0; 500]);
        sim.run_for(5 * MS);
    }
    let segments = |id: NodeId| sim.nodes[id as usize].disk.names().iter().filter(|it| it.ends_with(".log")).count();
    assert!((0..4).all(|id| segments(id) < 12), "{:?}", [0, 1, 2, 3].map(segments));
}

fn busy(seed: u64, round_trip: Micros) -> Sim {
    let mut sim =
        Sim::settled(seed, Setup { nodes: 4, shards: 4, round_trip, proposal_gap: 3 * MS, ..Setup::default() });
    sim.run_for(SECOND + seed * 7 * MS);
    sim
}

/// From the death of node 0 until another node holds its lease.
fn failover(mut sim: Sim) -> Micros {
    sim.kill(0);
    sim.wait(SECOND, MS, |sim| sim.owner(0).is_some())
}

fn reigns(sim: &Sim) -> usize {
    sim.histories.values().map(|history| history.reigns.len()).sum()
}

#[test]
fn a_busy_owner_is_replaced_the_sooner_the_shorter_its_round_trips() {
    for seed in 0..10 {
        assert!(failover(busy(seed, MS)) < 240 * MS);
        assert!((320 * MS..430 * MS).contains(&failover(busy(seed, 40 * MS))));
    }
}

#[test]
fn a_lease_holds_through_bursts_and_lulls() {
    for round_trip in [MS, 20 * MS, 40 * MS, 100 * MS] {
        let mut sim = busy(1, round_trip);
        sim.setup.proposal_gap = 0;
        for _ in 0..30 {
            let (gap, lull) = (sim.random.below(30), sim.random.below(200));
            for wait in [gap; 60].into_iter().chain([lull]) {
                sim.process(0).propose(0, vec![1]);
                for _ in 0..wait {
                    sim.run_for(MS);
                    assert_eq!(sim.owner(0), Some(0));
                }
            }
        }
    }
}

#[test]
fn an_owner_that_has_stalled_names_a_longer_lease_until_that_is_forgotten() {
    let stalled = || {
        let mut sim = busy(1, MS);
        for stall in [100 * MS, 270 * MS] {
            sim.node(0).paused_until = sim.now + stall;
            sim.run_for(SECOND);
        }
        assert_eq!(reigns(&sim), 4);
        sim
    };
    assert!(failover(stalled()) > 290 * MS);
    let mut sim = stalled();
    sim.run_for(50 * SECOND);
    assert!(failover(sim) < 240 * MS);
}

/// The simulator fails as soon as two nodes hold the lease.
#[test]
fn an_owner_that_is_cut_off_loses_its_lease_before_another_gains_it_whichever_it_named_last() {
    for (seed, lull) in (0..30).map(|seed| (seed, seed * 10 * MS)) {
        let mut sim = busy(seed % 3, MS);
        sim.setup.proposal_gap = 0;
        sim.run_for(lull);
        sim.setup.proposal_gap = 3 * MS;
        sim.run_for(seed % 4 * 8 * MS);
        sim.part(&[0]);
        sim.wait(400 * MS, MS, |sim| sim.owner(0).is_some_and(|owner| owner != 0));
    }
}

#[test]
fn an_owner_that_trusts_its_clock_is_confirmed_at_once_but_only_while_it_holds_its_lease() {
    let mut sim = busy(1, MS);
    sim.process(0).log.trust_clocks();
    sim.part(&[0]);
    let mut confirmations = 0;
    for _ in 0..380 {
        sim.run_for(MS);
        let (clock, holds_lease) = (sim.nodes[0].clock(sim.now), sim.owner(0) == Some(0));
        let log = &mut sim.process(0).log;
        log.step(clock);
        assert_eq!(log.confirmed_at(0) == clock, holds_lease);
        confirmations += u64::from(holds_lease);
    }
    assert!(confirmations > 100 && sim.owner(0) == Some(1));
}
