//! Copies of requests that come when everyone has moved on.

use crate::world::{World, buy, world, world_of};
use lanternfall_client::Call;
use lanternfall_model::limits::Capacities;
use lanternfall_model::protocol::{Key, Op, Reply, Supply, ToNode, Transfer};
use lanternfall_model::{Code, Items, MS, Micros, Principal, SECOND};
use lanternfall_sim::cluster::{Address, Crash, Fate, Packet, RequestId, create_op, event_op};
use lanternfall_sim::{Cluster, Setup};
use lanternfall_world::PeerMessage;
use serde_json::json;
use std::{cell::Cell, rc::Rc};

/// Submits one client's requests to one object, and lets `gap` pass after each.
fn submitter(client: usize, id: &str, gap: Micros) -> impl Fn(&mut Cluster, Op) -> RequestId {
    move |cluster, op| {
        let request = cluster.submit(client, Call::new(id, op).timeout_ms(20_000));
        cluster.run_for(gap);
        request
    }
}

#[test]
fn history_01_a_late_copy_of_a_sold_out_event_buys_nothing_after_a_failover() {
    let mut cluster = world();
    let (stall, buyer) = (cluster.object_on(1, "stall", &[]), cluster.object_on(2, "buyer", &[("coins", 10)]));
    let client = cluster.add_client(Principal::operator(), true);
    cluster
        .intercept(move |packet| if packet.from == Address::Client(client) { Fate::PassAndHold } else { Fate::Pass });
    let purchase = cluster.submit(client, Call::new(stall.clone(), buy(&buyer, json!(null))));
    assert_eq!(cluster.wait_for_result(purchase), Ok(json!("sold out")));
    let copies = cluster.take_held();
    // The owner never learns that the answer was heard.
    cluster.intercept(move |packet| if packet.from == Address::Client(client) { Fate::Drop } else { Fate::Pass });

    let restock = Supply { mint: Items::of([("apple", 1)]), ..Supply::default() };
    cluster.call(&stall, Op::Supply(Box::new(restock))).unwrap();
    for fails_over in [false, true] {
        if fails_over {
            cluster.pause(1, 2 * SECOND);
            assert!(cluster.poll_until(2 * SECOND, |cluster| cluster.owner_of(&stall) != Some(1)));
            assert!(
                cluster.poll_until(20 * SECOND, |cluster| cluster.is_ready() && cluster.owner_of(&stall) == Some(1))
            );
        }
        copies.iter().for_each(|copy| cluster.deliver(copy.clone()));
        cluster.run_for(SECOND);
        assert_eq!((cluster.count(&stall, "apple"), cluster.count(&buyer, "coins")), (1, 10));
    }
}

#[test]
fn history_07_a_resent_key_does_not_mint_again_once_its_object_is_deleted() {
    let mut cluster = world();
    let (purse, bank) = (cluster.id_on(1, "purse"), cluster.object_on(2, "bank", &[]));
    let creation =
        Call::new(purse.clone(), create_op(None, json!({}), &[("coins", 100)])).key(Key::Caller("once".into()));
    let first = cluster.submit(0, creation.clone());
    let outcome = cluster.wait(first).unwrap();
    let emptying = Transfer { to: bank.clone(), give: Items::of([("coins", 100)]), take: Items::NONE };
    cluster.call(&purse, Op::Transfer(Box::new(emptying))).unwrap();
    cluster.call(&purse, Op::Delete).unwrap();
    cluster.crash(1, Crash::PowerLoss);

    let other_session = cluster.add_client(Principal::operator(), true);
    let again = cluster.submit(other_session, creation);
    assert_eq!(cluster.wait(again), Ok(outcome));
    assert_eq!(cluster.get(&purse).unwrap_err().code, Code::NotFound);
    assert_eq!(cluster.count(&bank, "coins"), 100);
}

#[test]
fn history_13_a_caller_that_crashes_before_logging_a_reply_gets_it_again() {
    let mut cluster = world_of(Setup::new(8, 1));
    let (caller, callee) = (cluster.object_on(1, "caller", &[]), cluster.object_on(5, "callee", &[]));
    cluster.hold(|message| matches!(message, PeerMessage::Receipts { .. }));
    let call = cluster.begin_event(&caller, "call_and_sum", json!(callee));
    cluster.await_held();

    // The caller hears the reply and keeps its lease, but can save nothing more.
    (1..=4).for_each(|node| cluster.host_mut(node).disk_stuck_until = u64::MAX);
    // A job that is under way may survive a power loss, so another goes first.
    cluster.begin_event(&caller, "add", json!(null));
    cluster.run_for(10 * MS);
    cluster.let_go();
    assert!(cluster.outcome(call).is_none());
    for node in 1..=4 {
        cluster.crash(node, Crash::PowerLoss);
        cluster.host_mut(node).disk_stuck_until = 0;
        cluster.start(node);
    }
    assert_eq!(cluster.wait_for_result(call), Ok(json!(1)));
    assert_eq!(cluster.field(&callee, "n"), 1);
}

