//! Placement by cost, in the `model`.

use super::model::Model;
use crate::directory::{Resources, Step, shards_max};
use lanternfall_model::{NodeId, SECOND};

const CORE: u64 = SECOND;
const MB: u64 = 1_000_000;

/// The most CPU and the most bytes that a node has.
fn most(model: &Model) -> [u64; 2] {
    [0, 1].map(|kind| model.loads().values().map(|load| load[kind]).max().unwrap())
}

/// One region in a hundred has a hundred times the load of the others, and the mean node has 40% of a core.
fn skew(model: &mut Model, regions_per_node: usize) {
    let usual = CORE * 40 / 199 / regions_per_node as u64;
    model.set(|region, _, random| region.cpu = usual * if random.u32(..100) == 0 { 100 } else { 1 });
}

/// The busiest node's CPU, in percent of the mean. A node is left out if one region has four fifths of its load.
fn worst_percent(model: &Model) -> u64 {
    let loads = model.loads();
    let mean = loads.values().map(|load| load[0]).sum::<u64>() / loads.len() as u64;
    loads.values().filter(|[cpu, _, hottest]| 5 * hottest < 4 * cpu).map(|load| 100 * load[0] / mean).max().unwrap()
}

#[test]
fn two_thousand_nodes_with_skewed_regions_are_even_within_a_minute() {
    for (nodes, regions_per_node) in [(2_000, 200), (200, 1_000)] {
        let mut model = Model::new(nodes, regions_per_node, 1);
        skew(&mut model, regions_per_node);
        let before = worst_percent(&model);
        model.run(60);
        let [splits, loans, moves] = [Step::Split, Step::Loan, Step::Move].map(|step| model.count(step));
        let (after, reports, plan) = (worst_percent(&model), model.reports, model.longest_plan);
        println!("{before}% to {after}%: {splits} splits, {loans} loans, {moves} moves, {reports} reports, {plan:?}");
        assert!(before > 135 && after <= 130, "from {before}% to {after}%");
        // Some nodes stay just at the limit, and cross it later by chance.
        model.run(60);
        model.decisions.clear();
        model.run(60);
        assert!(model.decisions.len() < 20 && worst_percent(&model) <= 130, "{:#?}", model.decisions);
    }
}

#[test]
fn an_even_load_moves_nothing_in_an_hour() {
    for (nodes, percent) in [(4, 30), (4, 90), (4, 200), (16, 70)] {
        let mut model = Model::new(nodes, 2_000, percent);
        model.run(5);
        model.set(|region, _, random| {
            region.cpu = CORE * percent / 100 / 2_000 * random.u64(50..150) / 100;
            region.bytes = random.u64(..100_000);
        });
        model.run(3_600);
        assert_eq!((model.map.version, model.decisions.len()), (1, 0), "{nodes} nodes at {percent}%");
    }
}

#[test]
fn a_crowd_on_one_node_is_lent_out_at_once_and_its_shards_return_when_it_has_gone() {
    let mut model = Model::new(4, 2_000, 1);
    model.run(5);
    model.set(|region, founder, _| region.cpu = if founder == 3 { 3 * CORE / 2 / 2_000 } else { 0 });
    model.run(3);
    assert!(most(&model)[0] < CORE / 2, "{:?}", most(&model));
    model.run(100);
    model.replace_director();
    model.run(200);
    assert_eq!((model.count(Step::Loan), model.decisions.len()), (3, 3), "{:#?}", model.decisions);
    model.set(|region, _, _| region.cpu = 0);
    model.run(30);
    assert!(model.map.shards.iter().all(|shard| shard.members[0] == model.map.plan.homes[shard.id as usize]));
}

#[test]
fn a_mild_excess_moves_a_shard_only_if_it_lasts() {
    let mut model = Model::new(8, 200, 1);
    let favour = |model: &mut Model, node: NodeId| {
        model.set(|region, founder, _| region.cpu = CORE / 200 * if founder == node { 60 } else { 30 } / 100)
    };
    for node in 1..=8 {
        favour(&mut model, node);
        model.run(6);
    }
    assert_eq!(model.decisions.len(), 0);
    model.run(20);
    assert!(worst_percent(&model) <= 130 && model.count(Step::Move) == 0, "{:#?}", model.decisions);
}

#[test]
fn copies_move_only_when_no_member_has_room_and_the_load_lasts() {
    let mut model = Model::new(32, 200, 1);
    model.set(|region, founder, _| region.cpu = CORE / 200 * if founder <= 12 { 90 } else { 10 } / 100);
    model.run(10);
    assert_eq!(model.count(Step::Move), 0);
    model.run(80);
    assert!(model.count(Step::Move) > 0 && worst_percent(&model) <= 130, "{}%", worst_percent(&model));
}

#[test]
fn a_region_that_is_too_hot_is_left_alone_on_its_node() {
    let (mut model, mut is_first) = (Model::new(8, 200, 1), true);
    model.set(|region, founder, _| {
        region.cpu = if founder == 2 && std::mem::take(&mut is_first) { 2 * CORE } else { CORE / 1_000 }
    });
    model.run(600);
    let [cpu, _, hottest] = model.loads()[&2];
    assert!(cpu - hottest < CORE / 10 && model.decisions.len() < 10, "{cpu} after {}", model.decisions.len());
}

