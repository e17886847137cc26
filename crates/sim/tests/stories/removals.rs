//! A client's delete does not come between a handler's debit and its credit, unless the handler takes too long.

use crate::strangers::event;
use crate::world::{World, world_of};
use lanternfall_known_bug::known_bug;
use lanternfall_model::protocol::Op;
use lanternfall_model::{MS, Micros, SECOND};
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
    collect = function(_, event) world.trade({ with = event.args, take = { coins = 1 } }) end,
    add = function(self, event) self.state.gold += event.args.gold; world.sleep(event.args.ms) end }";

/// Returns how long the delete took, and the purses' gold.
fn delete_during_a_debit(debit_ms: u64, client_sends_more: bool) -> (Micros, [Json; 2]) {
    let mut cluster = world_of(Setup::new(5, 1));
    cluster.deploy("cheque", SOURCE).unwrap();
    let ids @ [cheque, from, to] = &[cluster.id_on(1, "cheque"), cluster.id_on(2, "from"), cluster.id_on(3, "to")];
    ids.iter().for_each(|id| _ = cluster.create(id, Some("cheque"), json!({ "gold": 5 }), &[]).unwrap());
    cluster.begin(cheque, event("cash", json!({ "from": from, "to": to, "ms": debit_ms })));
    cluster.run_for(100 * MS);
    let (began, delete) = (cluster.now(), cluster.begin(cheque, Op::Delete));
    if client_sends_more {
        assert!(cluster.call(cheque, Op::Get { items: false }).is_err(), "a later request passed the delete");
    }
    cluster.wait(delete).unwrap();
    let took = cluster.now() - began;
    assert!(cluster.call(cheque, Op::Get { items: false }).is_err());
    cluster.run_for(3 * SECOND);
    (took, [from, to].map(|id| cluster.field(id, "gold")))
}

#[test]
fn a_delete_waits_for_a_handler_that_is_half_done() {
    let (took, gold) = delete_during_a_debit(600, false);
    assert_eq!(gold, [json!(4), json!(6)]);
    assert!(took < 600 * MS, "it took {took}");
}

#[test]
fn it_waits_only_for_a_second_and_less_if_its_client_sends_more() {
    assert!(delete_during_a_debit(1_800, false).0 < 1_100 * MS);
    assert!(delete_during_a_debit(1_800, true).0 < 100 * MS);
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
fn a_handler_that_outlasts_that_wait_ends_whole_too() {
    known_bug(523, "half paid", || assert_eq!(delete_during_a_debit(1_800, false).1[1], json!(6), "it is half paid"));
}
