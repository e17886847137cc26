//! Ways in which an old replica could pass for a young one.

use crate::world::{World, world, world_of};
use lanternfall_client::{Call, Peek};
use lanternfall_model::protocol::{Op, Reply};
use lanternfall_model::{MS, Name, Principal, SECOND, ShardInfo, ShardMap};
use lanternfall_sim::cluster::{Address, Fate, Packet, create_op, node_info};
use lanternfall_sim::{Cluster, Setup};
use lanternfall_world::{Feed, PeerMessage};
use serde_json::json;

/// With nodes 1 and 9 on linked machines, and in different rows and columns.
fn linked_and_a_hop_apart() -> [Setup; 2] {
    [Setup::new(9, 1), Setup::new(9, 1).in_cells(3)]
}

#[test]
fn history_08_a_change_between_a_fetch_and_its_subscription_arrives() {
    for setup in linked_and_a_hop_apart() {
        let mut cluster = world_of(setup);
        let (target, reader) = (cluster.object_on(1, "target", &[]), cluster.object_on(9, "reader", &[]));
        cluster.hold(|message| matches!(message, PeerMessage::Subscribe(_)));
        while cluster.held().is_empty() {
            assert_eq!(cluster.read_n(&reader, &target, json!({})), Ok(json!(0)));
        }
        cluster.set_n(&target, 1);
        cluster.let_go();
        assert_eq!(cluster.read_n(&reader, &target, json!({})), Ok(json!(1)));
    }
}

#[test]
fn history_09_watermarks_for_one_shard_do_not_vouch_for_another_that_was_handed_over() {
    let groups = [[1, 2, 3, 4], [1, 5, 6, 7], [8, 5, 6, 7]].into_iter().zip(0..);
    let shards = groups.map(|(members, id)| ShardInfo { id, first_slot: id * (u32::MAX / 3), members: members.into() });
    let map = ShardMap {
        version: 1,
        nodes: (1..=8).map(node_info).collect(),
        shards: shards.collect(),
        ..ShardMap::default()
    };
    let in_shard = |shard| (0..).map(|n| format!("in{shard}-{n}")).find(|id| map.shard_of(id).id == shard).unwrap();
    let (lost, kept) = (in_shard(0), in_shard(1));
    let mut cluster = world_of(Setup::with_map(map));
    let reader = cluster.object_on(8, "reader", &[]);
    for id in [&lost, &kept] {
        cluster.create(id, None, json!({ "n": 0 }), &[]).unwrap();
        cluster.warm(&reader, id);
    }
    // The reader hears only node 1, and is never told that the first shard has left it.
    cluster.network.cut(&[1, 8], &[2, 3, 4]);
    cluster.run_for(SECOND);
    assert!(cluster.owner_of(&lost) != Some(1) && cluster.owner_of(&kept) == Some(1));
    cluster.set_n(&lost, 1);
    cluster.run_for(300 * MS);
    assert_eq!(cluster.read_n(&reader, &kept, json!({})), Ok(json!(0)));
    cluster.read_n(&reader, &lost, json!({})).unwrap_err();
    cluster.network.heal();
    assert_eq!(cluster.read_n(&reader, &lost, json!({})), Ok(json!(1)));
}

#[test]
fn history_10_a_fresh_read_does_not_join_a_fetch_that_has_left() {
    let mut cluster = world();
    let (target, reader) = (cluster.object_on(1, "target", &[]), cluster.object_on(2, "reader", &[]));
    let fresh = json!({ "id": target, "opts": { "fresh": true } });
    cluster.hold(|message| matches!(message, PeerMessage::Fetched { .. }));
    let first = cluster.begin_event(&reader, "read", fresh.clone());
    cluster.await_held();
    let old_answer = cluster.take_held().remove(0);
    cluster.set_n(&target, 1);
    let second = cluster.begin_event(&reader, "read", fresh);
    cluster.run_for(10 * MS);
    cluster.deliver(old_answer);
    cluster.run_for(10 * MS);
    cluster.let_go();
    assert_eq!(cluster.wait_for_result(first), Ok(json!(0)));
    assert_eq!(cluster.wait_for_result(second), Ok(json!(1)));
}

