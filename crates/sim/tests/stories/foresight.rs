//! Trades that are begun before their handlers run.

use crate::strangers::code;
use crate::world::{World, buy, world};
use lanternfall_model::protocol::{Op, Write};
use lanternfall_model::{Code, MS, Name, Packed};
use lanternfall_sim::Cluster;
use lanternfall_sim::cluster::event_op;
use lanternfall_world::PeerMessage;
use serde_json::{Value as Json, json};

const STALL: &str = r#"
    local stall = {}
    function stall.buy(self, event)
        if self.state.closed then return "closed" end
        world.trade({ with = event.avatar, take = { coins = self.state.price }, give = { apple = 1 } })
        self.state.trail ..= "b"
        return self.state.price
    end
    function stall.wave(self, event) self.state.trail ..= event.args end
    return stall"#;

pub fn market() -> (Cluster, Name, Name) {
    let mut cluster = world();
    cluster.deploy("stall", STALL).unwrap();
    let (stall, buyer) = (cluster.id_on(1, "stall"), cluster.object_on(3, "buyer", &[("coins", 25)]));
    cluster.create(&stall, Some("stall"), json!({ "price": 10, "trail": "" }), &[("apple", 5)]).unwrap();
    (cluster, stall, buyer)
}

pub fn set(fields: Json) -> Op {
    Op::Write(Write { set: Packed::from_json(&fields), ..Write::default() })
}

/// The coins and apples of the stall, and then of the buyer.
pub fn goods(cluster: &mut Cluster, ids: [&Name; 2]) -> [[u64; 2]; 2] {
    ids.map(|id| ["coins", "apple"].map(|item| cluster.count(id, item)))
}

fn is_vote(message: &PeerMessage) -> bool {
    matches!(message, PeerMessage::Vote { .. })
}

#[test]
fn a_plain_purchase_never_suspends_and_fails_as_any_other() {
    let (mut cluster, stall, buyer) = market();
    let outcomes = [(); 3].map(|()| code(cluster.call(&stall, buy(&buyer, json!(null)))));
    assert_eq!(outcomes, [None, None, Some(Code::Insufficient)]);
    assert_eq!(goods(&mut cluster, [&stall, &buyer]), [[20, 3], [5, 2]]);
    assert_eq!(cluster.total(|counters| counters.trades_foreseen), 3);
    let scripts = cluster.host_mut(1).node_mut().unwrap().script_uses();
    assert_eq!(scripts.iter().find(|it| it.script == "stall").map(|it| it.suspensions), Some(0));
}

#[test]
fn a_handler_that_would_not_trade_asks_no_buyer() {
    let (mut cluster, stall, buyer) = market();
    cluster.hold(|message| matches!(message, PeerMessage::Prepare(_)));
    cluster.call(&stall, set(json!({ "price": 11 }))).unwrap();
    assert_eq!(code(cluster.call(&stall, buy(&buyer, json!(null)))), Some(Code::Denied));
    cluster.call(&stall, set(json!({ "price": 10, "closed": true }))).unwrap();
    let purchase = cluster.begin(&stall, buy(&buyer, json!(null)));
    assert_eq!(cluster.wait_for_result(purchase), Ok(json!("closed")));
    assert!(cluster.held().is_empty());
}

#[test]
fn the_run_decides_if_the_state_has_changed_since_the_trade_was_begun() {
    let cases = [
        (json!({ "price": 7 }), Ok(json!(7)), [[7, 4], [18, 1]]),
        (json!({ "price": 11 }), Err(Code::Denied), [[0, 5], [25, 0]]),
        (json!({ "closed": true }), Ok(json!("closed")), [[0, 5], [25, 0]]),
    ];
    for (change, result, left) in cases {
        let (mut cluster, stall, buyer) = market();
        cluster.hold(is_vote);
        let purchase = cluster.begin(&stall, buy(&buyer, json!(null)));
        cluster.await_held();
        cluster.call(&stall, set(change)).unwrap();
        cluster.let_go();
        assert_eq!(cluster.wait_for_result(purchase).map_err(|error| error.code), result);
        assert_eq!(goods(&mut cluster, [&stall, &buyer]), left);
    }
}

#[test]
fn only_other_avatars_pass_a_purchase_that_has_yet_to_run() {
    let (mut cluster, stall, buyer) = market();
    cluster.hold(is_vote);
    cluster.begin(&stall, buy(&buyer, json!(null)));
    cluster.begin(&stall, event_op("wave", json!("1"), Some(&buyer), None));
    cluster.begin(&stall, event_op("wave", json!("2"), Some("other"), None));
    cluster.run_for(100 * MS);
    cluster.let_go();
    assert_eq!(cluster.field(&stall, "trail"), "2b1");
}
