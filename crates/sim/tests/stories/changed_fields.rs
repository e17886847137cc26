//! A large object crosses the network once. After that only its changes do, and only while that pays.

use crate::world::{World, seeds, world_of};
use lanternfall_client::session::Event;
use lanternfall_client::{Call, Progress, RegionUpdate};
use lanternfall_model::protocol::{Op, Supply, ToClient, ToNode, Write};
use lanternfall_model::streams::Cursor;
use lanternfall_model::{Items, MS, Name, Packed, Principal, Role, SECOND, region_of, wire};
use lanternfall_sim::cluster::{Address, ClientIndex, Crash, Fate, Packet, create_op};
use lanternfall_sim::copies;
use lanternfall_sim::{Cluster, Setup};
use lanternfall_world::PeerMessage;
use serde_json::{Value as Json, json};
use std::{cell::Cell, collections::BTreeMap, rc::Rc};

const READER: &str = "return {
    read = function(_, event) return world.read(event.args[1], event.args[2]).state.n end,
    count = function(_, event) return (world.count(event.args[1], 'kind-of-item-7', event.args[2])) end,
}";

/// An object on node 1 with 20 KB of state and as much of items, and a reader on node 5.
struct Hall {
    cluster: Cluster,
    large: Name,
    reader: Name,
    /// The size of the largest frame since it was last taken.
    largest: Rc<Cell<usize>>,
}

fn large_state() -> Json {
    json!({ "n": 0, "_secret": 1, "rows": Json::from_iter((0..1_000).map(|at| json!({ "row": at, "done": false }))) })
}

impl Hall {
    fn new() -> Hall {
        let mut cluster = world_of(Setup { snapshot_after_bytes: 1 << 30, witnesses_calls: true, ..Setup::new(5, 1) });
        cluster.deploy("reader", READER).unwrap();
        let (large, reader) = (cluster.id_on(1, "hall"), cluster.id_on(5, "reader"));
        let large = Name::from(format!("{}:large", region_of(&large)));
        let kinds = Vec::from_iter((0..1_000).map(|kind| format!("kind-of-item-{kind}")));
        cluster.create(&large, None, large_state(), &Vec::from_iter(kinds.iter().map(|it| (it.as_str(), 3)))).unwrap();
        cluster.create(&reader, Some("reader"), json!({}), &[]).unwrap();
        cluster.run_for(SECOND);
        let largest = Rc::new(Cell::new(0));
        let noted = largest.clone();
        cluster.observe(move |packet| noted.set(noted.get().max(packet.frame.len())));
        Hall { cluster, large, reader, largest }
    }

    fn ask(&mut self, handler: &str, opts: Json) -> Json {
        self.cluster.event(&self.reader, handler, json!([self.large, opts])).unwrap()
    }

    fn set_n(&mut self, n: u64) {
        self.cluster.set_n(&self.large, n);
        self.cluster.run_for(100 * MS);
    }

    fn updates_sent(&self) -> u64 {
        self.cluster.total(|counters| counters.updates_sent)
    }

    fn resume(&mut self, holder: Principal, region: &str, cursor: Option<Cursor>) -> ClientIndex {
        let client = self.cluster.add_client(holder, false);
        self.cluster.resume_region(client, 1, region, cursor);
        self.cluster.run_for(SECOND);
        client
    }

    /// The ids that a stream has spawned, those that it has named as unchanged, and its last cursor.
    fn heard(&self, client: ClientIndex) -> (Vec<&str>, Vec<&str>, Option<Cursor>) {
        let (mut spawned, mut unchanged, mut cursor) = (Vec::new(), Vec::new(), None);
        fn name(id: &Name) -> &str {
            id.split_once(':').map_or(id, |(_, name)| name)
        }
        for (_, event) in self.cluster.followed(client) {
            match event {
                Event::Region { update: Ok(RegionUpdate::Spawn(view)), .. } => spawned.push(name(&view.id)),
                Event::Progress { progress: Progress::Unchanged(ids), .. } => unchanged.extend(ids.iter().map(name)),
                Event::Progress { progress: Progress::Reached(reached), .. } => cursor = Some(*reached),
                _ => {}
            }
        }
        (spawned, unchanged, cursor)
    }
}

#[test]
fn a_fetch_brings_only_the_part_that_is_read_and_then_only_its_changes() {
    let (mut hall, fresh) = (Hall::new(), json!({ "fresh": true }));
    assert_eq!(hall.ask("read", fresh.clone()), 0);
    assert!((15_000..25_000).contains(&hall.largest.take()));
    for n in [0, 1, 1, 2] {
        hall.set_n(n);
        assert_eq!(hall.ask("read", fresh.clone()), n);
        assert_eq!(hall.ask("read", fresh.clone()), n);
    }
    assert!(hall.largest.take() < 1_000);
    assert_eq!(hall.ask("count", fresh.clone()), 3);
    assert!(hall.largest.take() > 15_000);
    hall.set_n(3);
    assert_eq!((hall.ask("read", fresh.clone()), hall.ask("count", fresh)), (json!(3), json!(3)));
    assert!(hall.largest.take() < 1_000);
    copies::check_cluster(&hall.cluster).unwrap();
}