#[test]
fn history_11_a_stream_that_lags_a_fetch_does_not_take_the_version_back() {
    for setup in linked_and_a_hop_apart() {
        let mut cluster = world_of(setup);
        let (target, reader) = (cluster.object_on(1, "target", &[]), cluster.object_on(9, "reader", &[]));
        cluster.warm(&reader, &target);
        cluster.intercept(|packet| match packet.peer_message() {
            Some(PeerMessage::Feed(_)) if packet.to == Address::Node(9) => Fate::Hold,
            _ => Fate::Pass,
        });
        cluster.set_n(&target, 9);
        let carries_news = |feed| matches!(feed, Some(PeerMessage::Feed(Feed::Update { .. })));
        assert!(cluster.run_until(SECOND, |cluster| cluster.held().iter().any(|it| carries_news(it.peer_message()))));
        let version_9 = cluster.take_held();
        cluster.set_n(&target, 10);
        assert_eq!(cluster.read_n(&reader, &target, json!({ "fresh": true })), Ok(json!(10)));
        version_9.into_iter().for_each(|feed| cluster.deliver(feed));
        cluster.run_for(MS);
        assert_eq!(cluster.read_n(&reader, &target, json!({ "max_age_ms": 5000 })), Ok(json!(10)));
    }
}

#[test]
fn history_12_an_owner_that_pauses_past_its_lease_answers_and_vouches_for_nothing_new() {
    for in_step in [false, true] {
        let mut cluster = world_of(Setup::new(6, 1));
        let (target, reader) = (cluster.object_on(1, "target", &[]), cluster.object_on(5, "reader", &[]));
        let client = cluster.add_client(Principal::operator(), true);
        let get = Call::new(target.clone(), Op::Get { items: true }).timeout_ms(1000);
        let learns_the_owner = cluster.submit(client, get.clone());
        cluster.wait(learns_the_owner).unwrap();
        cluster.warm(&reader, &target);

        // Neither reader can reach the next owner, and node 1 will wake to no news of it.
        cluster.intercept(move |packet| {
            let (to_reader, from_successor) = (
                [5.into(), Address::Client(client)].contains(&packet.to),
                [2, 3, 4].map(Address::Node).contains(&packet.from),
            );
            let is_log = matches!(packet.peer_message(), Some(PeerMessage::Log(_)));
            if from_successor && (packet.to == 1.into() || (to_reader && !is_log)) { Fate::Drop } else { Fate::Pass }
        });
        if in_step {
            cluster.pause_in_step(1, 2 * SECOND)
        } else {
            cluster.pause(1, 2 * SECOND)
        }
        cluster.run_for(SECOND);
        cluster.set_n(&target, 1);
        cluster.run_for(300 * MS);
        let (get, read) = (cluster.submit(client, get), cluster.begin_event(&reader, "read", json!({ "id": target })));
        cluster.run_for(10 * MS);
        cluster.resume(1);
        let answer = cluster.wait(get);
        assert!(!matches!(answer, Ok(Reply::Object(_))), "{answer:?}");
        cluster.wait(read).unwrap_err();
    }
}

/// Loses the updates for node 9, and nothing else.
fn lose_updates(packet: &Packet) -> Fate {
    match packet.peer_message() {
        Some(PeerMessage::Feed(Feed::Update { .. })) if packet.to == 9.into() => Fate::Drop,
        _ => Fate::Pass,
    }
}

#[test]
fn watermarks_that_follow_a_lost_update_do_not_vouch_for_its_object() {
    for setup in linked_and_a_hop_apart() {
        let mut cluster = world_of(setup);
        let (target, reader) = (cluster.object_on(1, "target", &[]), cluster.object_on(9, "reader", &[]));
        let neighbour = cluster.object_on(1, "neighbour", &[]);
        [&target, &neighbour].into_iter().for_each(|id| cluster.warm(&reader, id));
        // The owner hears of no reset, so the shard's watermarks go on.
        cluster.network.reset_delay = 60 * SECOND;
        cluster.intercept(lose_updates);
        cluster.set_n(&target, 1);
        cluster.warm(&reader, &neighbour);
        assert_eq!(cluster.read_n(&reader, &target, json!({})), Ok(json!(1)));
    }
}

