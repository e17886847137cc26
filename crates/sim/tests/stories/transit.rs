//! Large letters, views and emits wait where they are until there is room for them, and none is lost.

use crate::strangers::{code, event, made_by};
use crate::world::{World, world_of};
use lanternfall_model::limits::Capacities;
use lanternfall_model::protocol::{Op, ToClient, Write};
use lanternfall_model::{Code, MS, Name, NodeId, Packed, Principal, SECOND, format_name, wire};
use lanternfall_sim::cluster::{Address, Crash, Fate};
use lanternfall_sim::{Cluster, Setup};
use lanternfall_world::{Feed, PeerMessage};
use serde_json::{Value as Json, json};
use std::cell::RefCell;
use std::rc::Rc;

/// A node may have a quarter of it on its way, and half of that to one other.
const BUDGET: usize = 8 << 20;
const LOAD: usize = 50_000;

fn world(shard_bytes: usize) -> Cluster {
    let capacities = Capacities { shard_bytes, step_bytes: 200_000, ..Capacities::default() };
    let mut cluster = world_of(Setup { capacities, snapshot_after_bytes: 64 << 20, ..Setup::new(5, 1) });
    cluster.deploy("flooder", include_str!("transit.luau")).unwrap();
    cluster
}

fn flooder(cluster: &mut Cluster, node: NodeId, creator: &str, state: Json) -> Name {
    let id = format_name!("{}:{}", cluster.id_on(node, creator), cluster.now());
    let made = cluster.begin(&id, Op::Create(Box::new(made_by(creator, "flooder", state))));
    cluster.run_until(200 * MS, |cluster| cluster.outcome(made).is_some());
    id
}

/// Makes large objects on node 2.
fn murals(cluster: &mut Cluster, count: usize) -> Vec<Name> {
    let region = cluster.id_on(2, "murals");
    let ids = Vec::from_iter((0..count).map(|number| format_name!("{region}:{number}")));
    ids.iter().for_each(|id| _ = cluster.create(id, None, json!({ "n": 1, "load": "x".repeat(LOAD) }), &[]).unwrap());
    ids
}

fn move_on() -> Op {
    Op::Write(Write { add: Packed::from_json(&json!({ "n": 1 })), ..Write::default() })
}

/// Lets `slow` seem to read nothing, and gives the size of the messages of a kind that it has been sent.
fn lag(cluster: &mut Cluster, slow: NodeId, is_counted: fn(&PeerMessage) -> bool) -> impl Fn() -> usize + use<> {
    let bytes = Rc::new(RefCell::new(0));
    let counted = bytes.clone();
    cluster.intercept(move |packet| match packet.peer_message() {
        Some(PeerMessage::MarkRead { .. }) if packet.from == Address::Node(slow) => Fate::Stall,
        Some(message) if packet.to == Address::Node(slow) && is_counted(&message) => {
            *counted.borrow_mut() += wire::size(&message);
            Fate::Pass
        }
        _ => Fate::Pass,
    });
    move || *bytes.borrow()
}

#[test]
fn large_letters_leave_as_their_receiver_reads_them_and_a_slow_one_holds_up_no_other() {
    let mut cluster = world(BUDGET);
    let [ann, slow, bob, quick] =
        [(1, "ann"), (2, "ann"), (1, "bob"), (3, "bob")].map(|(node, it)| flooder(&mut cluster, node, it, json!({})));
    let sent = lag(&mut cluster, 2, |message| matches!(message, PeerMessage::Letters(_)));
    let posts = (0..30).filter(|_| cluster.event(&ann, "post", json!(slow)).is_ok()).count();
    cluster.event(&bob, "post", json!(quick)).unwrap();
    cluster.run_for(100 * MS);
    assert!(sent() < BUDGET / 5, "{} bytes of letters were sent and not read", sent());
    assert_eq!(cluster.field(&quick, "taken"), 4);
    assert!((10..20).contains(&posts), "the outbox took {posts} posts");
    cluster.let_go();
    assert_eq!(
        (cluster.field(&slow, "taken"), cluster.field(&slow, "is_disordered")),
        (json!(4 * posts), json!(false))
    );
}