#[test]
fn replicas_follows_and_streams_get_changes_whoever_joins_and_whatever_they_may_see() {
    let mut hall = Hall::new();
    let mut clients = Vec::new();
    for (round, holder) in (0..).zip([Principal::operator(), Principal::new(Role::Game, "north".into())]) {
        for is_stream in [false, true] {
            let client = hall.cluster.add_client(holder.clone(), false);
            match is_stream {
                true => hall.cluster.follow_region(client, 1, region_of(&hall.large)),
                false => hall.cluster.follow(client, &hall.large),
            }
            clients.push(client);
        }
        for _ in 0..5 {
            hall.ask("read", json!({}));
            hall.cluster.run_for(100 * MS);
        }
        hall.largest.take();
        for n in 10 * round + 1..10 * round + 5 {
            hall.set_n(n);
            assert_eq!(hall.ask("read", json!({ "fresh": n % 2 == 0 })), n);
        }
        assert!(hall.largest.take() < 1_000);
    }
    let last_states = clients.iter().map(|client| match hall.cluster.followed(*client).last() {
        Some((
            _,
            Event::View { object: Some(view), .. } | Event::Region { update: Ok(RegionUpdate::View(view)), .. },
        )) => view.state.to_json(),
        other => panic!("{other:?}"),
    });
    let seen = Vec::from_iter(last_states.map(|state| json!([state["n"], state["_secret"]])));
    assert_eq!(json!(seen), json!([[14, 1], [14, 1], [14, null], [14, null]]));
    copies::check_cluster(&hall.cluster).unwrap();
}

#[test]
fn a_subscription_ends_when_its_updates_go_unread_and_returns_when_reads_do() {
    // Numbers from 64 on take another byte, so the first list's updates each copy the state. The second's edit it in place.
    subscription_ends_within(10, |at| at % 2 * 100);
    subscription_ends_within(25, |at| at % 2);
}

fn subscription_ends_within(most_updates: u64, n_at: fn(u64) -> u64) {
    let mut hall = Hall::new();
    hall.ask("read", json!({}));
    hall.ask("read", json!({}));
    (1..40).for_each(|at| hall.set_n(n_at(at)));
    hall.set_n(40);
    let updates = hall.updates_sent();
    assert_eq!(hall.ask("read", json!({})), 40);
    (41..=50).for_each(|n| hall.set_n(n));
    assert!(updates < most_updates && hall.updates_sent() == updates, "{updates}, then {}", hall.updates_sent());
    (0..3).for_each(|_| _ = hall.ask("read", json!({})));
    let fetches = hall.cluster.total(|counters| counters.fetches);
    for n in 51..=70 {
        hall.set_n(n);
        assert_eq!(hall.ask("read", json!({})), n);
    }
    assert_eq!(hall.cluster.total(|counters| counters.fetches), fetches);
    copies::check_cluster(&hall.cluster).unwrap();
}

#[test]
fn a_new_subscription_ends_at_once_if_its_updates_come_far_faster_than_its_reads() {
    let mut hall = Hall::new();
    hall.ask("read", json!({}));
    hall.cluster.run_for(6 * SECOND);
    hall.ask("read", json!({}));
    (1..=40).for_each(|n| hall.set_n(n));
    assert!(hall.updates_sent() <= 5, "{}", hall.updates_sent());
}

#[test]
fn one_long_gap_between_frequent_reads_does_not_end_a_subscription() {
    let mut hall = Hall::new();
    for n in 0..5 {
        hall.ask("read", json!({}));
        hall.set_n(n);
    }
    let fetches = hall.cluster.total(|counters| counters.fetches);
    (0..=40).for_each(|n| hall.set_n(n));
    assert_eq!(hall.ask("read", json!({})), 40);
    assert_eq!(hall.cluster.total(|counters| counters.fetches), fetches);
}

