//! A trade of several legs applies wholly or not at all, and a party that fails does not keep the others' items.

use crate::restore::restored;
use crate::strangers::code;
use crate::world::{World, buy, world};
use lanternfall_model::protocol::{Op, Reply};
use lanternfall_model::{Code, MS, Name, SECOND};
use lanternfall_sim::Cluster;
use lanternfall_sim::cluster::{Crash, Fate, Packet, RequestId};
use lanternfall_world::PeerMessage;
use serde_json::json;

const STALL: &str = r#"
    return {
        buy = function(self, event)
            world.trade({
                { with = event.avatar, take = { coins = 10 }, give = { apple = 1 } },
                { with = self.state.agent, give = { coins = 3 } },
            }, event.args)
            self.state.sold += 1
        end,
        trade = function(self, event)
            self.state.is_busy = true
            world.sleep(1, { hold = false })
            world.trade(event.args)
        end,
    }"#;

struct Sale {
    cluster: Cluster,
    stall: Name,
    buyer: Name,
    agent: Name,
}

impl Sale {
    /// The stall has no coins, so the agent's share can only come from the buyer.
    fn new() -> Sale {
        let mut cluster = world();
        cluster.deploy("stall", STALL).unwrap();
        let (buyer, agent) = (cluster.object_on(2, "buyer", &[("coins", 1_000)]), cluster.object_on(3, "agent", &[]));
        let stall = cluster.id_on(1, "stall");
        cluster.create(&stall, Some("stall"), json!({ "agent": agent, "sold": 0 }), &[("apple", 100)]).unwrap();
        Sale { cluster, stall, buyer, agent }
    }

    fn begin(&mut self, timeout_ms: u32) -> RequestId {
        self.cluster.begin(&self.stall, buy(&self.buyer, json!({ "timeout_ms": timeout_ms })))
    }

    /// The number of sales, on which the stall's state and all three inventories must agree.
    #[track_caller]
    fn sold(&mut self) -> u64 {
        let sold = self.cluster.field(&self.stall, "sold").as_u64().unwrap();
        let goods =
            [&self.stall, &self.buyer, &self.agent].map(|id| ["coins", "apple"].map(|it| self.cluster.count(id, it)));
        assert_eq!(goods, [[7 * sold, 100 - sold], [1_000 - 10 * sold, sold], [3 * sold, 0]]);
        sold
    }
}

#[test]
fn a_crowd_is_served_side_by_side_and_each_leg_leaves_a_row() {
    let mut sale = Sale::new();
    sale.cluster.network.slow(&[1], &[2, 3, 4, 5], 20 * MS);
    sale.cluster.run_for(SECOND);
    let began = sale.cluster.now();
    for request in [(); 100].map(|()| sale.begin(2_000)) {
        sale.cluster.wait(request).unwrap();
    }
    assert!(sale.cluster.now() - began < 200 * MS);
    assert_eq!((sale.sold(), sale.cluster.total(|it| it.trades_foreseen)), (100, 100));
    let Ok(Reply::Transfers(rows)) = sale.cluster.call(&sale.stall, Op::Transfers { limit: 2, supply: false }) else {
        panic!()
    };
    assert_eq!([&rows[0].with, &rows[1].with], [&sale.agent, &sale.buyer]);
    assert_eq!(rows[0].version, rows[1].version);
}

#[test]
fn all_are_paid_or_none_whoever_fails_and_whenever() {
    for (node, delay) in (1..=3).flat_map(|node| (0..10).map(move |step| (node, step * 6 * MS))) {
        for is_cut in [false, true] {
            let mut sale = Sale::new();
            sale.cluster.network.slow(&[1, 2, 3], &[1, 2, 3, 4, 5], 5 * MS);
            let request = sale.begin(200);
            sale.cluster.run_for(delay);
            match is_cut {
                true => sale.cluster.network.cut(&[node], &Vec::from_iter((1..=5).filter(|other| *other != node))),
                false => sale.cluster.crash(node, Crash::PowerLoss),
            }
            sale.cluster.run_for(2 * SECOND);
            sale.cluster.network.heal();
            if !is_cut {
                sale.cluster.start(node);
            }
            let is_sold = sale.cluster.wait(request).is_ok();
            assert_eq!(sale.sold(), u64::from(is_sold), "node {node} failed after {delay} µs");
        }
    }
}