#[test]
fn large_objects_are_fetched_as_their_reader_reads_them_and_small_ones_pass() {
    let mut cluster = world(BUDGET);
    let (ids, small) = (murals(&mut cluster, 90), cluster.object_on(2, "small", &[]));
    let readers = ["ann", "bob", "cyd", "dee"].map(|creator| flooder(&mut cluster, 1, creator, json!({})));
    let sent = lag(&mut cluster, 1, |message| matches!(message, PeerMessage::Fetched { .. }));
    let sums = Vec::from_iter(ids.chunks(30).zip(&readers).map(|(ids, id)| cluster.begin_event(id, "sum", json!(ids))));
    cluster.run_for(50 * MS);
    assert_eq!(cluster.event(&readers[3], "sum", json!([small])), Ok(json!(0)));
    assert!(sent() < BUDGET / 5, "{} bytes of views were sent and not read", sent());
    cluster.let_go();
    sums.into_iter().for_each(|sum| assert_eq!(cluster.wait_for_result(sum), Ok(json!(30))));
}

#[test]
fn a_subscriber_that_is_behind_skips_large_updates_and_gets_the_newest() {
    let mut cluster = world(BUDGET);
    let (ids, ann) = (murals(&mut cluster, 20), flooder(&mut cluster, 1, "ann", json!({})));
    cluster.event(&ann, "follow", json!(ids)).unwrap();
    cluster.run_for(SECOND);
    let sent = lag(&mut cluster, 1, |message| matches!(message, PeerMessage::Feed(Feed::Update { .. })));
    for _ in 0..10 {
        ids.iter().for_each(|id| _ = cluster.begin(id, move_on()));
        cluster.run_for(30 * MS);
    }
    assert!(sent() < BUDGET / 5, "{} bytes of updates were sent and not read", sent());
    cluster.let_go();
    assert!(ids.iter().all(|id| cluster.field(&ann, id) == 11));
    cluster.set_n(&ids[0], 12);
    cluster.run_for(50 * MS);
    assert_eq!(cluster.field(&ann, &ids[0]), 12);
}

#[test]
fn followers_get_large_views_and_emits_a_few_in_each_step() {
    let mut cluster = world(BUDGET);
    let (ids, crier) = (murals(&mut cluster, 20), flooder(&mut cluster, 2, "ann", json!({})));
    for _ in 0..4 {
        let client = cluster.add_client(Principal::operator(), false);
        ids.iter().chain([&crier]).for_each(|id| cluster.follow(client, id));
    }
    cluster.run_for(SECOND);
    let largest = |cluster: &Cluster| cluster.host(2).largest_step.0;
    let emits = Rc::new(RefCell::new(0));
    let counted = emits.clone();
    cluster.observe(move |packet| {
        let messages = if matches!(packet.to, Address::Client(_)) { packet.messages() } else { Vec::new() };
        *counted.borrow_mut() += messages.iter().filter(|message| matches!(message, ToClient::Emit { .. })).count();
    });
    ids.iter().for_each(|id| _ = cluster.begin(id, move_on()));
    cluster.run_for(SECOND);
    assert!(largest(&cluster) < BUDGET / 8, "{} bytes of views left in one step", largest(&cluster));
    (0..3).for_each(|_| _ = cluster.begin_event(&crier, "shout", json!(null)));
    cluster.run_for(SECOND);
    assert!(largest(&cluster) < BUDGET / 8, "{} bytes of emits left in one step", largest(&cluster));
    assert_eq!(*emits.borrow(), 3 * 16 * 4);
}

#[test]
fn a_shard_takes_few_large_requests_for_an_object_that_takes_no_events() {
    let mut cluster = world(BUDGET);
    let trap = flooder(&mut cluster, 1, "ann", json!({ "is_trap": true }));
    let open = flooder(&mut cluster, 1, "ann", json!({}));
    let senders = [2, 3, 4, 5].map(|node| flooder(&mut cluster, node, "ann", json!({})));
    let waiting = |cluster: &Cluster| cluster.host(1).status().unwrap().gauges.queued_tasks as usize * LOAD;
    (0..5).for_each(|_| senders.iter().for_each(|id| _ = cluster.event(id, "post", json!(trap)).unwrap()));
    cluster.run_for(200 * MS);
    assert!(waiting(&cluster) < BUDGET / 8, "{} bytes of sends wait in one shard", waiting(&cluster));
    cluster.event(&open, "post", json!(open)).unwrap();
    let drained =
        |cluster: &Cluster| (1..=5).all(|node| cluster.host(node).status().unwrap().gauges.queued_messages == 0);
    assert!(cluster.poll_until(60 * SECOND, drained));
    assert_eq!(cluster.host(1).status().unwrap().gauges.waiting_deliveries, 80);
    assert_eq!(cluster.field(&open, "taken"), 4);
}

