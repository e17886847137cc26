//! Seeded runs in which one id is made, upgraded, destroyed and deleted again and again, under rivals and faults.

use crate::restore::{back_up, restore};
use crate::world::{World, world_of};
use fastrand::Rng;
use lanternfall_client::Call;
use lanternfall_model::deliveries::FailedOp;
use lanternfall_model::protocol::{Op, Reply};
use lanternfall_model::{Code, MS, Principal, SECOND};
use lanternfall_sim::cluster::{Crash, create_op, event_op};
use lanternfall_sim::{Cluster, Setup};
use serde_json::json;

const SOURCE: &str = include_str!("lifetimes.luau");
const EVENTS: [&str; 9] = ["pay", "pay", "pay", "nap", "look", "look", "close", "close_from_inside", "vanish"];

fn assert_no_script_has_failed(cluster: &Cluster, seed: u64) {
    let failure = cluster.logs.iter().find(|line| line.text.contains("script_error"));
    assert_eq!(failure.map(|line| &line.text), None, "seed {seed}");
}

/// Returns how many payments were made.
fn run(seed: u64) -> u64 {
    let (random, mut cluster) = (&mut Rng::with_seed(seed), world_of(Setup { seed, ..Setup::new(5, 1) }));
    let [booth, bank, till, teller] =
        [(1, "booth"), (2, "bank"), (3, "till"), (4, "teller")].map(|(node, name)| cluster.id_on(node, name));
    cluster.deploy("booth", SOURCE).unwrap();
    cluster.deploy("clerk", &SOURCE.replace("booth._init", "booth.unused")).unwrap();
    let counts = json!({ "debits": 0, "credits": 0, "heard": 0, "told": 0 });
    [&bank, &till, &teller].iter().for_each(|id| _ = cluster.create(id, Some("clerk"), counts.clone(), &[]).unwrap());
    let (mut version, mut has_had_fault, delay) = (1, false, random.u64(..30) * MS);
    for life in 0..150 {
        cluster.network.slow(&[2, 3], &[1, 4, 5], delay);
        let op = match random.u8(..40) {
            0..8 => create_op(Some("booth"), json!({ "life": life, "open": 0, "bank": bank, "till": till }), &[]),
            8..26 => event_op(random.choice(EVENTS).unwrap(), json!(null), None, None),
            26..28 => Op::Delete,
            other => {
                has_had_fault |= matches!(other, 37 | 38);
                match other {
                    28..35 => _ = cluster.begin_event(&teller, "tell", json!(booth)),
                    35..37 => {
                        version += 1;
                        cluster
                            .deploy("booth", &SOURCE.replace("VERSION = 1", &format!("VERSION = {version}")))
                            .unwrap();
                    }
                    37 => {
                        let node = cluster.owner_of(random.choice([&booth, &bank, &till]).unwrap()).unwrap_or(1);
                        cluster.crash(node, Crash::PowerLoss);
                        cluster.run_for(SECOND);
                        cluster.start(node);
                        cluster.run_for(random.u64(1..4) * SECOND);
                    }
                    38 => {
                        cluster.network.cut(&[1], &[random.choice([2, 3]).unwrap()]);
                        cluster.run_for(random.u64(..3_000) * MS);
                        cluster.network.heal();
                    }
                    // Slow links, or a shard that goes back to its node after a fault, would fail the backup.
                    _ if !has_had_fault => {
                        assert_no_script_has_failed(&cluster, seed);
                        cluster.network.heal();
                        cluster = restore(&back_up(&mut cluster, random), random);
                    }
                    _ => {}
                }
                continue;
            }
        };
        let client = if random.u8(..4) == 0 { cluster.add_client(Principal::operator(), false) } else { 0 };
        cluster.submit(client, Call::new(&*booth, op).timeout_ms(5_000));
        cluster.run_for(random.u64(..60) * MS);
    }
    cluster.run_for(30 * SECOND);

    assert_no_script_has_failed(&cluster, seed);
    let look = cluster.event(&booth, "look", json!(null)).map_err(|error| error.code);
    assert!(look == Ok(json!(version)) || look == Err(Code::NotFound), "seed {seed}: {look:?}");
    let mut count = |id: &str, field: &str| cluster.field(id, field).as_u64().unwrap();
    let [debits, credits, heard, told] =
        [(&bank, "debits"), (&till, "credits"), (&bank, "heard"), (&teller, "told")].map(|(id, it)| count(id, it));
    assert_eq!(debits, credits, "seed {seed}: a payment was cut in half");
    let Ok(Reply::Failed(list)) = cluster.call(&teller, Op::Failed(FailedOp::List)) else { panic!("no list") };
    assert_eq!(heard + list.failed.len() as u64, told, "seed {seed}: a send was lost or doubled");
    let starts = cluster.get(&till).unwrap().state.to_json();
    let repeated = starts.as_object().unwrap().iter().find(|(name, count)| name.contains(" of ") && **count != 1);
    assert_eq!(repeated, None, "seed {seed}");
    let gauges = cluster.nodes().into_iter().filter_map(|node| cluster.host(node).status()).map(|it| it.gauges);
    assert_eq!(gauges.map(|it| it.suspended_handlers + it.queued_tasks).sum::<u64>(), 0, "seed {seed}: work is stuck");
    credits
}

#[test]
fn no_payment_is_cut_no_start_repeated_no_send_lost_and_no_code_meets_another_versions_state() {
    // As in `LANTERNFALL_LIFETIME_SEEDS=100..500`.
    let range = std::env::var("LANTERNFALL_LIFETIME_SEEDS").unwrap_or("0..8".into());
    let [first, end] = <[&str; 2]>::from(range.split_once("..").unwrap()).map(|seed| seed.parse::<u64>().unwrap());
    let payments = (first..end).map(run).sum::<u64>();
    assert!(payments > 3 * (end - first), "only {payments} payments were made");
}

#[test]
fn the_names_of_deleted_avatars_count_in_the_budget_until_they_are_forgotten() {
    let mut setup = Setup::new(5, 1);
    setup.capacities.shard_bytes = 64 << 10;
    let mut cluster = world_of(setup);
    let come_and_go = |cluster: &mut Cluster, number: u32| {
        let id = cluster.id_on(1, &format!("guest{number}-"));
        cluster.create(&id, None, json!({}), &[]).map(|_| _ = cluster.call(&id, Op::Delete).unwrap())
    };
    assert_eq!((0..1_000).try_for_each(|number| come_and_go(&mut cluster, number)).unwrap_err().code, Code::Limit);
    cluster.run_for(22 * 60 * SECOND);
    come_and_go(&mut cluster, 1_000).unwrap();
}