#[test]
fn one_refusal_frees_every_other_party() {
    let mut sale = Sale::new();
    sale.cluster.call(&sale.agent, Op::Delete).unwrap();
    let request = sale.begin(2_000);
    assert_eq!(code(sale.cluster.wait(request)), Some(Code::NotFound));
    let began = sale.cluster.now();
    assert_eq!(sale.cluster.count(&sale.buyer, "coins"), 1_000);
    assert!(sale.cluster.now() - began < 50 * MS);
}

#[test]
fn a_silent_party_keeps_no_one_elses_items_for_long() {
    let mut sale = Sale::new();
    let agent = sale.agent.clone();
    sale.cluster.steer(move |message| match message {
        PeerMessage::Vote { participant, .. } if *participant == agent => Fate::Hold,
        _ => Fate::Pass,
    });
    let request = sale.begin(10_000);
    for _ in 0..10 {
        sale.cluster.run_for(300 * MS);
        let began = sale.cluster.now();
        assert_eq!(sale.cluster.count(&sale.buyer, "coins"), 1_000);
        assert!(sale.cluster.now() - began < 50 * MS);
    }
    sale.cluster.let_go();
    sale.cluster.wait(request).unwrap();
    assert_eq!(sale.sold(), 1);
}

#[test]
fn parties_that_are_all_slower_than_the_first_patience_still_agree() {
    let mut sale = Sale::new();
    sale.cluster.hold(|message| matches!(message, PeerMessage::Vote { .. }));
    let request = sale.begin(10_000);
    let mut votes = Vec::new();
    while sale.cluster.outcome(request).is_none() {
        sale.cluster.run_for(10 * MS);
        let now = sale.cluster.now();
        let delay = |vote: &Packet| if vote.from == 2.into() { 400 * MS } else { 900 * MS };
        votes.extend(sale.cluster.take_held().into_iter().map(|vote| (now + delay(&vote), vote)));
        for (_, vote) in votes.extract_if(.., |(due, _)| *due <= now) {
            sale.cluster.deliver(vote);
        }
    }
    sale.cluster.let_go();
    assert_eq!(sale.sold(), 1);
}

#[test]
fn a_backup_completes_a_trade_whose_verdict_only_one_party_has() {
    let mut sale = Sale::new();
    let agent = sale.agent.clone();
    sale.cluster.steer(move |message| match message {
        PeerMessage::Commit { participant, .. } if *participant == agent => Fate::Hold,
        _ => Fate::Pass,
    });
    let request = sale.begin(2_000);
    sale.cluster.wait(request).unwrap();
    sale.cluster.await_held();
    sale.cluster = restored(&mut sale.cluster);
    assert_eq!(sale.sold(), 1);
}

#[test]
fn bad_legs_get_a_clear_error_and_move_nothing() {
    let mut sale = Sale::new();
    let gift = json!({ "with": sale.agent, "give": { "apple": 1 } });
    let most = json!({ "with": sale.buyer, "give": { "apple": (1_u64 << 53) - 1 } });
    let cases = [
        (json!(vec![&gift; 9]), Code::Limit, "at most 8"),
        (json!([gift, 5]), Code::Invalid, "a leg must be a plain table, got 5, in leg 2"),
        (json!([gift, { "give": { "apple": 1 } }]), Code::Invalid, "with must be an object id, got nil, in leg 2"),
        (json!([gift, { "with": sale.stall }]), Code::Invalid, "itself"),
        (json!([gift, most]), Code::Invalid, "the legs' give.apple"),
        (json!([gift, { "with": sale.buyer, "take": { "coins": 1 } }]), Code::Denied, "needs an offer from buyer"),
        (json!([gift, { "with": sale.buyer, "give": { "apple": 100 } }]), Code::Insufficient, "too few apple"),
    ];
    for (legs, code, words) in cases {
        let error = sale.cluster.event(&sale.stall, "trade", legs).unwrap_err();
        assert!(error.code == code && error.message.contains(words), "{error}");
    }
    assert_eq!(sale.sold(), 0);
}
