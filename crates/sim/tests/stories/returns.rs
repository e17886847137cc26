//! A send whose object goes while it waits is listed by its sender. So is a failure whose sender goes before it has heard.

use crate::restore::{back_up, restore};
use crate::strangers::made_by;
use crate::world::{World, world_of};
use fastrand::Rng;
use lanternfall_model::deliveries::{FailedOp, Kind};
use lanternfall_model::limits::Capacities;
use lanternfall_model::protocol::{Op, Reply};
use lanternfall_model::{Code, MS, Name, SECOND, format_name};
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
    give_twice = function(_, event) for n = 0, 1 do world.send(event.args.to, "balk", 10 + event.args.first + n) end end,
    pass_on = function(_, event) world.send(event.args.to, "look", event.args.far) end,
    look = function(_, event) world.read(event.args, { max_age_ms = 0 }) end,
    give_much = function(_, event) world.send(event.args, "nap", string.rep("x", 50000)) end,
    nap = function() world.sleep(100000) end,
    deny = function() error({ code = "denied", message = "no" }) end,
    give_many = function(_, event) for n = 1, 100 do world.send(event.args.to, "deny", event.args.first + n) end end,
    vanish = function() world.destroy() end,
    give = function(_, event) world.send(event.args.to, event.args.name, 5) end,
}"#;

fn pot_and_giver(seed: u64) -> (Cluster, Name, Name) {
    let mut cluster = world_of(Setup { seed, ..Setup::new(5, 1) });
    cluster.deploy("pot", POT).unwrap();
    let [pot, giver] = [(1, "pot"), (2, "giver")].map(|(node, name)| cluster.id_on(node, name));
    for id in [&pot, &giver] {
        cluster.create(id, Some("pot"), json!({ "total": 0 }), &[]).unwrap();
    }
    (cluster, pot, giver)
}

