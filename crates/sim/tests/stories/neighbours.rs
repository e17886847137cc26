//! Whatever a creator makes a shard hold is bounded, and is taken from no other creator's share.

use crate::strangers::{code, made_by};
use crate::world::{World, world_of};
use lanternfall_client::Call;
use lanternfall_model::limits::Capacities;
use lanternfall_model::protocol::Op;
use lanternfall_model::{MS, Name, NodeId, Principal, Role, SECOND, format_name};
use lanternfall_sim::cluster::{Address, ClientIndex, Fate, event_op};
use lanternfall_sim::{Cluster, Setup};
use lanternfall_world::PeerMessage;
use serde_json::json;

const BUDGET: usize = 2 << 20;

fn street(capacities: Capacities) -> Cluster {
    let mut cluster = world_of(Setup { capacities, snapshot_after_bytes: 64 << 20, ..Setup::new(5, 1) });
    cluster.deploy("neighbour", include_str!("neighbours.luau")).unwrap();
    cluster
}

fn small_street() -> Cluster {
    street(Capacities { shard_bytes: BUDGET, ..Capacities::default() })
}

fn house(cluster: &mut Cluster, node: NodeId, creator: &str, number: usize) -> Name {
    let id = format_name!("{}:{creator}{number}", cluster.id_on(node, "street"));
    cluster.call(&id, Op::Create(Box::new(made_by(creator, "neighbour", json!({ "n": 0 }))))).unwrap();
    id
}

fn assert_grows(cluster: &mut Cluster, id: &str) {
    (0..10).for_each(|field| _ = cluster.event(id, "grow", json!(field)).unwrap());
}

#[test]
fn the_results_of_replies_stay_within_the_reserve_and_each_reply_runs() {
    let mut cluster = small_street();
    let judge = house(&mut cluster, 2, "rook", 0);
    let boards = Vec::from_iter((0..8).map(|number| house(&mut cluster, 1, "rook", number)));
    let args = json!({ "to": judge, "at": cluster.unix_ms() + 1_000, "bytes": 60_000 });
    boards.iter().for_each(|board| _ = cluster.event(board, "poll", args.clone()).unwrap());
    // The replies then wait, so their results are all there at once.
    let ban =
        |is_banned| Op::Admin(Box::new(lanternfall_model::protocol::Admin::Ban { creator: "rook".into(), is_banned }));
    cluster.run_for(100 * MS);
    cluster.call(lanternfall_model::MAP_OBJECT, ban(true)).unwrap();
    cluster.run_for(5 * SECOND);
    let bytes = cluster.host(1).status().unwrap().gauges.shard_bytes as usize;
    assert!(bytes < BUDGET * 3 / 2, "{bytes} bytes");
    cluster.call(lanternfall_model::MAP_OBJECT, ban(false)).unwrap();
    cluster.run_for(5 * SECOND);
    boards.iter().for_each(|board| assert_eq!(cluster.field(board, "heard"), 20));
    boards.iter().for_each(|board| assert_eq!(cluster.field(board, "failed"), json!(null)));
}

#[test]
fn replies_that_wait_for_room_leave_room_for_the_results_of_calls() {
    let source = "return {
        page = function() return string.rep('x', 60000) end,
        plan = function() world.after(600000, '_hear', string.rep('x', 60000)) end,
        ask = function(_, event) for _ = 1, 100 do world.send(event.args, 'page', nil, { reply = '_hear' }) end end,
        buy = function(self, event) self.state.paid = true return #world.call(event.args, 'page') end,
        _hear = function() end,
    }";
    for capacities in
        [Capacities::for_shards_of(8 << 20), Capacities { unheard_bytes: 2 << 20, ..Capacities::default() }]
    {
        let mut cluster = street(capacities);
        cluster.deploy("neighbour", source).unwrap();
        let [reader, shop, library, bank] = [0, 1, 2, 3].map(|it| house(&mut cluster, 1 + it / 2, "wren", it as usize));
        while cluster.event(&reader, "plan", json!(null)).is_ok() {}
        cluster.event(&reader, "ask", json!(library)).unwrap();
        cluster.run_for(2 * SECOND);
        assert_eq!(cluster.event(&shop, "buy", json!(bank)), Ok(json!(60_000)));
    }
}

#[test]
fn one_creators_waiting_calls_leave_another_room_to_grow() {
    let mut cluster = small_street();
    let (cook, oven) = (house(&mut cluster, 1, "rook", 0), house(&mut cluster, 2, "rook", 0));
    let book = house(&mut cluster, 1, "wren", 0);
    (0..60).for_each(|_| _ = cluster.begin_event(&cook, "cook", json!(oven)));
    cluster.run_for(2 * SECOND);
    assert_grows(&mut cluster, &book);
}

