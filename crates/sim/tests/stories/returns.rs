//! A send whose object goes while it waits is listed by its sender.

use crate::restore::{back_up, restore};
use crate::strangers::made_by;
use crate::world::{World, world_of};
use fastrand::Rng;
use lanternfall_known_bug::known_bug;
use lanternfall_model::deliveries::{FailedOp, Kind};
use lanternfall_model::limits::Capacities;
use lanternfall_model::protocol::{Op, Reply};
use lanternfall_model::{MS, Name, SECOND};
use lanternfall_sim::cluster::Crash;
use lanternfall_sim::{Cluster, Setup};
use serde_json::json;

const POT: &str = r#"return {
    close = function(self, event)
        world.lock("pot")
        world.call(event.args, "record", self.state.total)
        world.destroy()
    end,
    record = function(self, event) self.state.total = event.args; world.sleep(200) end,
    add = function(self, event) self.state.total += event.args end,
    add_locked = function(self, event) world.lock("pot"); self.state.total += event.args end,
    add_later = function(self, event) world.sleep(1000); self.state.total += event.args end,
    add_first = function(self, event) self.state.total += event.args; world.sleep(1000) end,
    balk = function() error({ code = "refused", message = "not now" }) end,
    give_twice = function(_, event) world.send(event.args, "add", string.rep("x", 200)); world.send(event.args, "add", 1) end,
    give_much = function(_, event) world.send(event.args, "nap", string.rep("x", 50000)) end,
    nap = function() world.sleep(100000) end,
    give = function(_, event) world.send(event.args.to, event.args.name, 5) end,
}"#;

/// A pot on node 1 has begun to close, and its giver on node 2 has sent to it since.
fn send_to_a_closing_pot(seed: u64, name: &str) -> (Cluster, Name, Name) {
    let mut cluster = world_of(Setup { seed, ..Setup::new(5, 1) });
    cluster.deploy("pot", POT).unwrap();
    let [pot, giver] = [(1, "pot"), (2, "giver")].map(|(node, name)| cluster.id_on(node, name));
    for id in [&pot, &giver] {
        cluster.create(id, Some("pot"), json!({ "total": 0 }), &[]).unwrap();
    }
    cluster.begin_event(&pot, "close", json!(giver));
    cluster.run_for(50 * MS);
    cluster.event(&giver, "give", json!({ "to": pot, "name": name })).unwrap();
    (cluster, pot, giver)
}

fn listed(cluster: &mut Cluster, id: &str) -> Vec<(Kind, Name, Name)> {
    let Ok(Reply::Failed(list)) = cluster.call(id, Op::Failed(FailedOp::List)) else { panic!("{id} has no list") };
    list.failed.into_iter().map(|it| (it.kind, it.source, it.handler)).collect()
}

#[test]
fn a_send_that_waits_while_its_object_goes_is_listed_by_its_sender_and_can_be_retried() {
    for name in ["add", "add_locked", "add_later"] {
        let (mut cluster, pot, giver) = send_to_a_closing_pot(1, name);
        cluster.run_for(SECOND);
        assert_eq!(listed(&mut cluster, &giver), [(Kind::RefusedSend, pot.clone(), name.into())]);
        cluster.create(&pot, Some("pot"), json!({ "total": 0 }), &[]).unwrap();
        cluster.call(&giver, Op::Failed(FailedOp::Retry(None))).unwrap();
        cluster.run_for(2 * SECOND);
        assert_eq!((cluster.field(&pot, "total"), listed(&mut cluster, &giver)), (json!(5), vec![]), "{name}");
    }
}

