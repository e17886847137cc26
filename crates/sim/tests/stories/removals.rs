//! A client's delete does not come between a handler's debit and its credit.

use crate::restore::restored;
use crate::strangers::event;
use crate::world::{World, world_of};
use lanternfall_client::Call;
use lanternfall_model::protocol::Op;
use lanternfall_model::{Code, MS, Micros, SECOND};
use lanternfall_sim::Setup;
use serde_json::{Value as Json, json};

const SOURCE: &str = "return {
    cash = function(_, event)
        world.call(event.args.from, 'add', { gold = -1, ms = event.args.ms })
        world.call(event.args.to, 'add', { gold = 1, ms = 0 })
    end,
    pay = function(self, event)
        world.call(event.args.bank, 'collect', self.id, { offer = { give = { coins = 1 } } })
        world.call(event.args.book, 'add', { gold = 0, ms = 0 })
        world.call(event.args.book, 'add', { gold = 1, ms = 0 })
    end,
    run = function(_, event) while true do pcall(world.call, event.args, 'add', { gold = 1, ms = 1000 }) end end,
    keep_cashing = function(_, event)
        world.after(100, 'keep_cashing', event.args)
        world.call(event.args.from, 'add', { gold = -1, ms = 300 })
        world.call(event.args.to, 'add', { gold = 1, ms = 0 })
    end,
    cash_once = function(_, event)
        world.call(event.args.to, 'add', { gold = 0, ms = 0 })
        world.destroy()
        world.call(event.args.from, 'add', { gold = -1, ms = 1500 })
        world.call(event.args.to, 'add', { gold = 1, ms = 0 })
    end,
    collect = function(_, event) world.trade({ with = event.args, take = { coins = 1 } }) end,
    add = function(self, event) self.state.gold += event.args.gold; world.sleep(event.args.ms) end }";

/// Returns how long the delete took, its error, and the purses' gold.
fn delete_during_a_debit(debit_ms: u64, client_sends_more: bool) -> (Micros, Option<Code>, [Json; 2]) {
    let mut cluster = world_of(Setup::new(5, 1));
    cluster.deploy("cheque", SOURCE).unwrap();
    let ids @ [cheque, from, to] = &[cluster.id_on(1, "cheque"), cluster.id_on(2, "from"), cluster.id_on(3, "to")];
    ids.iter().for_each(|id| _ = cluster.create(id, Some("cheque"), json!({ "gold": 5 }), &[]).unwrap());
    cluster.begin(cheque, event("cash", json!({ "from": from, "to": to, "ms": debit_ms })));
    cluster.run_for(100 * MS);
    let (began, delete) = (cluster.now(), cluster.submit(0, Call::new(&**cheque, Op::Delete).timeout_ms(2_000)));
    let is_there = client_sends_more.then(|| cluster.call(cheque, Op::Get { items: false }).is_ok());
    let error = cluster.wait(delete).err().map(|error| error.code);
    let took = cluster.now() - began;
    assert!(is_there.is_none_or(|is_there| is_there == error.is_some()), "a later request passed the delete");
    assert_eq!(cluster.call(cheque, Op::Get { items: false }).is_ok(), error.is_some());
    cluster.run_for(3 * SECOND);
    (took, error, [from, to].map(|id| cluster.field(id, "gold")))
}

#[test]
fn a_delete_waits_for_a_handler_that_is_half_done() {
    let (took, error, gold) = delete_during_a_debit(600, false);
    assert_eq!((error, gold), (None, [json!(4), json!(6)]));
    assert!(took < 600 * MS, "it took {took}");
}

#[test]
fn it_is_refused_after_half_of_its_time_and_its_clients_later_requests_stay_behind_it() {
    for client_sends_more in [false, true] {
        let (took, error, gold) = delete_during_a_debit(1_800, client_sends_more);
        assert_eq!((error, gold), (Some(Code::Conflict), [json!(4), json!(6)]));
        assert!(took < 1_100 * MS, "it took {took}");
    }
}

#[test]
fn a_delete_a_minute_after_a_refused_one_stops_a_handler_that_runs_away() {
    let mut cluster = world_of(Setup::new(5, 1));
    cluster.deploy("cheque", SOURCE).unwrap();
    let ids @ [cheque, purse] = &[cluster.id_on(1, "cheque"), cluster.id_on(2, "purse")];
    ids.iter().for_each(|id| _ = cluster.create(id, Some("cheque"), json!({ "gold": 0 }), &[]).unwrap());
    cluster.begin(cheque, event("run", json!(purse)));
    for (pause, error) in [(SECOND, Some(Code::Conflict)), (55 * SECOND, Some(Code::Conflict)), (5 * SECOND, None)] {
        cluster.run_for(pause);
        let delete = cluster.submit(0, Call::new(&**cheque, Op::Delete).timeout_ms(2_000));
        assert_eq!(cluster.wait(delete).err().map(|error| error.code), error);
    }
    let gold = cluster.field(purse, "gold");
    cluster.run_for(5 * SECOND);
    assert_eq!(cluster.field(purse, "gold"), gold);
}