/// The reader's node takes the owner's word that a state is public, and edits its replica in place under a handler that has read it.
#[test]
fn another_creator_sees_each_version_whole_and_no_private_field_of_any() {
    const SPY: &str = "return { spy = function(_, event)
        local first = world.read(event.args)
        world.sleep(150)
        local later = world.read(event.args)
        return { { first.version, first.state }, { later.version, later.state } }
    end }";
    for seed in seeds(4) {
        let mut cluster = world_of(Setup { seed, witnesses_calls: true, ..Setup::new(5, 1) });
        let (mut random, avatar, spy) =
            (fastrand::Rng::with_seed(seed), cluster.id_on(1, "ann"), cluster.id_on(5, "spy"));
        let spy = Name::from(format!("{}:spy", region_of(&spy)));
        cluster.deploy("spy", SPY).unwrap();
        let state = json!({ "friends": vec!["a_friend"; 200], "pet": 0, "step": 0 });
        cluster.create(&avatar, None, state, &[]).unwrap();
        let Op::Create(mut create) = create_op(Some("spy"), json!({}), &[]) else { unreachable!() };
        create.creator = Some("wren".into());
        cluster.call(&spy, Op::Create(create)).unwrap();
        let (mut states, mut spyings) = (BTreeMap::new(), Vec::new());
        for step in 0..200 {
            let set = match random.u8(..12) {
                0 => json!({ "_pin": 1 }),
                1 => json!({ "pet": { "tags": [{ "_a": 1 }] } }),
                2 => json!({ "pet": { "tags": [{ "ba": 1 }] } }),
                3..6 => json!({ "_pin": null, "pet": 0 }),
                _ => json!({ "step": step % 50 }),
            };
            let write = Write { set: Packed::from_json(&set), ..Write::default() };
            cluster.call(&avatar, Op::Write(write)).unwrap();
            let view = cluster.get(&avatar).unwrap();
            states.insert(view.version, Packed::from_bytes(view.state.bytes()).public().to_json());
            spyings.extend(random.bool().then(|| cluster.begin_event(&spy, "spy", json!(avatar))));
            cluster.run_for(random.u64(..200) * MS);
            if step == 100 {
                cluster.fail_over(&avatar);
            }
        }
        let seen = Vec::from_iter(spyings.into_iter().flat_map(|it| cluster.wait_for_result(it)));
        assert!(seen.len() > 50, "seed {seed}");
        for view in seen.iter().flat_map(|views| views.as_array().unwrap()) {
            assert_eq!(view[1], states[&view[0].as_u64().unwrap()], "seed {seed}");
        }
        copies::check_cluster(&cluster).unwrap();
    }
}

#[test]
fn an_answer_without_the_items_does_not_replace_a_replica_that_has_got_them_meanwhile() {
    let mut hall = Hall::new();
    let second = hall.cluster.id_on(5, "second");
    hall.cluster.create(&second, Some("reader"), json!({}), &[]).unwrap();
    hall.cluster.hold(|message| matches!(message, PeerMessage::Fetch(fetch) if fetch.is_fresh));
    let read = hall.cluster.begin_event(&second, "read", json!([hall.large, { "fresh": true }]));
    hall.cluster.await_held();
    assert_eq!(hall.ask("count", json!({})), 3);
    hall.cluster.steer(|message| if matches!(message, PeerMessage::Feed(_)) { Fate::Stall } else { Fate::Pass });
    hall.cluster.set_n(&hall.large, 1);
    hall.cluster.release_held();
    assert_eq!(hall.cluster.wait_for_result(read), Ok(json!(1)));
    hall.largest.take();
    assert_eq!(hall.ask("count", json!({ "fresh": true })), 3);
    assert!(hall.largest.take() < 1_000);
    copies::check_cluster(&hall.cluster).unwrap();
}

#[test]
fn a_stream_resumes_from_its_cursor_after_a_failover_and_splits() {
    let mut hall = Hall::new();
    let region = region_of(&hall.large).to_string();
    let id = |name: &str| format!("{region}:{name}");
    for name in ["changed", "gone", "remade"] {
        hall.cluster.create(&id(name), None, json!({}), &[]).unwrap();
    }
    let first = hall.resume(Principal::operator(), &region, None);
    hall.set_n(1);
    hall.cluster.run_for(SECOND);
    let cursor = hall.heard(first).2;
    hall.cluster.set_n(&id("changed"), 1);
    for name in ["gone", "remade"] {
        hall.cluster.call(&id(name), Op::Delete).unwrap();
    }
    hall.cluster.fail_over(&hall.large);
    hall.cluster.join_five();
    for name in ["new", "remade"] {
        hall.cluster.create(&id(name), None, json!({}), &[]).unwrap();
    }
    let second = hall.resume(Principal::operator(), &region, cursor);
    let (spawned, unchanged, _) = hall.heard(second);
    assert_eq!((spawned, unchanged), (vec!["changed", "new", "remade"], vec!["large"]));
    hall.set_n(2);
    for client in [first, second] {
        let is_view = |it: &Event| matches!(it, Event::Region { update: Ok(RegionUpdate::View(view)), .. } if view.state.to_json()["n"] == 2);
        assert!(hall.cluster.followed(client).iter().any(|(_, event)| is_view(event)));
    }
    copies::check_cluster(&hall.cluster).unwrap();
}