#[test]
fn a_strangers_gifts_leave_a_creator_room_to_grow() {
    let mut cluster = small_street();
    let giver = house(&mut cluster, 2, "rook", 0);
    let books = Vec::from_iter((0..20).map(|number| house(&mut cluster, 1, "wren", number)));
    let gifts = books.iter().cycle().take_while(|book| cluster.event(&giver, "give", json!(book)).is_ok()).count();
    assert!(gifts > 400, "{gifts}");
    assert_grows(&mut cluster, &books[0]);
}

#[test]
fn avatars_take_gifts_until_they_have_three_quarters_of_their_part() {
    let mut cluster = small_street();
    let (giver, region) = (house(&mut cluster, 2, "rook", 0), cluster.id_on(1, "street"));
    for number in 0.. {
        let id = format!("{region}:{number}");
        cluster.create(&id, None, json!({ "look": "x".repeat(30_000) }), &[]).unwrap();
        if cluster.event(&giver, "give", json!(id)).is_err() {
            break;
        }
    }
    let percent = cluster.host(1).status().unwrap().gauges.operators_share_percent;
    assert!((75..80).contains(&percent), "{percent}");
}

#[test]
fn a_strangers_arguments_leave_a_creator_room_to_grow() {
    let mut cluster = street(Capacities::for_shards_of(8 * BUDGET));
    let (pest, lamp) = (house(&mut cluster, 2, "rook", 0), house(&mut cluster, 1, "wren", 0));
    for bytes in [60_000; 260].into_iter().chain([0; 10]) {
        cluster.event(&pest, "pester", json!({ "to": lamp, "bytes": bytes })).unwrap();
        cluster.run_for(20 * MS);
    }
    assert_grows(&mut cluster, &lamp);
}

#[test]
fn a_creator_is_charged_for_what_it_watches_and_not_for_what_it_watched_first() {
    let mut cluster = street(Capacities::default());
    let scout = house(&mut cluster, 1, "wren", 0);
    for crowd in 0..=200 {
        let follower = house(&mut cluster, 1, "rook", crowd);
        cluster.event(&scout, "watch", json!(crowd)).unwrap();
        assert_eq!(cluster.event(&follower, "watch", json!(crowd)).is_ok(), crowd < 200);
        cluster.event(&scout, "unwatch", json!(crowd)).unwrap();
    }
}

#[test]
fn a_paid_handler_waits_for_a_full_outbox() {
    let mut cluster = street(Capacities { queued_messages: 100, ..Capacities::default() });
    let [forge, crier] = [0, 1].map(|number| house(&mut cluster, 1, "wren", number));
    let book = house(&mut cluster, 2, "wren", 0);
    let order = cluster.begin_event(&forge, "order", json!(book));
    cluster.hold(|message| matches!(message, PeerMessage::Letters(_)));
    cluster.event(&crier, "flood", json!(book)).unwrap();
    cluster.run_for(2 * SECOND);
    cluster.let_go();
    assert_eq!((code(cluster.wait(order)), cluster.field(&book, "n")), (None, json!(1)));
}

#[test]
fn paid_handlers_wait_for_a_full_queue_to_spawn() {
    let mut cluster = street(Capacities::default());
    cluster.deploy("flower", "return { _init = function(self) self.state.height = 0 end }").unwrap();
    let nursery = house(&mut cluster, 1, "wren", 0);
    cluster.call(&format!("{nursery}-first"), Op::Create(Box::new(made_by("wren", "flower", json!({}))))).unwrap();
    let at = cluster.unix_ms() + 1_000;
    let plant = |number| cluster.begin_event(&nursery, "plant", json!({ "number": number, "at": at }));
    let orders = Vec::from_iter((0..150).map(plant));
    assert_eq!(Vec::from_iter(orders.into_iter().filter_map(|order| code(cluster.wait(order)))), []);
}

#[test]
fn a_shard_takes_up_a_new_budget_in_the_middle_of_a_reign() {
    let mut cluster = street(Capacities::default());
    let region = cluster.id_on(1, "street");
    cluster.host_mut(1).node_mut().unwrap().set_shard_budget(BUDGET);
    let make = |number: &usize| {
        cluster.create(&format!("{region}:{number}"), None, json!({ "x": "x".repeat(60_000) }), &[]).is_ok()
    };
    assert!((20..30).contains(&(0..100).take_while(make).count()));
}

#[test]
fn ended_watches_leave_few_replicas() {
    let mut cluster = small_street();
    let far = cluster.owner_of("far:away").unwrap();
    let node = far % 5 + 1;
    let scout = house(&mut cluster, node, "wren", 0);
    for crowd in 0..200 {
        ["watch", "unwatch"].into_iter().for_each(|name| _ = cluster.event(&scout, name, json!(crowd)).unwrap());
    }
    let replicas = cluster.host(node).status().unwrap().gauges.replicas;
    assert!(replicas < 2_500, "{replicas}");
}