/// A pot on node 1 has begun to close, and its giver on node 2 has sent to it since.
fn send_to_a_closing_pot(seed: u64, name: &str) -> (Cluster, Name, Name) {
    let (mut cluster, pot, giver) = pot_and_giver(seed);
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

/// The first of the giver's sends keeps failing at the pot, and so many more wait behind it. Those would fail too.
fn sends_behind_a_retry(seed: u64, more: usize) -> (Cluster, Name, Name) {
    let (mut cluster, pot, giver) = pot_and_giver(seed);
    cluster.event(&giver, "give", json!({ "to": pot, "name": "balk" })).unwrap();
    for first in (0..more).step_by(2) {
        cluster.begin_event(&giver, "give_twice", json!({ "to": pot, "first": first }));
    }
    cluster.run_for(SECOND);
    (cluster, pot, giver)
}

/// How many are on the list. The latest must be in the order of their sending.
fn count_listed(cluster: &mut Cluster, id: &str) -> usize {
    let Ok(Reply::Failed(list)) = cluster.call(id, Op::Failed(FailedOp::List)) else { panic!("{id} has no list") };
    assert!(list.failed.iter().map(|it| it.args.to_json().as_u64()).is_sorted());
    list.failed.len() + list.earlier as usize
}

#[test]
fn one_that_is_between_two_tries_is_listed_and_so_are_those_behind_it() {
    let (mut cluster, pot, giver) = sends_behind_a_retry(1, 2);
    cluster.event(&pot, "close", json!(giver)).unwrap();
    cluster.run_for(SECOND);
    assert_eq!(count_listed(&mut cluster, &giver), 3);
}

#[test]
fn an_object_cannot_destroy_itself_while_more_sends_wait_than_one_entry_gives_back() {
    let (mut cluster, pot, giver) = sends_behind_a_retry(1, 2_000);
    assert_eq!(cluster.event(&pot, "close", json!(giver)).unwrap_err().code, Code::Conflict);
    let Ok(Reply::Failed(list)) = cluster.call(&pot, Op::Failed(FailedOp::List)) else { panic!("it is gone") };
    assert_eq!((list.waiting, count_listed(&mut cluster, &giver)), (2_001, 0));
}

#[test]
fn a_delete_gives_back_any_number_once_and_in_order_wherever_its_owner_crashes() {
    for step in 0..8 {
        let (mut cluster, pot, giver) = sends_behind_a_retry(step, 4_000);
        let delete = cluster.begin(&pot, Op::Delete);
        cluster.run_for(step * MS);
        if step < 7 {
            cluster.crash(1, Crash::PowerLoss);
        }
        cluster.wait(delete).unwrap();
        cluster.run_for(3 * SECOND);
        assert_eq!(count_listed(&mut cluster, &giver), 4_001, "step {step}");
    }
}

#[test]
fn one_that_is_being_tried_again_as_its_object_goes_is_listed_once_whether_or_not_the_owner_crashes() {
    for crashes in [false, true] {
        let (mut cluster, pot, giver) = pot_and_giver(1);
        let far = cluster.object_on(3, "far", &[]);
        cluster.network.cut(&[1], &[3]);
        cluster.event(&giver, "pass_on", json!({ "to": pot, "far": far })).unwrap();
        cluster.run_for(3 * SECOND);
        cluster.call(&pot, Op::Delete).unwrap();
        if crashes {
            cluster.crash(1, Crash::PowerLoss);
        }
        cluster.run_for(5 * SECOND);
        assert_eq!(listed(&mut cluster, &giver), [(Kind::RefusedSend, pot, "look".into())], "{crashes}");
    }
}

#[test]
fn sends_stay_on_their_way_back_while_their_senders_lists_are_full() {
    let capacities = Capacities::for_shards_of(2 << 20);
    let mut cluster = world_of(Setup { capacities, snapshot_after_bytes: 8 << 20, ..Setup::new(5, 1) });
    cluster.deploy("pot", POT).unwrap();
    let ids = [1, 2, 3, 4, 5].map(|node| format_name!("{}:main", cluster.id_on(node, "pot")));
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

#[test]
fn sends_that_have_failed_go_back_too_however_many_they_are_and_however_their_object_goes() {
    for (count, crashes) in [(100, false), (6_000, false), (6_000, true)] {
        for way in ["delete", "vanish", "close"] {
            let (mut cluster, pot, giver) = pot_and_giver(1);
            for first in (0..count).step_by(100) {
                cluster.event(&giver, "give_many", json!({ "to": pot, "first": first })).unwrap();
            }
            cluster.run_for(SECOND);
            assert_eq!(count_listed(&mut cluster, &pot), count);
            let removal = match way {
                "delete" => cluster.begin(&pot, Op::Delete),
                name => cluster.begin_event(&pot, name, json!(giver)),
            };
            if crashes {
                cluster.run_for(3 * MS);
                cluster.crash(1, Crash::PowerLoss);
            }
            cluster.wait(removal).unwrap();
            cluster.run_for(3 * SECOND);
            assert_eq!(count_listed(&mut cluster, &giver), count, "{way}, {crashes}");
            assert_eq!(cluster.get(&pot).unwrap_err().code, Code::NotFound);
        }
    }
}

const COURIER: &str = "return {
    run = function(self, event)
        self.state.is_out = true
        world.send(event.args.to, 'pay', event.args.ms, { reply = '_heard', context = event.args })
    end,
    pay = function(_, event) world.sleep(event.args) error('no') end,
    _heard = function(self, event)
        local it = event.args.context
        if it.way == 1 then world.read('far:book', { fresh = true }) end
        if it.way == 2 and world.now() % 4 > 0 then error({ code = 'conflict', message = 'not yet' }) end
        if it.way == 3 then world.sleep(it.ms) end
        world.send('far:book', 'note', self.id)
        if it.way == 4 then world.destroy() end
    end,
    note = function(self, event) self.state[event.args] = (self.state[event.args] or 0) + 1 end,
    leave = function(self, event) self.state.is_out = false world.sleep(event.args, { hold = true }) world.destroy() end,
}";

#[test]
fn each_failure_is_heard_or_listed_once_whenever_its_sender_goes() {
    let mut totals = [0, 0];
    for seed in 0..20 {
        let (mut cluster, mut random) = (crate::world::world(), Rng::with_seed(seed));
        cluster.deploy("courier", COURIER).unwrap();
        let couriers = Vec::from_iter((0..30).map(|n| format!("arena:courier{n}")));
        for id in couriers.iter().map(String::as_str).chain(["far:book", "bank:till"]) {
            cluster.create(id, Some("courier"), json!({}), &[]).unwrap();
        }
        for id in &couriers {
            let (to, ms) = (["bank:till", "bank:nothing"][random.usize(..2)], random.u64(1..30));
            cluster.event(id, "run", json!({ "to": to, "ms": ms, "way": random.u8(..5) })).unwrap();
            cluster.run_for(random.u64(..3) * random.u64(..10 * MS));
            match random.bool() {
                true => cluster.begin_event(id, "leave", json!(random.u64(1..30))),
                false => cluster.begin(id, Op::Delete),
            };
            if random.u8(..15) == 0 {
                cluster.run_for(random.u64(..3 * MS));
                cluster.fail_over(id);
            }
        }
        cluster.run_for(5 * SECOND);
        for id in &couriers {
            let heard = cluster.field("far:book", id).as_u64().unwrap_or(0) as usize;
            let listed = match cluster.call(id, Op::Failed(FailedOp::List)) {
                Ok(Reply::Failed(list)) => list.failed.len(),
                _ => 0,
            };
            assert_eq!(heard + listed, 1, "seed {seed}: {id} heard {heard} times, and has {listed} listed");
            totals[listed] += 1;
        }
    }
    assert!(totals.iter().all(|total| *total > 50), "{totals:?}");
}

#[test]
fn a_restore_lists_the_failure_of_a_sender_whose_id_has_been_made_again() {
    let cluster = &mut crate::world::world();
    cluster.deploy("courier", COURIER).unwrap();
    for id in ["arena:courier", "bank:till"] {
        cluster.create(id, Some("courier"), json!({}), &[]).unwrap();
    }
    cluster.event("arena:courier", "run", json!({ "to": "bank:till", "ms": 3_000 })).unwrap();
    cluster.call("arena:courier", Op::Delete).unwrap();
    cluster.create("arena:courier", Some("courier"), json!({}), &[]).unwrap();
    let cluster = &mut crate::restore::restored(cluster);
    cluster.run_for(5 * SECOND);
    let Ok(Reply::Failed(list)) = cluster.call("arena:courier", Op::Failed(FailedOp::List)) else { panic!("no list") };
    assert_eq!(list.failed.len(), 1);
}
