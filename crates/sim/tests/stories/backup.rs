//! Backups taken while items change hands.

use crate::growth::is_even;
use crate::world::World;
use lanternfall_client::{Call, Peek};
use lanternfall_model::backup::{
    Backup, Captured, Cut, Cutter, FREEZE_MS, Page, Round, Settlement, cover_the_world, shard_addresses,
};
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

/// Reads a shard's cut, and drops it.
pub fn read_pages(cluster: &mut Cluster, shard: &Name, take: u64) -> Vec<Page> {
    let mut pages = Vec::<Page>::new();
    while pages.last().is_none_or(|page| page.next.is_some()) {
        let after = pages.last().and_then(|page| page.next);
        let request = Backup::PageWithSerials { take, after };
        let Reply::Page(page) = ask(cluster, shard, request).unwrap() else { panic!() };
        pages.retain(|_| !page.is_first);
        pages.push(*page);
    }
    ask(cluster, shard, Backup::Abandon { take }).unwrap();
    pages
}

/// As the command does. `meanwhile` is called just before each round is sent.
fn cut_the_world(cluster: &mut Cluster, mut meanwhile: impl FnMut(&mut Cluster, &Round)) -> Cut {
    let (mut cutter, taker) = (Cutter::new(1), cluster.add_client(Principal::operator(), false));
    loop {
        let round = cutter.next_round(cluster.map());
        cluster.run_for(u64::from(round.pause_ms) * MS);
        meanwhile(cluster, &round);
        let call = |shard: &Name| Call::new(shard.clone(), Op::Backup(Box::new(round.request.clone())));
        let requests = Vec::from_iter(round.shards.iter().map(|shard| cluster.submit(taker, call(shard))));
        let answer = |request| {
            let (outcome, request) = (cluster.wait(request), &cluster.requests[request]);
            (outcome, ((request.answered_at - request.sent_at) / MS) as u32)
        };
        if let Some(cut) = cutter.end_round(requests.into_iter().map(answer).collect()).unwrap() {
            return cut;
        }
    }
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
                let Ok(Reply::Page(mut page)) = ask(&mut cluster, shard, Backup::PageWithSerials { take, after: None })
                else {
                    panic!()
                };
                for row in &page.rows {
                    let committed = row.holds.iter().filter(|hold| settlement.is_committed(&row.id, hold)).count();
                    (counted, dropped) = (counted + committed, dropped + row.holds.len() - committed);
                }
                ask(&mut cluster, shard, Backup::Abandon { take }).unwrap();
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
        let Ok(Reply::Page(page)) = ask(&mut cluster, id, Backup::PageWithSerials { take: 1, after: None }) else {
            panic!()
        };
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
fn a_node_that_stalls_whenever_it_is_to_freeze_is_backed_up_and_holds_up_no_other() {
    // About one seed in thirteen draws delays that take a write past 15 ms. None may come near the stall.
    let mut longest = Vec::from_iter((1..=12).map(longest_write_beside_a_stalling_node));
    longest.sort_unstable();
    assert!(longest[9] < 15 && longest[11] < 25, "{longest:?}");
}

fn longest_write_beside_a_stalling_node(seed: u64) -> u64 {
    let mut cluster = market(seed);
    let (from, to) = (cluster.id_on(1, "from"), cluster.id_on(2, "to"));
    cluster.create(&to, None, json!({}), &[]).unwrap();
    let pump = "return { pump = function(self, event)
        local began = world.now()
        world.write(event.args, { add = { n = 1 } })
        self.state.longest = math.max(self.state.longest, world.now() - began)
        self.state.writes += 1
        world.send(self.id, 'pump', event.args)
    end }";
    cluster.deploy("pump", pump).unwrap();
    cluster.create(&from, Some("pump"), json!({ "longest": 0, "writes": 0 }), &[]).unwrap();
    cluster.event(&from, "pump", json!(to)).unwrap();
    let mut stalls = 0;
    cut_the_world(&mut cluster, |cluster, round| {
        let has_node = round.shards.iter().any(|shard| cluster.owner_of(shard) == Some(3));
        if has_node && matches!(round.request, Backup::Freeze { .. }) {
            cluster.pause(3, 150 * MS);
            stalls += 1;
        }
    });
    cluster.run_for(50 * MS);
    let state = cluster.get(&from).unwrap().state.to_json();
    assert!(stalls > 1 && state["writes"].as_u64() > Some(20), "{stalls} stalls, {state}");
    state["longest"].as_u64().unwrap()
}

fn purses_in(cluster: &mut Cluster, cut: &Cut) -> Vec<u64> {
    let pages = cut.shards.iter().flat_map(|shard| read_pages(cluster, shard, cut.take));
    pages.flat_map(|page| page.rows).map(|row| row.object.items.count(b"coins")).collect()
}

#[test]
fn a_cut_outlives_the_restart_of_every_node_and_the_split_and_move_of_every_shard() {
    let (mut cluster, random) = (market(1), &mut fastrand::Rng::with_seed(1));
    let cut = cut_the_world(&mut cluster, |_, _| {});
    for node in cluster.nodes() {
        trade_for_a_while(&mut cluster, random);
        cluster.crash(node, Crash::PowerLoss);
        cluster.run_for(SECOND);
        cluster.start(node);
        assert!(cluster.poll_until(20 * SECOND, |cluster| cluster.is_ready()));
    }
    cluster.join_five();
    assert!(cluster.poll_until(120 * SECOND, |it| it.map().shards.len() == 10 && is_even(it, &it.nodes(), 1)));
    assert_eq!(purses_in(&mut cluster, &cut), [COINS; TRADERS]);
    let later = cut_the_world(&mut cluster, |_, _| {});
    assert_ne!(purses_in(&mut cluster, &later), [COINS; TRADERS]);
}

#[test]
fn a_new_owner_gives_a_half_read_cut_from_its_first_page() {
    let mut cluster = market(1);
    for number in 0..12 {
        cluster.create(&format!("t0:book{number}"), None, json!({ "text": "x".repeat(60_000) }), &[]).unwrap();
    }
    let (shard, take) = (Name::from("t0"), 1);
    ask(&mut cluster, &shard, Backup::Freeze { take, ms: FREEZE_MS }).unwrap();
    ask(&mut cluster, &shard, Backup::Capture { take }).unwrap();
    let page = |cluster: &mut Cluster, after| match ask(cluster, &shard, Backup::PageWithSerials { take, after }) {
        Ok(Reply::Page(page)) => page,
        other => panic!("{other:?}"),
    };
    let after = page(&mut cluster, None).next;
    assert!(!page(&mut cluster, after).is_first);
    cluster.crash(cluster.owner_of(&shard).unwrap(), Crash::Kill);
    assert!(page(&mut cluster, after).is_first);
}

#[test]
fn a_cut_is_kept_while_its_backup_lives_and_dropped_a_minute_later_by_any_owner() {
    let mut cluster = market(1);
    let Cut { take, shards, .. } = cut_the_world(&mut cluster, |_, _| {});
    for _ in 0..2 {
        cluster.run_for(40 * SECOND);
        shards.iter().for_each(|shard| _ = ask(&mut cluster, shard, Backup::Keep { take }).unwrap());
    }
    cluster.crash(2, Crash::Kill);
    cluster.run_for(65 * SECOND);
    for shard in &shards {
        assert_eq!(ask(&mut cluster, shard, Backup::Keep { take }).unwrap_err().code, Code::NotFound);
    }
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