#[test]
fn a_creator_who_floods_a_stream_with_emits_is_slowed() {
    let mut cluster = street(Capacities::default());
    let screen = house(&mut cluster, 1, "rook", 0);
    let server = cluster.add_client(lanternfall_model::Principal::operator(), false);
    cluster.follow(server, &screen);
    cluster.event(&screen, "shine", json!(null)).unwrap();
    cluster.run_for(3 * SECOND);
    let megabytes = cluster.followed(server).len() * 60_000 / 1_000_000;
    assert!((20..40).contains(&megabytes), "{megabytes}");
}

#[test]
fn a_creator_whose_timers_are_slowed_for_their_emits_still_takes_requests() {
    let mut cluster = street(Capacities::default());
    let (book, server) = (house(&mut cluster, 1, "rook", 0), cluster.add_client(Principal::operator(), false));
    for number in 1..=40 {
        let screen = house(&mut cluster, 1, "rook", number);
        cluster.follow(server, &screen);
        cluster.event(&screen, "shine", json!(null)).unwrap();
    }
    assert_grows(&mut cluster, &book);
}

#[test]
fn a_small_shard_bounds_what_trusted_callers_make_it_keep() {
    let mut cluster = street(Capacities::for_shards_of(BUDGET));
    cluster.call("ada", Op::Create(Box::default())).unwrap();
    let server = cluster.add_client(Principal::operator(), false);
    let write = |number: usize| {
        let add = lanternfall_model::Packed::from_json(&json!({ "steps": 1 }));
        let write = Op::Write(lanternfall_model::protocol::Write { add, ..Default::default() });
        Call::new("ada", write).key(lanternfall_model::protocol::Key::Caller(number.to_string()))
    };
    let mut codes = Vec::new();
    for batch in 0..20 {
        let writes = Vec::from_iter((0..1_000).map(|number| cluster.submit(server, write(1_000 * batch + number))));
        codes.extend(writes.into_iter().map(|write| code(cluster.wait(write))));
    }
    assert_eq!((codes[16_000], codes[19_999]), (None, Some(lanternfall_model::Code::Overloaded)));
}

#[test]
fn one_objects_refused_sends_leave_its_creators_others_room_to_send() {
    let mut cluster = street(Capacities::default());
    let [pest, other] = [0, 1].map(|number| house(&mut cluster, 1, "wren", number));
    while cluster.event(&pest, "pester", json!({ "to": "nowhere:lamp", "bytes": 60_000 })).is_ok() {}
    cluster.event(&other, "pester", json!({ "to": pest, "bytes": 1 })).unwrap();
}

#[test]
fn a_feed_leaves_its_creators_objects_room_to_grow() {
    let mut cluster = small_street();
    let node = cluster.owner_of(&lanternfall_model::messages::feed_id("wren")).unwrap();
    let shop = house(&mut cluster, node, "wren", 0);
    (0..200).for_each(|_| _ = cluster.event(&shop, "report", json!(null)).unwrap());
    assert_grows(&mut cluster, &shop);
}

#[test]
fn creators_whose_clients_hear_no_answers_share_half_of_a_budget() {
    let mut cluster = small_street();
    let houses = ["rook", "crow", "wren"].map(|creator| {
        (cluster.add_client(Principal::new(Role::Creator, creator.into()), false), house(&mut cluster, 1, creator, 0))
    });
    let recite = |cluster: &mut Cluster, (client, id): &(ClientIndex, Name)| {
        cluster.submit(*client, Call::new(id.clone(), event_op("recite", json!(null), None, None)))
    };
    for house in &houses {
        let first = recite(&mut cluster, house);
        cluster.wait(first).unwrap();
    }
    let deaf = [houses[0].0, houses[1].0].map(Address::Client);
    cluster.intercept(move |packet| if deaf.contains(&packet.to) { Fate::Hold } else { Fate::Pass });
    (0..200).for_each(|number| _ = recite(&mut cluster, &houses[number % 2]));
    cluster.run_for(500 * MS);
    let bytes = cluster.host(1).status().unwrap().gauges.shard_bytes as usize;
    assert!((BUDGET / 4..BUDGET * 5 / 8).contains(&bytes), "{bytes} bytes");
    let heard = recite(&mut cluster, &houses[2]);
    cluster.wait(heard).unwrap();
}

#[test]
fn a_small_node_soon_drops_a_flood_of_small_replicas() {
    let mut cluster = small_street();
    let (spy, far) = (house(&mut cluster, 1, "rook", 0), house(&mut cluster, 2, "rook", 0));
    (0..50).for_each(|round| _ = cluster.event(&spy, "pry", json!(format!("{far}-{round}"))).unwrap());
    let replicas = |cluster: &Cluster| cluster.host(1).status().unwrap().gauges.replicas;
    assert!(replicas(&cluster) > 30_000);
    cluster.run_for(4 * SECOND);
    assert!(replicas(&cluster) < 20_000, "{}", replicas(&cluster));
}