#[test]
fn an_event_that_changed_nothing_is_not_run_again_after_the_senders_later_one() {
    let mut cluster = world();
    let (stall, buyer) = (cluster.object_on(1, "stall", &[]), cluster.object_on(2, "buyer", &[("coins", 10)]));
    let client = cluster.add_client(Principal::operator(), true);
    let warm_up = cluster.submit(client, Call::new(stall.clone(), Op::Get { items: false }));
    cluster.wait(warm_up).unwrap();
    cluster.intercept(move |packet| if packet.to == Address::Client(client) { Fate::Drop } else { Fate::Pass });
    let restock = Op::Supply(Box::new(Supply { mint: Items::of([("apple", 1)]), ..Supply::default() }));
    let [purchase, _] = [buy(&buyer, json!(null)), restock]
        .map(|op| cluster.submit(client, Call::new(stall.clone(), op).timeout_ms(20_000)));
    cluster.run_for(50 * MS);
    assert_eq!(cluster.count(&stall, "apple"), 1);

    cluster.crash(1, Crash::PowerLoss);
    cluster.stop_intercepting();
    assert_eq!(cluster.wait_for_result(purchase), Ok(json!("sold out")));
    assert_eq!(cluster.count(&stall, "apple"), 1);
}

#[test]
fn nor_after_the_senders_later_read() {
    let mut cluster = world();
    let (stall, buyer) = (cluster.object_on(1, "stall", &[]), cluster.object_on(2, "buyer", &[("coins", 10)]));
    let client = cluster.add_client(Principal::operator(), true);
    let submit = submitter(client, &stall, 20 * MS);
    submit(&mut cluster, Op::Get { items: false });
    cluster.lose_answers(client, 2..3);
    let purchase = submit(&mut cluster, buy(&buyer, json!(null)));
    let restock = Op::Supply(Box::new(Supply { mint: Items::of([("apple", 1)]), ..Supply::default() }));
    cluster.call(&stall, restock).unwrap();
    let read = submit(&mut cluster, Op::Get { items: true });
    assert!(matches!(cluster.outcome(read), Some(Ok(Reply::Object(view))) if view.items.count(b"apple") == 1));
    assert!(cluster.outcome(purchase).is_none());

    cluster.crash(1, Crash::PowerLoss);
    cluster.stop_intercepting();
    assert_eq!(cluster.wait_for_result(purchase), Ok(json!("sold out")));
}

#[test]
fn nor_is_one_that_was_still_running_when_a_later_one_was_logged() {
    let mut plaza = crate::strangers::Plaza::new();
    let (id, mut cluster) = (plaza.object("alice", "till", json!({})), plaza.cluster);
    let client = cluster.add_client(Principal::operator(), true);
    let submit = submitter(client, &id, 100 * MS);
    submit(&mut cluster, Op::Get { items: false });
    // The client must go on sending, so it learns of the loss only after the crash.
    cluster.network.reset_delay = SECOND;
    cluster.intercept(move |packet| if packet.to == Address::Client(client) { Fate::Drop } else { Fate::Pass });
    let mint = Op::Supply(Box::new(Supply { mint: Items::of([("apple", 1)]), ..Supply::default() }));
    let [idle, _, last] =
        [crate::strangers::event("lock", json!(150)), mint.clone(), mint].map(|op| submit(&mut cluster, op));

    cluster.crash(1, Crash::PowerLoss);
    cluster.stop_intercepting();
    let outcomes = (cluster.wait(idle), cluster.wait(last));
    assert!(
        matches!(outcomes, (Ok(Reply::Result { version, .. }), Ok(Reply::Version(later))) if version < later),
        "{outcomes:?}"
    );
}

#[test]
fn a_late_copy_of_a_call_that_its_caller_gave_up_on_does_not_run_again() {
    let mut cluster = world();
    let (caller, callee) = (cluster.object_on(1, "caller", &[]), cluster.object_on(2, "callee", &[]));
    cluster.steer(|message| match message {
        PeerMessage::Letters(batch) if !batch.letters.is_empty() => Fate::PassAndHold,
        _ => Fate::Pass,
    });
    assert_eq!(cluster.event(&caller, "call_impatiently", json!(callee)).unwrap_err().code, Code::Timeout);
    cluster.run_for(3 * SECOND);
    assert_eq!(cluster.field(&callee, "n"), 1);
    cluster.crash(2, Crash::PowerLoss);
    cluster.start(2);
    cluster.run_for(5 * SECOND);
    assert_eq!(cluster.owner_of(&callee), Some(2));
    cluster.let_go();
    cluster.run_for(3 * SECOND);
    assert_eq!(cluster.field(&callee, "n"), 1);
}