#[test]
fn a_shards_reserve_does_not_grow_with_each_takeover() {
    let mut cluster = world(BUDGET / 4);
    let (region, ann) = (cluster.id_on(1, "boxes"), flooder(&mut cluster, 2, "ann", json!({})));
    let ids = Vec::from_iter((0..120).map(|number| format_name!("{region}:{number}")));
    ids.iter().for_each(|id| _ = cluster.call(id, Op::Create(Box::new(made_by("ann", "flooder", json!({}))))).unwrap());
    let mut ids = ids.iter();
    let mut fill = |cluster: &mut Cluster| {
        let codes = ids.by_ref().map(|id| code(cluster.call(&ann, event("bounce", json!(id)))));
        codes.take_while(|code| *code != Some(Code::Limit)).count()
    };
    assert!(fill(&mut cluster) > 40);
    for _ in 0..2 {
        let owner = cluster.owner_of(&region).unwrap();
        cluster.run_for(SECOND);
        cluster.crash(owner, Crash::Kill);
        cluster.start(owner);
        cluster.run_for(3 * SECOND);
        assert_eq!(fill(&mut cluster), 0, "the shard grew again");
    }
}

/// Four nodes, and 16 shards with so many large objects each. Six of them make a shard full, once its nodes have restarted. Gives
/// an object in each.
fn full_world(objects: usize) -> (Cluster, Vec<Name>) {
    let mut cluster = world_of(Setup { snapshot_after_bytes: 8 << 20, ..Setup::new(4, 4) });
    let shards = cluster.map().clone().shards.clone();
    let regions = Vec::from_iter(shards.iter().map(|shard| cluster.id_in(shard.id, "full")));
    for (region, number) in regions.iter().flat_map(|region| (0..objects).map(move |number| (region, number))) {
        cluster.create(&format!("{region}:{number}"), None, json!({ "n": 1, "load": "x".repeat(LOAD) }), &[]).unwrap();
    }
    cluster.run_for(SECOND);
    cluster.setup.capacities.shard_bytes = 200_000;
    (cluster, regions.iter().map(|region| format_name!("{region}:0")).collect())
}

#[test]
fn shards_that_are_far_over_their_budget_fail_over_as_soon_as_any() {
    let (mut cluster, ids) = full_world(14);
    cluster.audit_owners();
    cluster.run_for(10 * SECOND);
    (1..=4).for_each(|node| cluster.crash(node, Crash::Kill));
    (1..=4).for_each(|node| cluster.start(node));
    cluster.run_for(30 * SECOND);
    cluster.crash(1, Crash::Kill);
    let began = cluster.now();
    ids.iter().for_each(|id| _ = cluster.call(id, move_on()).unwrap());
    assert!(cluster.now() - began < SECOND, "the failover took {} ms", (cluster.now() - began) / MS);
}

#[test]
fn a_node_that_is_up_first_leaves_large_shards_to_those_that_come_a_little_later() {
    let (mut cluster, _) = full_world(6);
    (1..=4).for_each(|node| cluster.crash(node, Crash::Kill));
    // The others' requests for votes are lost for a while, as if they were slow to send any.
    (1..=4).for_each(|node| cluster.start(node));
    cluster.intercept(|packet| match packet.peer_message() {
        Some(PeerMessage::Log(it)) if packet.from != Address::Node(1) && format!("{it:?}").contains("Canvass") => {
            Fate::Drop
        }
        _ => Fate::Pass,
    });
    let owned = |cluster: &Cluster| cluster.host(1).status().unwrap().owned.len();
    cluster.run_for(2 * SECOND);
    assert!((4..=8).contains(&owned(&cluster)), "one node has loaded {} shards", owned(&cluster));
    assert!(cluster.poll_until(30 * SECOND, |cluster| owned(cluster) > 8), "it never took a shard that had no owner");
}

