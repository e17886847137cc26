//! One client's requests to an object, where a later one could pass an earlier one that has to wait.

use crate::strangers::{Plaza, code, made_by};
use crate::world::{World, buy, world, world_of};
use lanternfall_client::Call;
use lanternfall_model::limits::Capacities;
use lanternfall_model::protocol::{Op, Supply, Write};
use lanternfall_model::{Code, Items, MS, Name, Packed, Principal, SECOND};
use lanternfall_sim::cluster::create_op;
use lanternfall_sim::{Cluster, Setup};
use lanternfall_world::PeerMessage;
use serde_json::json;

fn set_n(n: u64) -> Write {
    Write { set: Packed::from_json(&json!({ "n": n })), ..Write::default() }
}

/// Its burns and deletes wait for as long as these stories hold their verdicts back.
fn patient_world() -> Cluster {
    world_of(Setup { capacities: Capacities { line_patience: SECOND, ..Capacities::default() }, ..Setup::new(5, 1) })
}

/// A buyer with 10 coins has been told that it has bought an apple, and its owner has not.
fn with_a_hold() -> (Cluster, Name) {
    let mut cluster = patient_world();
    let (stall, buyer) =
        (cluster.object_on(1, "stall", &[("apple", 1)]), cluster.object_on(3, "buyer", &[("coins", 10)]));
    cluster.hold(|message| matches!(message, PeerMessage::Commit { .. }));
    cluster.call(&stall, buy(&buyer, json!(null))).unwrap();
    (cluster, buyer)
}

#[test]
fn a_mint_does_not_wait_for_a_verdict() {
    let (mut cluster, buyer) = with_a_hold();
    let mint = Supply { write: set_n(1), mint: Items::of([("coins", 5)]), ..Supply::default() };
    let sent = [Op::Supply(Box::new(mint)), Op::Write(set_n(2))].map(|op| cluster.begin(&buyer, op));
    cluster.run_for(100 * MS);
    assert!(sent.iter().all(|request| cluster.outcome(*request).is_some_and(Result::is_ok)));
    cluster.let_go();
    assert_eq!((cluster.field(&buyer, "n"), cluster.count(&buyer, "coins")), (json!(2), 5));
}

#[test]
fn a_burn_or_a_delete_that_waits_for_a_verdict_keeps_its_place() {
    let (mut cluster, buyer) = with_a_hold();
    let burn = Supply { write: set_n(1), burn: Items::of([("apple", 1)]), ..Supply::default() };
    let (remake, write) = (create_op(Some("kit"), json!({ "n": 3 }), &[]), Op::Write(set_n(2)));
    let sent = [Op::Supply(Box::new(burn)), write, Op::Delete, remake].map(|op| cluster.begin(&buyer, op));
    let add = cluster.begin_event(&buyer, "add", json!(null));
    cluster.run_for(100 * MS);

    let other = cluster.add_client(Principal::operator(), false);
    let bystander = cluster.submit(other, Call::new(buyer.clone(), Op::Write(set_n(9))));
    cluster.wait(bystander).unwrap();
    cluster.let_go();
    assert_eq!(sent.map(|request| code(cluster.wait(request))), [None; 4]);
    assert_eq!(cluster.wait_for_result(add), Ok(json!(4)));
}

#[test]
fn a_request_that_finds_no_object_stays_behind_its_clients_queued_create() {
    let mut plaza = Plaza::new();
    let (shop, hog) = (plaza.object("mallory", "shop", json!({})), plaza.object("mallory", "hog", json!({})));
    plaza.cluster.begin(&shop, Op::Delete);
    (0..4).for_each(|_| _ = plaza.cluster.begin_event(&hog, "work", json!(1e9)));
    let remake = plaza.cluster.begin(&shop, Op::Create(Box::new(made_by("mallory", "rogue", json!({})))));
    plaza.cluster.run_for(20 * MS);
    assert!(plaza.cluster.outcome(remake).is_none());
    let later = [Op::Write(set_n(1)), Op::Get { items: true }].map(|op| plaza.cluster.begin(&shop, op));
    assert_eq!(later.map(|request| code(plaza.cluster.wait(request))), [None::<Code>; 2]);
}

#[test]
fn a_send_that_waits_with_no_changes_is_not_passed_by_the_next() {
    const SOURCE: &str = r#"
        local it = {}
        function it.post(_, event)
            world.send(event.args.to, "take", { n = 1, far = event.args.far })
            world.send(event.args.to, "take", { n = 2 })
        end
        function it.take(self, event)
            if event.args.far then world.read(event.args.far, { fresh = true, timeout_ms = 200 }) end
            self.state.trail ..= event.args.n
        end
        return it"#;
    let mut cluster = world();
    cluster.deploy("post", SOURCE).unwrap();
    let [from, to, far] = [1, 2, 3].map(|node| cluster.id_on(node, "post"));
    [&from, &to, &far].into_iter().for_each(|id| _ = cluster.create(id, Some("post"), json!({ "trail": "" }), &[]));
    cluster.hold(|message| matches!(message, lanternfall_world::PeerMessage::Fetched { view, .. } if view.id.starts_with("post")));
    cluster.event(&from, "post", json!({ "to": to, "far": far })).unwrap();
    cluster.run_for(lanternfall_model::SECOND);
    cluster.let_go();
    cluster.run_for(2 * lanternfall_model::SECOND);
    assert_eq!(cluster.field(&to, "trail"), "12");
}