#[test]
fn a_first_view_from_before_a_reset_does_not_hide_the_gap_behind_it() {
    let mut cluster = world_of(Setup::new(9, 1));
    let (target, reader) = (cluster.object_on(1, "target", &[]), cluster.object_on(9, "reader", &[]));
    let neighbour = cluster.object_on(1, "neighbour", &[]);
    cluster
        .hold(|message| matches!(message, PeerMessage::Feed(Feed::First { view, .. }) if view.id.contains("target")));
    (0..2).for_each(|_| _ = cluster.read_n(&reader, &target, json!({})).unwrap());
    cluster.await_held();
    let late = cluster.take_held().remove(0);
    cluster.run_for(300 * MS);
    cluster.warm(&reader, &neighbour);
    cluster.set_n(&target, 1);
    cluster.run_for(300 * MS);
    cluster.deliver(late);
    cluster.run_for(100 * MS);
    assert_eq!(cluster.read_n(&reader, &target, json!({})), Ok(json!(1)));
}

#[test]
fn an_owner_that_hears_of_a_reset_late_says_that_it_has_forgotten_the_subscriber() {
    let mut cluster = world_of(Setup::new(9, 1));
    cluster.network.reset_delay = SECOND;
    let (target, reader) = (cluster.object_on(1, "target", &[]), cluster.object_on(9, "reader", &[]));
    let neighbour = cluster.object_on(1, "neighbour", &[]);
    cluster.warm(&reader, &target);
    cluster.intercept(lose_updates);
    cluster.set_n(&target, 1);
    cluster.run_for(100 * MS);
    cluster.stop_intercepting();
    // The reader subscribes again before the owner's reset, which then ends that subscription.
    cluster.warm(&reader, &target);
    cluster.run_for(500 * MS);
    cluster.set_n(&target, 2);
    cluster.warm(&reader, &neighbour);
    assert_eq!(cluster.read_n(&reader, &target, json!({})), Ok(json!(2)));
}

#[test]
fn a_paused_machine_on_the_way_costs_readers_no_error_and_no_fetch() {
    let mut cluster = world_of(Setup::new(16, 1).in_cells(4));
    cluster.network.delay = 10 * MS;
    let target = cluster.object_on(1, "target", &[]);
    let readers: Vec<_> = (6..=16).map(|node| cluster.object_on(node, "reader", &[])).collect();
    for _ in 0..2 {
        readers.iter().for_each(|reader| cluster.warm(reader, &target));
    }
    let sent = cluster.total(|counters| counters.updates_sent);
    cluster.set_n(&target, 1);
    cluster.run_for(300 * MS);
    assert_eq!(cluster.total(|counters| counters.updates_sent), sent + 1, "the owner sends a change once");

    // It is on one of the two paths to each machine of its row.
    cluster.pause_machine(5, 60 * SECOND);
    let misses = cluster.total(|counters| counters.replica_misses);
    for n in 2..12 {
        cluster.set_n(&target, n);
        cluster.run_for(150 * MS);
        readers.iter().for_each(|reader| assert_eq!(cluster.read_n(reader, &target, json!({})), Ok(json!(n))));
    }
    assert_eq!(cluster.total(|counters| counters.replica_misses), misses);
}

#[test]
fn a_read_does_not_chase_the_changes_that_its_neighbours_keep_making() {
    let mut cluster = world();
    cluster.network.delay = 20 * MS;
    let target = cluster.object_on(1, "target", &[("coins", 5)]);
    let (neighbour, reader) =
        (cluster.object_on(2, "neighbour", &[("coins", 9_000)]), cluster.object_on(2, "reader", &[]));
    cluster.warm(&reader, &target);
    let mut reads = Vec::new();
    for round in 0..400 {
        // A call that fails names no version, and a trade leaves its items in doubt.
        cluster.begin_event(&neighbour, "call", json!({ "id": target, "name": "missing" }));
        cluster.begin_event(&neighbour, "give", json!({ "to": target, "items": { "coins": 1 } }));
        if round == 100 {
            reads.push(cluster.begin_event(&reader, "read", json!({ "id": target })));
            reads.push(cluster.begin_event(&reader, "count", json!({ "id": target, "item": "coins" })));
        }
        cluster.run_for(2 * MS);
    }
    for read in reads {
        assert!(matches!(cluster.outcome(read), Some(Ok(_))), "{:?}", cluster.outcome(read));
    }
}

