//! Backups taken while items change hands.

use lanternfall_client::{Call, Peek};
use lanternfall_known_bug::known_bug;
use lanternfall_model::backup::{Backup, Captured, FREEZE_MS, Settlement, cover_the_world, freeze_ms, shard_addresses};
use lanternfall_model::limits::Capacities;
use lanternfall_model::protocol::{Op, Outcome, Reply, Supply, Transfer, Write};
use lanternfall_model::{Code, Items, MS, Name, Packed, Principal, SECOND};
use lanternfall_sim::cluster::{Cluster, Crash, Setup, create_op};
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

#[test]
fn a_backup_that_holds_a_change_holds_all_that_was_acknowledged_before_it() {
    let mut cluster = market(1);
    let (purse, vault) = (cluster.id_on(1, "purse"), cluster.id_on(2, "vault"));
    cluster.create(&purse, None, json!({}), &[("coins", 1)]).unwrap();
    cluster.create(&vault, None, json!({}), &[]).unwrap();
    let (coin, player) = (Items::of([("coins", 1)]), cluster.add_client(Principal::operator(), false));
    for shard in [&purse, &vault] {
        ask(&mut cluster, shard, Backup::Freeze { take: 1, ms: FREEZE_MS }).unwrap();
    }
    ask(&mut cluster, &purse, Backup::Capture { take: 1 }).unwrap();
    // The coin is burned in one shard, and only then minted in another.
    cluster.call(&purse, Op::Supply(Box::new(Supply { burn: coin.clone(), ..Supply::default() }))).unwrap();
    let mint = Op::Supply(Box::new(Supply { mint: coin, ..Supply::default() }));
    let mint = cluster.submit(player, Call::new(vault.clone(), mint));
    cluster.run_for(100 * MS);
    ask(&mut cluster, &vault, Backup::Capture { take: 1 }).unwrap();
    cluster.wait(mint).unwrap();
    let coins = [&purse, &vault].map(|id| {
        let Ok(Reply::Page(page)) = ask(&mut cluster, id, Backup::Page { take: 1, at: 0 }) else { panic!() };
        page.rows.iter().find(|row| row.id == *id).unwrap().object.items.count(b"coins")
    });
    assert_eq!(coins, [1, 0]);
}

#[test]
fn no_one_sees_a_change_that_a_frozen_shards_capture_will_lack() {
    let (mut cluster, id) = (market(1), Name::from("t0"));
    let [writer, reader] = [(); 2].map(|()| cluster.add_client(Principal::operator(), false));
    ask(&mut cluster, &id, Backup::Freeze { take: 1, ms: FREEZE_MS }).unwrap();
    let set = Packed::from_json(&json!({ "n": 1 }));
    let write = cluster.submit(writer, Call::new(id.clone(), Op::Write(Write { set, ..Write::default() })));
    cluster.run_for(100 * MS);
    let peek = cluster.peek(reader, Peek::new(id.clone(), 10));
    cluster.run_for(100 * MS);
    assert!(cluster.outcome(write).is_none());
    assert!(matches!(cluster.outcome(peek), Some(Ok(Reply::Object(view))) if !view.state.has_fields()));
    ask(&mut cluster, &id, Backup::Capture { take: 1 }).unwrap();
    cluster.run_for(10 * MS);
    assert!(matches!(cluster.outcome(write), Some(Ok(_))));
}

#[test]
fn a_node_that_is_paused_during_a_backup_holds_up_others_only_as_long_as_it_would_have_taken_to_answer() {
    let mut cluster = market(1);
    let (from, to) = (cluster.id_on(1, "from"), cluster.id_on(2, "to"));
    [&from, &to].iter().for_each(|id| _ = cluster.create(id, None, json!({}), &[("coins", 1)]).unwrap());
    let (shards, taker) = (shard_addresses(cluster.map()), cluster.add_client(Principal::operator(), false));
    let ask_all = |cluster: &mut Cluster, request: Backup| -> Vec<_> {
        let call = |shard: &Name| Call::new(shard.clone(), Op::Backup(Box::new(request.clone())));
        shards.iter().map(|shard| cluster.submit(taker, call(shard))).collect()
    };
    ask_all(&mut cluster, Backup::Count).into_iter().for_each(|count| _ = cluster.wait(count).unwrap());
    cluster.pause(3, 200 * MS);
    ask_all(&mut cluster, Backup::Freeze { take: 1, ms: freeze_ms(5, 0) });
    cluster.run_for(5 * MS);
    let (started, give) = (cluster.now(), Items::of([("coins", 1)]));
    cluster.call(&from, Op::Transfer(Box::new(Transfer { to, give, take: Items::NONE }))).unwrap();
    let took = cluster.now() - started;
    assert!(took < 50 * MS, "the transfer took {took} µs");
    known_bug(93, "it waited", || assert!(took < 15 * MS, "it waited for the freeze to lapse"));
}

#[test]
fn a_freeze_that_has_filled_the_logs_room_can_still_be_ended() {
    let capacities = Capacities { unsaved_bytes: 1_000, ..Capacities::default() };
    let (mut cluster, id) = (Cluster::ready(Setup { capacities, ..Setup::new(5, 1) }), Name::from("t0"));
    let writer = cluster.add_client(Principal::operator(), false);
    ask(&mut cluster, &id, Backup::Freeze { take: 1, ms: FREEZE_MS }).unwrap();
    cluster.submit(writer, Call::new(id.clone(), create_op(None, json!({ "text": "x".repeat(2_000) }), &[])));
    cluster.run_for(50 * MS);
    ask(&mut cluster, &id, Backup::Capture { take: 1 }).unwrap();
}