#[test]
fn a_delete_that_stops_a_runaway_waits_for_the_handlers_beside_it() {
    let source = "local function pay(id, gold) world.write(id, { add = { gold = gold } }) end
        return { run = function(_, event) while true do pay(event.args, 1) end end,
            move = function(_, event) for _ = 1, 8 do pay(event.args, -1) end pay(event.args, 8) end }";
    let mut cluster = world_of(Setup::new(5, 1));
    cluster.deploy("clerk", source).unwrap();
    let ids @ [clerk, pit, purse] = &[cluster.id_on(1, "clerk"), cluster.id_on(2, "pit"), cluster.id_on(3, "purse")];
    ids.iter().for_each(|id| _ = cluster.create(id, Some("clerk"), json!({ "gold": 0 }), &[]).unwrap());
    cluster.network.slow(&[1], &[2, 3], 40 * MS);
    cluster.begin(clerk, event("run", json!(pit)));
    cluster.run_for(SECOND);
    let delete = cluster.submit(0, Call::new(&**clerk, Op::Delete).timeout_ms(2_000));
    assert_eq!(cluster.wait(delete).unwrap_err().code, Code::Conflict);
    cluster.run_for(61 * SECOND);
    let bystander = cluster.begin(clerk, event("move", json!(purse)));
    cluster.run_for(200 * MS);
    cluster.call(clerk, Op::Delete).unwrap();
    cluster.wait(bystander).unwrap();
    assert_eq!(cluster.field(purse, "gold"), 0);
}

#[test]
fn visitors_do_not_keep_a_runaway_from_its_delete() {
    let source = "local function pay(id) world.write(id, { add = { gold = 1 } }) end
        return { run = function(self, event) while math.random() < 2 do pay(event.args) end self.state.last = 1 end,
            touch = function(self, event) pay(event.args); self.state.last = 2 end,
            run_too = function(_, event) while true do pay(event.args) end end }";
    for (visit, seconds) in [("touch", 60..90), ("run_too", 120..150)] {
        let mut cluster = world_of(Setup::new(5, 1));
        cluster.deploy("clerk", source).unwrap();
        let (clerk, pit) = (cluster.id_on(1, "clerk"), cluster.object_on(2, "pit", &[]));
        cluster.create(&clerk, Some("clerk"), json!({}), &[]).unwrap();
        cluster.network.slow(&[1], &[2], 150 * MS);
        cluster.begin(&clerk, event("run", json!(pit)));
        let began = cluster.now();
        let is_deleted = (0..16).any(|round| {
            let own = cluster.object_on(2, &format!("guest{round}-"), &[]);
            cluster.begin(&clerk, event(visit, json!(own)));
            cluster.run_for(9 * SECOND);
            let delete = cluster.submit(0, Call::new(&*clerk, Op::Delete).timeout_ms(2_000));
            cluster.wait(delete).is_ok()
        });
        let took = (cluster.now() - began) / SECOND;
        assert!(is_deleted && seconds.contains(&took), "among runs of {visit}, after {took} s: {is_deleted}");
    }
}

#[test]
fn handlers_that_keep_coming_neither_keep_a_delete_out_nor_are_cut_by_it() {
    let mut cluster = world_of(Setup::new(5, 1));
    cluster.deploy("cheque", SOURCE).unwrap();
    let ids @ [cheque, from, to] = &[cluster.id_on(1, "cheque"), cluster.id_on(2, "from"), cluster.id_on(3, "to")];
    ids.iter().for_each(|id| _ = cluster.create(id, Some("cheque"), json!({ "gold": 0 }), &[]).unwrap());
    cluster.begin(cheque, event("keep_cashing", json!({ "from": from, "to": to })));
    cluster.run_for(5 * SECOND);
    cluster.call(cheque, Op::Delete).unwrap();
    cluster.run_for(SECOND);
    let gold: i64 = [from, to].map(|id| cluster.field(id, "gold").as_i64().unwrap()).iter().sum();
    assert_eq!(gold, 0, "it is half paid");
}

#[test]
fn a_delete_that_has_waited_for_a_verdict_waits_for_the_handler_too() {
    let mut cluster = world_of(Setup::new(5, 1));
    cluster.deploy("cheque", SOURCE).unwrap();
    cluster.network.slow(&[2, 3], &[1, 4, 5], 20 * MS);
    let mut deleted = 0;
    for ms in (10..300).step_by(10) {
        let [cheque, bank, book] = &[1, 2, 3].map(|node| cluster.id_on(node, &format!("at{ms}of{node}")));
        cluster.create(cheque, Some("cheque"), json!({}), &[("coins", 1)]).unwrap();
        [bank, book].iter().for_each(|id| _ = cluster.create(id, Some("cheque"), json!({ "gold": 0 }), &[]).unwrap());
        cluster.begin(cheque, event("pay", json!({ "bank": bank, "book": book })));
        cluster.run_for(ms * MS);
        deleted += u32::from(cluster.call(cheque, Op::Delete).is_ok());
        cluster.run_for(SECOND);
        assert_eq!((cluster.count(bank, "coins"), cluster.field(book, "gold")), (1, json!(1)), "after {ms} ms");
    }
    assert!(deleted > 10, "only {deleted} were deleted");
}

#[test]
fn a_handler_that_has_destroyed_its_object_ends_whole_in_a_restored_world_too() {
    let mut old = world_of(Setup::new(5, 1));
    old.deploy("cheque", SOURCE).unwrap();
    let ids @ [cheque, from, to] = &[old.id_on(1, "cheque"), old.id_on(2, "from"), old.id_on(3, "to")];
    ids.iter().for_each(|id| _ = old.create(id, Some("cheque"), json!({ "gold": 5 }), &[]).unwrap());
    old.begin(cheque, event("cash_once", json!({ "from": from, "to": to })));
    old.run_for(100 * MS);
    let new = restored(&mut old);
    let [old, new] = [old, new].map(|mut cluster| {
        cluster.run_for(3 * SECOND);
        assert_eq!(cluster.get(cheque).unwrap_err().code, Code::NotFound);
        [from, to].map(|id| cluster.field(id, "gold"))
    });
    assert_eq!([old, new], [[4, 6]; 2]);
}