#[test]
fn it_is_listed_once_wherever_an_owner_crashes_or_a_backup_is_taken() {
    for step in 0..45 {
        let (mut cluster, pot, giver) = send_to_a_closing_pot(step, "add");
        cluster.run_for(145 * MS + step / 3 * MS);
        let random = &mut Rng::with_seed(step);
        match step % 3 {
            0 => cluster = restore(&back_up(&mut cluster, random), random),
            node => cluster.crash(node as _, Crash::PowerLoss),
        }
        cluster.run_for(5 * SECOND);
        assert_eq!(listed(&mut cluster, &giver), [(Kind::RefusedSend, pot, "add".into())], "step {step}");
    }
}

#[test]
fn a_backup_keeps_one_that_is_on_its_way_back() {
    let (mut cluster, pot, giver) = send_to_a_closing_pot(1, "add_later");
    cluster.run_for(50 * MS);
    cluster.network.slow(&[1], &[2], 300 * MS);
    while cluster.call(&pot, Op::Get { items: false }).is_ok() {}
    assert_eq!(listed(&mut cluster, &giver), []);
    let random = &mut Rng::with_seed(1);
    let mut cluster = restore(&back_up(&mut cluster, random), random);
    cluster.run_for(SECOND);
    assert_eq!(listed(&mut cluster, &giver), [(Kind::RefusedSend, pot, "add_later".into())]);
}

#[test]
fn one_that_has_had_an_effect_is_not_given_back() {
    let (mut cluster, pot, giver) = send_to_a_closing_pot(1, "add");
    cluster.run_for(SECOND);
    cluster.call(&giver, Op::Failed(FailedOp::Clear(None))).unwrap();
    cluster.create(&pot, Some("pot"), json!({ "total": 0 }), &[]).unwrap();
    cluster.event(&giver, "give", json!({ "to": pot, "name": "add_first" })).unwrap();
    cluster.run_for(100 * MS);
    assert_eq!(cluster.field(&pot, "total"), 5);
    cluster.call(&pot, Op::Delete).unwrap();
    cluster.run_for(2 * SECOND);
    assert_eq!(listed(&mut cluster, &giver), []);
}

#[test]
fn one_that_is_between_two_tries_is_listed_and_so_are_those_behind_it() {
    for more in [2, 2_000] {
        let (mut cluster, pot, giver) = send_to_a_closing_pot(1, "balk");
        for _ in 0..more / 2 {
            cluster.begin_event(&giver, "give_twice", json!(pot));
        }
        cluster.run_for(SECOND);
        let Ok(Reply::Failed(list)) = cluster.call(&giver, Op::Failed(FailedOp::List)) else { panic!("no list") };
        let check = || assert_eq!(list.failed.len() + list.earlier as usize, 1 + more, "some are on no list");
        if more == 2 { check() } else { known_bug(555, "on no list", check) }
    }
}

#[test]
fn sends_stay_on_their_way_back_while_their_senders_lists_are_full() {
    let capacities = Capacities::for_shards_of(2 << 20);
    let mut cluster = world_of(Setup { capacities, snapshot_after_bytes: 8 << 20, ..Setup::new(5, 1) });
    cluster.deploy("pot", POT).unwrap();
    let ids = [1, 2, 3, 4, 5].map(|node| cluster.id_on(node, "pot"));
    for id in &ids {
        cluster.call(id, Op::Create(Box::new(made_by("ann", "pot", json!({}))))).unwrap();
    }
    let [giver, pots @ ..] = &ids;
    for pot in pots.iter().flat_map(|pot| [pot; 20]) {
        cluster.event(giver, "give_much", json!(pot)).unwrap();
        cluster.run_for(20 * MS);
    }
    pots.iter().for_each(|pot| _ = cluster.call(pot, Op::Delete).unwrap());
    let mut counts = Vec::new();
    for _ in 0..5 {
        cluster.run_for(2 * SECOND);
        let Ok(Reply::Count(count)) = cluster.call(giver, Op::Failed(FailedOp::Clear(None))) else {
            panic!("no count")
        };
        counts.push(count);
    }
    assert!(counts[0] * 50_000 < 3 << 20 && counts.iter().sum::<u64>() == 80, "{counts:?}");
}