#[test]
fn a_cursor_of_another_reader_or_region_or_of_the_future_skips_nothing() {
    let mut hall = Hall::new();
    let (region, game) = (region_of(&hall.large).to_string(), Principal::new(Role::Game, "north".into()));
    let cursors = [(game.clone(), &*region), (Principal::operator(), "elsewhere"), (Principal::operator(), &region)];
    let [of_game, of_elsewhere, own] = cursors.map(|(holder, region)| {
        let client = hall.resume(holder, region, None);
        hall.heard(client).2.unwrap()
    });
    let of_elsewhere = Cursor { revision: own.revision, ..of_elsewhere };
    for (cursor, spawns) in [(of_game, 1), (of_elsewhere, 1), (Cursor { revision: u64::MAX, ..own }, 1), (own, 0)] {
        let client = hall.resume(Principal::operator(), &region, Some(cursor));
        assert_eq!(hall.heard(client).0.len(), spawns, "{cursor:?}");
    }
}

#[test]
fn a_cursor_does_not_cover_an_object_whose_delete_is_then_lost() {
    let mut hall = Hall::new();
    let region = region_of(&hall.large).to_string();
    let doomed = format!("{region}:doomed");
    hall.cluster.create(&doomed, None, json!({}), &[]).unwrap();
    hall.set_n(1);
    let reader = hall.cluster.add_client(Principal::operator(), false);
    hall.cluster.run_for(SECOND);

    // The followers confirm the owner for the stream, and never hear of the delete.
    (2..=5).for_each(|node| hall.cluster.network.slow_one_way(node, 1, 60 * MS));
    hall.cluster.resume_region(reader, 1, &region, None);
    hall.cluster.run_for(30 * MS);
    let is_lost = |packet: &Packet| packet.is_between_nodes() && packet.from == Address::Node(1);
    hall.cluster.intercept(move |packet| if is_lost(packet) { Fate::Stall } else { Fate::Pass });
    hall.cluster.submit(0, Call::new(&doomed, Op::Delete).timeout_ms(100));
    hall.cluster.run_for(120 * MS);
    assert_eq!(hall.heard(reader).0, ["large"]);

    hall.cluster.crash(1, Crash::PowerLoss);
    hall.cluster.run_for(3 * SECOND);
    hall.cluster.get(&doomed).unwrap();
    assert_eq!(hall.heard(reader).0, ["large", "doomed"]);
}

/// A client asks like this if an upgrade is finished between its two questions.
#[test]
fn a_follower_that_asks_again_in_the_later_form_gets_true_inventories() {
    let Hall { mut cluster, large, .. } = Hall::new();
    let (client, shard, heard) = (0, cluster.map().shard_of(&large).id, Rc::new(Cell::new(0)));
    let noted = heard.clone();
    cluster.observe(move |packet| {
        if packet.to == Address::Client(client)
            && let Some(ToClient::Owner { reign, .. }) = packet.messages().first()
        {
            noted.set(*reign);
        }
    });
    cluster.send_raw(client, 1, wire::encode(&ToNode::Locate { shard }));
    cluster.run_for(20 * MS);
    let (reign, ids) = (heard.get(), vec![large.clone()]);
    cluster.send_raw(client, 1, wire::encode(&ToNode::Follow { shard, reign, number: 0, ids }));
    cluster.follow(client, &large);
    cluster.run_for(SECOND);

    let one = || Items::of([("kind-of-item-7", 1)]);
    cluster.host_mut(1).disk_slowness = 50 * MS;
    let mint = cluster.begin(&large, Op::Supply(Box::new(Supply { mint: one(), ..Supply::default() })));
    cluster.run_for(20 * MS);
    // The first view of this one keeps the other's back, until after the mint has been published.
    let sibling = Name::from(format!("{}:sibling", region_of(&large)));
    cluster.begin(&sibling, create_op(None, json!({}), &[]));
    cluster.run_for(10 * MS);
    let ids = vec![sibling, large.clone()];
    cluster.send_raw(client, 1, wire::encode(&ToNode::FollowChanges { shard, reign, number: 0, ids }));
    cluster.wait(mint).unwrap();
    cluster.run_for(200 * MS);
    cluster.call(&large, Op::Supply(Box::new(Supply { burn: one(), ..Supply::default() }))).unwrap();
    cluster.run_for(200 * MS);
    let counts = cluster.followed(client).iter().filter_map(|(_, event)| match event {
        Event::View { object: Some(view), .. } => Some(view.items.count(b"kind-of-item-7")),
        _ => None,
    });
    assert_eq!(Vec::from_iter(counts), [3, 4, 3]);
}