#[test]
fn an_event_that_waits_with_no_changes_is_passed_only_by_other_avatars() {
    const SOURCE: &str = r#"
        local it = {}
        function it.note(self, event)
            if event.args.far then world.read(event.args.far, { fresh = true }) end
            self.state.trail ..= event.args.n
        end
        return it"#;
    let mut cluster = world();
    cluster.deploy("diary", SOURCE).unwrap();
    let (diary, far) = (cluster.id_on(1, "diary"), cluster.object_on(3, "far", &[]));
    cluster.create(&diary, Some("diary"), json!({ "trail": "" }), &[]).unwrap();
    cluster.hold(|message| matches!(message, PeerMessage::Fetched { view, .. } if view.id.starts_with("far")));
    for (avatar, args) in
        [("ada", json!({ "n": 1, "far": far })), ("ada", json!({ "n": 2 })), ("bo", json!({ "n": 3 }))]
    {
        cluster.begin(&diary, lanternfall_sim::cluster::event_op("note", args, Some(avatar), None));
    }
    cluster.await_held();
    cluster.run_for(100 * MS);
    cluster.let_go();
    assert_eq!(cluster.field(&diary, "trail"), "312");
}

#[test]
fn a_write_that_has_passed_a_start_does_not_fall_behind_its_clients_later_requests() {
    let source = |version: u32| {
        format!(
            "return {{ state_version = {version}, _upgrade = function() world.sleep(500) end, poke = function() end }}"
        )
    };
    let mut cluster = patient_world();
    cluster.deploy("purse", &source(1)).unwrap();
    let (stall, buyer) = (cluster.object_on(1, "stall", &[("apple", 1)]), cluster.id_on(3, "buyer"));
    cluster.create(&buyer, Some("purse"), json!({}), &[("coins", 10)]).unwrap();
    cluster.hold(|message| matches!(message, PeerMessage::Commit { .. }));
    cluster.call(&stall, buy(&buyer, json!(null))).unwrap();
    cluster.deploy("purse", &source(2)).unwrap();

    // The burn and the write pass the upgrade, and then wait for the verdict. The delete waits for the upgrade.
    let burn = Supply { burn: Items::of([("apple", 1)]), ..Supply::default() };
    let poke = cluster.begin_event(&buyer, "poke", json!(null));
    let sent = [Op::Supply(Box::new(burn)), Op::Write(set_n(1)), Op::Delete].map(|op| cluster.begin(&buyer, op));
    cluster.run_for(100 * MS);
    cluster.let_go();
    assert_eq!(sent.map(|request| code(cluster.wait(request))), [None; 3]);
    assert_eq!(code(cluster.wait(poke)), None);
}

#[test]
fn a_caller_whose_question_is_answered_as_the_holder_ends_stays_behind_its_clients_waiters() {
    const SOURCE: &str = r#"
        local it = {}
        function it.write(self, event)
            self.state.trail ..= event.args.n
            return world.write(event.args.to, { add = { n = 1 } })
        end
        function it.call(self, event)
            self.state.trail ..= event.args.n
            return world.call(event.args.to, event.args.callee)
        end
        function it.leaf() end
        function it.branch(_, event) if event.args then world.call(event.from, "leaf") end end
        return it"#;
    for is_answer_first in [false, true] {
        let mut cluster = world_of(Setup { step_gap: 10 * MS, ..Setup::new(5, 1) });
        cluster.deploy("relay", SOURCE).unwrap();
        let [relay, to] = [1, 3].map(|node| cluster.id_on(node, "relay"));
        for id in [&relay, &to] {
            cluster.create(id, Some("relay"), json!({ "trail": "" }), &[]).unwrap();
        }
        let send = |cluster: &mut Cluster, n: u64, event: &str, callee: &str| {
            cluster.begin_event(&relay, event, json!({ "n": n, "to": to, "callee": callee }));
        };

        // The first holds the relay, three wait for it, and the last asks about its callee.
        cluster.hold(|message| matches!(message, PeerMessage::Receipts { .. }));
        send(&mut cluster, 1, "call", "branch");
        cluster.await_held();
        cluster.hold(|message| matches!(message, PeerMessage::Receipts { .. } | PeerMessage::Answer { .. }));
        (2..=4).for_each(|n| send(&mut cluster, n, "write", ""));
        send(&mut cluster, 5, "call", "leaf");
        cluster.run_for(60 * MS);

        let mut held = cluster.take_held();
        if is_answer_first {
            held.reverse();
        }
        cluster.stop_intercepting();
        held.into_iter().for_each(|packet| cluster.deliver(packet));
        cluster.run_for(SECOND);
        assert_eq!(cluster.field(&relay, "trail"), "12345", "answer first: {is_answer_first}");
    }
}