#[test]
fn a_long_idle_shard_takes_a_request_that_was_first_sent_before_every_node_restarted() {
    let mut cluster = world();
    let counter = cluster.object_on(1, "counter", &[]);
    // Long enough for the session to be forgotten, which is logged, and for a resend window after that.
    cluster.run_for(25 * 60 * SECOND);
    cluster.get(&counter).unwrap();
    let nodes = cluster.nodes();
    nodes.iter().for_each(|node| cluster.crash(*node, Crash::PowerLoss));
    let request = cluster.begin(&counter, Op::Get { items: false });
    cluster.run_for(10 * MS);
    nodes.iter().for_each(|node| cluster.start(*node));
    cluster.wait(request).unwrap();
}

#[test]
fn a_request_stamped_after_a_long_stall_of_the_backups_disks_is_taken_by_the_next_owner() {
    let mut cluster = world();
    let (counter, nodes) = (cluster.object_on(1, "counter", &[]), cluster.nodes());
    cluster.run_for(5 * SECOND);
    // The owner's clock runs on, and clients are told of it, but no backup saves it.
    nodes[1..].iter().for_each(|node| cluster.host_mut(*node).disk_stuck_until = Micros::MAX);
    cluster.run_for(11 * 60 * SECOND);
    cluster.get(&counter).unwrap();
    nodes.iter().for_each(|node| cluster.crash(*node, Crash::PowerLoss));
    let request = cluster.begin(&counter, Op::Get { items: false });
    cluster.run_for(10 * MS);
    for node in &nodes[1..] {
        cluster.host_mut(*node).disk_stuck_until = 0;
        cluster.start(*node);
        // The request would not outlast their wait for the fourth.
        cluster.host_mut(*node).node_mut().unwrap().log().trust_disk();
    }
    cluster.wait(request).unwrap();
}

#[test]
fn a_request_stamped_by_a_restarted_owner_after_a_long_outage_is_taken_by_its_heir() {
    let mut cluster = world();
    let (counter, nodes) = (cluster.object_on(1, "counter", &[]), cluster.nodes());
    cluster.run_for(5 * SECOND);
    cluster.network.cut(&nodes, &nodes);
    cluster.run_for(11 * 60 * SECOND);
    // Only the others know how long the outage was.
    cluster.crash(1, Crash::PowerLoss);
    cluster.start(1);
    cluster.intercept(|packet| {
        match format!("{:?}", packet.peer_message()).contains("Canvass") && packet.from != 1.into() {
            true => Fate::Drop,
            false => Fate::Pass,
        }
    });
    cluster.network.heal();
    cluster.get(&counter).unwrap();
    assert_eq!(cluster.owner_of(&counter), Some(1));
    cluster.stop_intercepting();
    cluster.crash(1, Crash::PowerLoss);
    cluster.get(&counter).unwrap();
}

/// An owner on node 2 is full of requests that take 4 s, and its words take `LAG` to reach the sender. More
/// requests keep coming, and each batch draws a gap. Counts how often the sender begins again.
fn rounds_behind_a_slow_request(is_client: bool) -> u64 {
    const LAG: Micros = 250 * MS;
    let capacities = Capacities { unheard_requests: 4, unheard_bytes: 500, ..Capacities::default() };
    let mut cluster = world_of(Setup { capacities, ..Setup::new(5, 1) });
    let source = "return { nap = function(self, event) world.sleep(event.args) end,
        call = function(self, event) pcall(world.call, self.state.far, 'nap', event.args, { timeout_ms = 9000 }) end }";
    cluster.deploy("napper", source).unwrap();
    let (near, far) = (cluster.id_on(1, "near"), cluster.id_on(2, "far"));
    for id in [&near, &far] {
        cluster.create(id, Some("napper"), json!({ "far": far }), &[]).unwrap();
    }
    let client = cluster.add_client(Principal::operator(), true);
    let sender = if is_client { Address::Client(client) } else { Address::Node(1) };
    cluster.network.slow_one_way(2, sender, LAG);
    let rounds = Rc::new(Cell::new(0));
    let begins_again = move |packet: &Packet| match packet.peer_message() {
        _ if (packet.from, packet.to) != (sender, Address::Node(2)) => false,
        Some(message) => matches!(message, PeerMessage::Letters(it) if it.after == 0),
        None => packet.messages().iter().any(|it| matches!(it, ToNode::Batch(it) if it.after == 0)),
    };
    let counted = rounds.clone();
    cluster.intercept(move |packet| {
        counted.set(counted.get() + u64::from(begins_again(packet)));
        Fate::Pass
    });
    for nap_ms in [4_000; 101] {
        let asker = if is_client { client } else { cluster.add_client(Principal::operator(), false) };
        let (id, name) = if is_client { (&far, "nap") } else { (&near, "call") };
        cluster.submit(asker, Call::new(id.clone(), event_op(name, json!(nap_ms), None, None)).timeout_ms(20_000));
        cluster.run_for(30 * MS);
    }
    rounds.get()
}

#[test]
fn a_run_of_gaps_causes_one_resend_in_a_round_trip() {
    for is_client in [true, false] {
        let rounds = rounds_behind_a_slow_request(is_client);
        assert!((5..=13).contains(&rounds), "{rounds} rounds in 3 s, of a client: {is_client}");
    }
}