#[test]
fn one_creators_large_changes_get_no_other_refused() {
    let capacities = Capacities { unsaved_bytes: 200_000, ..Capacities::default() };
    let mut cluster = world_of(Setup { capacities, snapshot_after_bytes: 64 << 20, ..Setup::new(5, 1) });
    cluster.deploy("flooder", include_str!("transit.luau")).unwrap();
    let [ann, bob] = ["ann", "bob"].map(|creator| flooder(&mut cluster, 1, creator, json!({})));
    (1..=5).for_each(|node| cluster.host_mut(node).disk_slowness = 10 * MS);
    for _ in 0..20 {
        (0..20).for_each(|_| _ = cluster.begin_event(&ann, "scribble", json!(null)));
        cluster.run_for(5 * MS);
        assert_eq!(code(cluster.call(&bob, move_on())), None);
    }
}

#[test]
fn creators_whose_large_sends_fill_the_cores_time_no_modest_one_out() {
    let mut cluster = world(26 << 20);
    let [ann, shelf] = [1, 2].map(|node| flooder(&mut cluster, node, "ann", json!({})));
    let pairs = Vec::from_iter((0..20).map(|number| {
        [0, 1].map(|next| flooder(&mut cluster, (number + next) % 5 + 1, &format!("greedy{number}"), json!({})))
    }));
    (1..=5).for_each(|node| cluster.machine_mut(node).processor.slowness = 2);
    let write = |cluster: &mut Cluster| code(cluster.call(&ann, event("bounce", json!(shelf))));
    assert_eq!(write(&mut cluster), None);
    pairs.iter().for_each(|[from, to]| _ = cluster.begin_event(from, "flood", json!(to)));
    cluster.run_for(3 * SECOND);
    let codes = [(); 12].map(|()| write(&mut cluster));
    assert!(codes == [None; 12], "its writes ended with {codes:?}");
}

#[test]
fn no_letter_fetch_or_watch_waits_for_good_when_marks_are_lost_and_an_end_fails() {
    let faults: [fn(&mut Cluster); 4] =
        [|_| {}, |it| it.crash(1, Crash::Kill), |it| it.crash(2, Crash::PowerLoss), |it| it.join_five()];
    for (number, fault) in faults.into_iter().enumerate() {
        let mut cluster = world(BUDGET);
        let ids = murals(&mut cluster, 30);
        let [ann, reader, watcher, box_] = [(1, "ann"), (1, "bob"), (1, "cyd"), (2, "ann")]
            .map(|(node, creator)| flooder(&mut cluster, node, creator, json!({})));
        cluster.event(&watcher, "follow", json!(ids[..20])).unwrap();
        cluster.run_for(SECOND);
        // Each loss resets its channel too.
        cluster.intercept(|packet| match packet.peer_message() {
            Some(PeerMessage::MarkRead { .. }) => Fate::Drop,
            _ => Fate::Pass,
        });
        let posts = (0..10).filter(|_| cluster.event(&ann, "post", json!(box_)).is_ok()).count();
        for _ in 0..3 {
            ids.iter().for_each(|id| _ = cluster.call(id, move_on()).unwrap());
        }
        fault(&mut cluster);
        cluster.run_for(15 * SECOND);
        let taken = (cluster.field(&box_, "taken"), cluster.field(&box_, "is_disordered"));
        assert_eq!((posts, taken), (10, (json!(40), json!(false))), "fault {number}");
        assert!(ids[..20].iter().all(|id| cluster.field(&watcher, id) == 4), "fault {number}");
        // A read that gets its views too slowly is `stale`.
        let sum = cluster.event(&reader, "sum", json!(ids)).map_err(|error| error.code);
        assert!([Ok(json!(120)), Err(Code::Stale)].contains(&sum), "fault {number}: {sum:?}");
        cluster.let_go();
        cluster.run_for(SECOND);
        assert_eq!(cluster.event(&reader, "sum", json!(ids)), Ok(json!(120)), "fault {number}");
    }
}