#[test]
fn a_read_does_not_chase_the_changes_of_its_own_objects_other_handlers() {
    let mut cluster = world_of(Setup { step_gap: 4 * MS, ..Setup::new(5, 1) });
    cluster.network.delay = 20 * MS;
    let (target, reader) = (cluster.object_on(1, "target", &[]), cluster.object_on(2, "reader", &[]));
    cluster.warm(&reader, &target);
    let mut reads = Vec::new();
    for _ in 0..400 {
        for name in ["add", "missing"] {
            // A read would wait for a call that holds or is declared.
            cluster.begin_event(&reader, "call", json!({ "id": target, "name": name, "opts": { "hold": false } }));
        }
        reads.push(cluster.begin_event(&reader, "read", json!({ "id": target })));
        cluster.run_for(2 * MS);
        let overdue = reads.len().checked_sub(75).map(|at| cluster.outcome(reads[at]));
        assert!(matches!(overdue, None | Some(Some(Ok(_)))), "{overdue:?} after 150 ms");
    }
}

#[test]
fn a_new_neighbours_state_is_read_without_waiting_for_its_trades() {
    let mut cluster = world();
    let (giver, reader) = (cluster.object_on(1, "giver", &[("coins", 5)]), cluster.object_on(2, "reader", &[]));
    let newcomer = cluster.id_on(2, "newcomer");
    cluster.network.slow(&[2], &[3, 4, 5], 50 * MS);
    cluster.hold(|message| matches!(message, PeerMessage::Vote { .. }));
    cluster.begin(&newcomer, create_op(None, json!({ "n": 7 }), &[]));
    cluster.run_for(5 * MS);
    cluster.begin_event(&giver, "give", json!({ "to": newcomer, "items": { "coins": 1 } }));
    cluster.run_for(10 * MS);
    assert_eq!(cluster.read_n(&reader, &newcomer, json!({})), Ok(json!(7)));
    cluster.await_held();
}

#[test]
fn a_read_that_is_never_warm_ends_though_another_branch_has_slept() {
    let mut cluster = world_of(Setup::new(5, 1));
    let source = "return { go = function(_, event)
        return world.all({
            function()
                world.read(event.args, { fresh = true })
                return (pcall(world.read, event.args, { max_age_ms = 8 }))
            end,
            function() world.sleep(2) return true end,
        })
    end }";
    cluster.deploy("forked", source).unwrap();
    let (reader, target) = (cluster.id_on(1, "reader"), cluster.object_on(2, "target", &[]));
    cluster.create(&reader, Some("forked"), json!({}), &[]).unwrap();
    cluster.network.delay = 10 * MS;
    let began = cluster.now();
    assert_eq!(cluster.event(&reader, "go", json!(target)), Ok(json!([false, true])));
    assert!(cluster.now() - began < SECOND);
}

#[test]
fn a_fresh_read_takes_no_view_from_before_its_call_though_its_handler_has_had_no_effect() {
    for way in ["sleep", "read"] {
        let mut cluster = world();
        let [reader, target, far] =
            [(1, "reader"), (2, "target"), (3, "far")].map(|(at, id)| cluster.object_on(at, id, &[]));
        cluster.hold(|message| matches!(message, PeerMessage::Fetched { view, .. } if view.id.starts_with("far")));
        let looks = cluster.begin_event(&reader, "look_twice", json!({ "id": target, "far": far, "way": way }));
        cluster.run_for(50 * MS);
        cluster.set_n(&target, 1);
        cluster.let_go();
        assert_eq!(cluster.wait_for_result(looks), Ok(json!([0, 1])), "{way}");
    }
}

#[test]
fn a_peek_that_waited_with_an_update_and_a_watermark_is_not_vouched_for_without_the_update() {
    let mut cluster = world();
    let targets = [1, 2].map(|node| cluster.object_on(node, "target", &[]));
    let client = cluster.add_client(Principal::operator(), false);
    let peek = |cluster: &mut Cluster, id: &Name| {
        let request = cluster.peek(client, Peek::new(id.clone(), 250));
        let Ok(Reply::Object(view)) = cluster.wait(request) else { panic!("{id} gave no view") };
        (view.state.to_json()["n"].as_u64().unwrap(), view.age_ms)
    };
    // One of these nodes serves the client's peeks.
    for (n, paused) in (1..).zip(cluster.nodes()) {
        let target = &targets[usize::from(paused == 1)];
        for _ in 0..10 {
            peek(&mut cluster, target);
            cluster.run_for(100 * MS);
        }
        cluster.pause(paused, 190 * MS);
        cluster.set_n(target, n);
        cluster.run_for(180 * MS);
        let (seen, age_ms) = peek(&mut cluster, target);
        assert!(seen == n || age_ms >= 180, "with node {paused} paused, a view of {age_ms} ms has {seen} for {n}");
    }
}