#[test]
fn crowds_that_keep_moving_use_few_shards_unless_nodes_are_overloaded() {
    let mut model = Model::new(8, 200, 1);
    for _ in 0..100 {
        skew(&mut model, 200);
        model.run(40);
    }
    assert!(model.map.shards.len() <= 8 * 16, "{}", model.map.shards.len());
}

#[test]
fn data_that_grows_in_one_shard_spreads_until_any_node_could_just_fail() {
    let mut model = Model::new(5, 4_000, 1);
    let memory = (4 << 30) - (256 << 20);
    model.resources = Resources::of(memory, memory / 30);
    for step in 1..=100 {
        let mut left = 1_000;
        model.set(|region, _, _| {
            region.bytes = if left > 0 { 5 * (4 << 30) * 30 / 100 / 1_000 * step / 100 } else { 0 };
            left -= 1;
        });
        model.run(10);
        assert!(most(&model)[1] <= model.resources.data_bytes(), "{} MB at step {step}", most(&model)[1] / MB);
    }
    model.run(60);
    model.decisions.clear();
    model.run(300);
    assert_eq!(model.decisions.len(), 0);
    let own = most(&model)[1];
    for node in 1..=5 {
        model.dead = [node].into_iter().collect();
        model.run(2);
        assert!(most(&model)[1] < own * 3 / 2, "{} MB without node {node}, from {}", most(&model)[1] / MB, own / MB);
        model.dead.clear();
        model.run(10);
    }
}

#[test]
fn shards_stop_splitting_at_the_bound() {
    let mut model = Model::new(4, 4_000, 1);
    model.resources = Resources::of(1 << 40, 2 * MB);
    model.set(|region, _, _| region.bytes = MB);
    model.run(200);
    assert_eq!(model.map.shards.len(), 4 * shards_max(&model.map));
}

#[test]
fn a_failed_nodes_costliest_shards_go_to_different_heirs() {
    let mut model = Model::new(8, 400, 1);
    // Each node's first and last shard have the same heir, and three times the load of the others.
    let mut at = 0;
    model.set(|region, _, _| {
        region.cpu = CORE / 400 * if (800..2_400).contains(&at) { 25 } else { 75 } / 100;
        at += 1;
    });
    model.run(20);
    let usual = model.loads();
    model.dead.insert(3);
    model.run(1);
    let gain = model.loads().iter().map(|(node, load)| load[0] - usual[node][0]).max().unwrap();
    assert!(gain < usual[&3][0] / 2 && model.decisions.is_empty(), "{gain} of {}", usual[&3][0]);
}

#[test]
fn an_heir_that_is_overloaded_passes_a_shard_on_and_gets_it_back() {
    let mut model = Model::new(16, 2_000, 1);
    model.set(|region, _, _| region.cpu = CORE * 70 / 100 / 2_000);
    model.run(10);
    for node in 1..=16 {
        model.dead.insert(node);
        model.run(4);
        assert!(most(&model)[0] < CORE, "{:?} without node {node}", most(&model));
        model.dead.clear();
        model.run(12);
    }
    assert!(
        worst_percent(&model) < 110 && model.count(Step::Split) + model.count(Step::Move) == 0,
        "{:#?}",
        model.decisions
    );
}

#[test]
fn a_new_director_moves_no_copy_before_it_knows_the_costs() {
    let mut model = Model::new(32, 200, 1);
    model.set(|region, founder, _| region.cpu = CORE / 200 * if founder <= 12 { 90 } else { 10 } / 100);
    model.run(300);
    assert!(model.count(Step::Move) > 0);
    model.decisions.clear();
    model.replace_director();
    model.run(30);
    assert_eq!(model.count(Step::Move), 0, "{:#?}", model.decisions);
}

#[test]
fn shards_are_still_lent_when_every_node_is_at_the_bound() {
    let mut model = Model::new(4, 4_000, 1);
    model.resources = Resources::of(1 << 40, 2 * MB);
    model.set(|region, _, _| region.bytes = MB);
    model.run(200);
    model.set(|region, founder, _| region.cpu = if founder == 3 { 3 * CORE / 2 / 4_000 } else { 0 });
    assert!(most(&model)[0] > CORE);
    model.run(10);
    assert!(most(&model)[0] < 3 * CORE / 4, "{:?}", most(&model));
}

#[test]
fn no_heir_is_dealt_more_data_than_it_can_hold_however_the_cpu_lies() {
    let mut model = Model::new(4, 4_000, 1);
    let memory = (4 << 30) - (256 << 20);
    model.resources = Resources::of(memory, memory / 30);
    // Two small regions of each node have all its CPU.
    let mut seen = [0; 5];
    model.set(|region, founder, _| {
        seen[founder as usize] += 1;
        let is_hot = [500, 2_500].contains(&seen[founder as usize]);
        (region.cpu, region.bytes) = (if is_hot { CORE / 4 } else { 0 }, memory * 41 / 100 / 4_000);
    });
    model.run(120);
    for node in 1..=4 {
        model.dead = [node].into_iter().collect();
        model.run(1);
        let percent = 100 * most(&model)[1] / memory;
        assert!(percent < 59, "{percent}% without node {node}");
        model.dead.clear();
        model.run(120);
    }
}
