//! Backups taken while items change hands.

use lanternfall_model::backup::{Backup, Captured, FREEZE_MS, Settlement, cover_the_world, shard_addresses};
use lanternfall_model::protocol::{Op, Outcome, Reply, Transfer};
use lanternfall_model::{Code, Items, MS, Name, SECOND};
use lanternfall_sim::cluster::{Cluster, Crash, Setup};
use serde_json::json;

const TRADERS: usize = 12;
const COINS: u64 = 6;

fn market(seed: u64) -> Cluster {
    let mut cluster = Cluster::ready(Setup { seed, ..Setup::new(5, 1) });
    for trader in 0..TRADERS {
        cluster.create(&format!("t{trader}"), None, json!({}), &[("coins", COINS)]).unwrap();
    }
    cluster
}

pub fn ask(cluster: &mut Cluster, shard: &Name, request: Backup) -> Outcome {
    cluster.call(shard, Op::Backup(Box::new(request)))
}

fn transfer(to: usize, coins: u64) -> Op {
    let (to, give) = (format!("t{to}").into(), Items::of([("coins", coins)]));
    Op::Transfer(Box::new(Transfer { to, give, take: Items::NONE }))
}

/// Purses are small, so a coin that one transfer brings is soon spent by the next.
fn trade_for_a_while(cluster: &mut Cluster, random: &mut fastrand::Rng) {
    for _ in 0..random.usize(..30) {
        let from = random.usize(..TRADERS);
        cluster.begin(&format!("t{from}"), transfer((from + random.usize(1..TRADERS)) % TRADERS, random.u64(1..4)));
        cluster.run_for(random.u64(..MS));
    }
}

#[test]
fn captures_taken_one_by_one_hold_no_transfer_in_half() {
    let (mut counted, mut dropped) = (0, 0);
    for seed in 0..25 {
        let (mut cluster, mut random) = (market(seed), fastrand::Rng::with_seed(seed));
        cluster.network.jitter = 3 * MS;
        (cluster.network.weather.duplication, cluster.network.weather.lateness) = (0.05, 20 * MS);
        let mut shards = shard_addresses(cluster.map());
        for take in 0..4 {
            let mut captures: Vec<Captured> = Vec::new();
            for request in [Backup::Freeze { take, ms: FREEZE_MS }, Backup::Capture { take }] {
                random.shuffle(&mut shards);
                for shard in &shards {
                    trade_for_a_while(&mut cluster, &mut random);
                    if let Reply::Captured(captured) = ask(&mut cluster, shard, request.clone()).unwrap() {
                        captures.push(*captured);
                    }
                }
            }
            assert!(cover_the_world(&captures) && !cover_the_world(&captures[1..]));
            let (settlement, mut coins) = (Settlement::of(captures), 0);
            for shard in &shards {
                let Ok(Reply::Page(mut page)) = ask(&mut cluster, shard, Backup::Page { take, at: 0 }) else {
                    panic!()
                };
                for row in &page.rows {
                    let committed = row.holds.iter().filter(|hold| settlement.is_committed(&row.id, hold)).count();
                    (counted, dropped) = (counted + committed, dropped + row.holds.len() - committed);
                }
                settlement.settle(&mut page);
                coins += page.rows.iter().map(|row| row.object.items.count(b"coins")).sum::<u64>();
            }
            assert_eq!(coins, TRADERS as u64 * COINS, "seed {seed}, take {take}");
        }
    }
    assert!(counted > 100 && dropped > 100, "too few trades were under way: {counted} and {dropped}");
}

#[test]
fn a_freeze_ends_by_itself_or_with_its_owner_and_then_gives_no_capture() {
    let (mut cluster, shard) = (market(1), Name::from("t0"));
    ask(&mut cluster, &shard, Backup::Freeze { take: 1, ms: 300 }).unwrap();
    let started = cluster.now();
    cluster.call(&shard, transfer(1, 1)).unwrap();
    assert!((290 * MS..350 * MS).contains(&(cluster.now() - started)));
    assert_eq!(ask(&mut cluster, &shard, Backup::Capture { take: 1 }).unwrap_err().code, Code::Conflict);

    ask(&mut cluster, &shard, Backup::Freeze { take: 2, ms: FREEZE_MS }).unwrap();
    let started = cluster.now();
    cluster.crash(cluster.owner_of(&shard).unwrap(), Crash::Kill);
    assert_eq!(ask(&mut cluster, &shard, Backup::Capture { take: 2 }).unwrap_err().code, Code::Conflict);
    assert!(cluster.now() - started < SECOND, "the freeze would have lapsed anyway");
}
